#include "shard/chat/chat_source.h"

#include <map>

#include <zstd.h>

#include "common/check.h"
#include "model/zstd_contexts.h"
#include "shard/records/record_codec.h"
#include "tiering/block_set.h"
#include "tiering/upload_queue.h"

namespace subspace {
namespace {

constexpr uint8_t kChatBlockVersion = 1;
// Before compression. A page of a quiet channel may need one block for each message.
constexpr size_t kChatBlockBytes = 8192;
constexpr size_t kMaxChatBlockBytes = size_t{1} << 20;
// The oldest messages are sorted by channel in batches of this size.
constexpr size_t kChatBatchBytes = size_t{256} << 10;

struct ColdText {
  std::string key;
  std::string text;
};
using TextsBySerial = std::map<uint64_t, ColdText>;

std::string encode_chat_block(const TextsBySerial& texts) {
  const std::string content = encode_record(kChatBlockVersion, texts);
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  const size_t size = ZSTD_compressCCtx(get_compression_context(), frame.data(), frame.size(),
                                        content.data(), content.size(), ZSTD_CLEVEL_DEFAULT);
  SUBSPACE_CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

StatusOr<TextsBySerial> decode_chat_block(std::string_view frame) {
  TextsBySerial texts;
  if (frame.empty()) return texts;
  const size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::string content(std::min(size, kMaxChatBlockBytes), '\0');
  uint8_t version = 0;
  if (ZSTD_decompressDCtx(get_decompression_context(), content.data(), content.size(), frame.data(),
                          frame.size()) != size ||
      !decode_record(content, version, texts) || version != kChatBlockVersion) {
    return absl::InternalError("a block of chat is malformed or of another format version");
  }
  return texts;
}

}  // namespace

Status ChatSource::collect_blocks(const KeyValueReader& store, ColdSegmentBuilder& builder) const {
  const ChatStore chat(shard_, store);
  std::map<std::string, StoredMessage> messages_by_key;
  size_t batch_bytes = 0;
  const auto add_message = [&](std::string_view, std::string_view key) -> StatusOr<bool> {
    SUBSPACE_ASSIGN_OR_RETURN(std::optional<StoredMessage> stored, chat.find_message(key));
    if (!stored || stored->message.text().empty()) return true;
    if (stored->message.cluster_time() >= end_time_.value) return false;
    batch_bytes += key.size() + stored->message.text().size();
    messages_by_key.emplace(key, *std::move(stored));
    return batch_bytes < kChatBatchBytes;
  };
  SUBSPACE_RETURN_IF_ERROR(UploadQueue(shard_, ColdKind::kChat).visit_entries(store, add_message));
  if (batch_bytes >= kChatBatchBytes) builder.request_next_segment();

  for (auto next = messages_by_key.begin(); next != messages_by_key.end() && !builder.is_full();) {
    TextsBySerial texts;
    ChatManifest manifest;
    for (size_t size = 0; next != messages_by_key.end() && size < kChatBlockBytes; ++next) {
      const auto& [key, stored] = *next;
      size += key.size() + stored.message.text().size();
      texts[stored.serial] = {key, stored.message.text()};
      manifest.push_back({stored.serial, key});
    }
    builder.add_block(encode_chat_block(texts), /*tag=*/0, encode_record(manifest));
  }
  return absl::OkStatus();
}

StatusOr<std::string> ChatSource::filter_block(const KeyValueReader& store,
                                               std::string_view payload) const {
  SUBSPACE_ASSIGN_OR_RETURN(const TextsBySerial texts, decode_chat_block(payload));
  TextsBySerial kept_texts;
  for (const auto& [serial, entry] : texts) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored, ChatStore(shard_, store).find_message(entry.key));
    if (stored && stored->text_block) kept_texts[serial] = entry;
  }
  return kept_texts.empty() ? std::string() : encode_chat_block(kept_texts);
}

Status load_cold_texts(const KeyValueReader& store, ShardId shard, BlockSet& blocks,
                       std::span<StoredMessage> messages) {
  std::map<BlockReference, std::vector<StoredMessage*>> messages_by_block;
  for (StoredMessage& stored : messages) {
    if (stored.text_block) messages_by_block[*stored.text_block].push_back(&stored);
  }
  for (const auto& [reference, block_messages] : messages_by_block) {
    SUBSPACE_ASSIGN_OR_RETURN(const SharedBytes block, blocks.find_block(store, shard, reference));
    if (!block) continue;
    SUBSPACE_ASSIGN_OR_RETURN(TextsBySerial texts, decode_chat_block(*block));
    for (StoredMessage* stored : block_messages) {
      // A text is absent if it expired on a leader before it did on this replica.
      stored->message.set_is_redacted(!texts.contains(stored->serial));
      stored->message.set_text(std::move(texts[stored->serial].text));
    }
  }
  return absl::OkStatus();
}

}  // namespace subspace
