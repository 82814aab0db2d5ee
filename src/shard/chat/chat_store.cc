#include "shard/chat/chat_store.h"

#include <algorithm>
#include <limits>

#include "common/path_counter.h"
#include "shard/chat/channel_key.h"
#include "shard/chat/chat_source.h"
#include "shard/records/record_codec.h"
#include "storage/key_prefix.h"
#include "tiering/upload_queue.h"

namespace subspace {
namespace {

constexpr size_t kExpiryBackfillSliceBytes = size_t{1} << 20;

StatusOr<std::optional<StoredMessage>> decode_message(std::string_view value) {
  StoredMessage stored;
  RecordReader reader(value);
  reader.read_value(stored.serial);
  reader.read_value(stored.message);
  if (!reader.is_empty()) reader.read_value(stored.text_block.emplace());
  if (!reader.has_failed() && reader.is_empty()) return stored;
  return absl::DataLossError("a chat record is malformed");
}

std::string encode_message(const StoredMessage& stored) {
  std::string value = encode_record(stored.serial, stored.message);
  if (stored.text_block) append_record(value, *stored.text_block);
  return value;
}

std::string make_queue_entry_name(uint64_t serial) {
  std::string name;
  append_big_endian(name, serial);
  return name;
}

}  // namespace

bool Redaction::apply_to(StoredMessage& stored) const {
  v1::ChatMessage& message = stored.message;
  const bool is_selected = sender != PlayerId()
                               ? message.sender_id() == sender.value && stored.serial <= last_serial
                               : message.sequence() >= first_sequence &&
                                     message.sequence() <= last_sequence &&
                                     make_channel_key(message.channel()) == channel_key;
  if (!is_selected || message.is_redacted()) return false;
  message.clear_text();
  stored.text_block.reset();
  message.set_is_redacted(true);
  return true;
}

template <typename Visit>
Status ChatStore::scan_messages(const std::string& first_key, const std::string& last_key,
                                bool is_index, Visit visit) const {
  const std::unique_ptr<Cursor> cursor = store_.create_cursor(Table::kChat);
  for (cursor->seek_at_or_after(first_key); cursor->is_valid() && cursor->get_key() <= last_key;
       cursor->move_next()) {
    const std::string_view value = cursor->get_value();
    SUBSPACE_ASSIGN_OR_RETURN(std::optional<StoredMessage> stored,
                              is_index ? find_message(value) : decode_message(value));
    if (stored && !visit(*stored)) break;
  }
  return cursor->get_status();
}

StatusOr<std::vector<StoredMessage>> ChatStore::read_messages(const std::string& channel_key,
                                                              uint64_t first_sequence,
                                                              uint64_t last_sequence) const {
  std::vector<StoredMessage> messages;
  const auto collect = [&](StoredMessage& stored) {
    messages.push_back(std::move(stored));
    return true;
  };
  SUBSPACE_RETURN_IF_ERROR(scan_messages(make_message_key(channel_key, first_sequence),
                                         make_message_key(channel_key, last_sequence), false,
                                         collect));
  return messages;
}

StatusOr<std::vector<StoredMessage>> ChatStore::read_sent_messages(PlayerId sender,
                                                                   uint64_t first_serial,
                                                                   uint64_t last_serial,
                                                                   size_t limit) const {
  std::vector<StoredMessage> messages;
  const auto collect = [&](StoredMessage& stored) {
    messages.push_back(std::move(stored));
    return messages.size() < limit;
  };
  SUBSPACE_RETURN_IF_ERROR(scan_messages(make_sender_key(sender, first_serial),
                                         make_sender_key(sender, last_serial), true, collect));
  return messages;
}

StatusOr<uint64_t> ChatStore::find_expired_sequence(const std::string& channel_key,
                                                    uint64_t last_sequence,
                                                    ClusterTime expiry_time) const {
  uint64_t expired = 0;
  uint64_t retained = last_sequence + 1;
  while (retained - expired > 1) {
    const uint64_t middle = expired + (retained - expired) / 2;
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored,
                              find_message(make_message_key(channel_key, middle)));
    const bool is_retained = stored && stored->message.cluster_time() >= expiry_time.value;
    (is_retained ? retained : expired) = middle;
  }
  return expired;
}

Status ChatStore::load_texts(std::span<StoredMessage> messages) const {
  const auto has_moved = [](const StoredMessage& stored) { return stored.text_block.has_value(); };
  if (std::ranges::none_of(messages, has_moved)) return absl::OkStatus();
  return load_cold_texts(store_, shard_, *blocks_, messages);
}

Status ChatStore::backfill_upload_queue(ChatBatch& batch) const {
  const auto scan_message = [&](Cursor& cursor) -> StatusOr<size_t> {
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored, decode_message(cursor.get_value()));
    queue_text(*stored, batch);
    const size_t byte_count = cursor.get_key().size() + cursor.get_value().size();
    cursor.move_next();
    return byte_count;
  };
  return UploadQueue(shard_, ColdKind::kChat)
      .continue_backfill(
          {batch.tiering.has_object_store, Table::kChat, shard_prefix_ + 'm', scan_message}, store_,
          batch.records);
}

Status ChatStore::backfill_expiry_index(ChatBatch& batch) const {
  const std::string message_prefix = shard_prefix_ + 'm';
  SUBSPACE_ASSIGN_OR_RETURN(const auto position, store_.get(Table::kChat, make_backfill_key()));
  if (position && position->empty()) return absl::OkStatus();
  const std::unique_ptr<Cursor> cursor = store_.create_cursor(Table::kChat);
  cursor->seek_at_or_after(position.value_or(message_prefix));
  for (size_t scanned_bytes = 0;
       scanned_bytes < kExpiryBackfillSliceBytes && is_at_prefix(*cursor, message_prefix);
       cursor->move_next()) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored, decode_message(cursor->get_value()));
    batch.records.put(Table::kChat, make_expiry_key(stored->serial),
                      std::string(cursor->get_key()));
    scanned_bytes += cursor->get_key().size() + cursor->get_value().size();
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  batch.records.put(Table::kChat, make_backfill_key(),
                    std::string(is_at_prefix(*cursor, message_prefix) ? cursor->get_key() : ""));
  return absl::OkStatus();
}

void ChatStore::write_message(const StoredMessage& stored, bool can_expire,
                              ChatBatch& batch) const {
  const std::string key = make_message_key(stored.message);
  batch.records.put(Table::kChat, key, encode_message(stored));
  batch.records.put(Table::kChat,
                    make_sender_key(PlayerId(stored.message.sender_id()), stored.serial), key);
  if (can_expire) batch.records.put(Table::kChat, make_expiry_key(stored.serial), key);
  queue_text(stored, batch);
}

Status ChatStore::drop_moved_texts(const ChatOverlay& overlay, ChatBatch& batch) const {
  const auto drop_texts = [&](BlockReference block, std::string_view encoded_manifest) {
    ChatManifest manifest;
    if (!decode_record(encoded_manifest, manifest)) {
      return absl::DataLossError("the manifest of a block of chat is malformed");
    }
    for (const auto& [serial, key] : manifest) {
      SUBSPACE_ASSIGN_OR_RETURN(std::optional<StoredMessage> stored, find_message(key));
      const auto added =
          std::ranges::equal_range(overlay.messages, serial, {}, &StoredMessage::serial);
      if (!added.empty()) stored = added.front();
      const auto redacts = [&](const Redaction& redaction) { return redaction.apply_to(*stored); };
      if (!stored || stored->message.is_redacted() ||
          std::ranges::any_of(overlay.redactions, redacts)) {
        release_text(serial, block, batch);
        continue;
      }
      SUBSPACE_COUNT_PATH("chat_moved_to_object_store");
      stored->message.clear_text();
      release_text(serial, std::exchange(stored->text_block, block), batch);
      batch.records.put(Table::kChat, key, encode_message(*stored));
    }
    return absl::OkStatus();
  };
  return batch.tiering.visit_new_blocks(ColdKind::kChat, drop_texts);
}

void ChatStore::queue_text(const StoredMessage& stored, ChatBatch& batch) const {
  if (!batch.tiering.has_object_store || stored.message.text().empty()) return;
  UploadQueue(shard_, ColdKind::kChat)
      .add_entry(batch.records, make_queue_entry_name(stored.serial),
                 make_message_key(stored.message));
}

void ChatStore::release_text(uint64_t serial, std::optional<BlockReference> block,
                             ChatBatch& batch) const {
  if (block) {
    batch.purged_segment_ids.insert(block->segment_id);
  } else if (batch.tiering.has_object_store) {
    UploadQueue(shard_, ColdKind::kChat).erase_entry(batch.records, make_queue_entry_name(serial));
  }
}

Status ChatStore::write_redaction(const Redaction& redaction, ChatBatch& batch) const {
  const auto redact = [&](StoredMessage& stored) {
    const std::optional<BlockReference> block = stored.text_block;
    if (redaction.apply_to(stored)) {
      release_text(stored.serial, block, batch);
      batch.records.put(Table::kChat, make_message_key(stored.message), encode_message(stored));
    }
    return true;
  };
  if (redaction.sender != PlayerId()) {
    return scan_messages(make_sender_key(redaction.sender, 0),
                         make_sender_key(redaction.sender, redaction.last_serial), true, redact);
  }
  return scan_messages(make_message_key(redaction.channel_key, redaction.first_sequence),
                       make_message_key(redaction.channel_key, redaction.last_sequence), false,
                       redact);
}

Status ChatStore::delete_expired_messages(ClusterTime expiry_time, size_t limit,
                                          ChatBatch& batch) const {
  const auto erase_if_expired = [&](const StoredMessage& stored) {
    if (stored.message.cluster_time() >= expiry_time.value) return false;
    batch.records.erase(Table::kChat, make_message_key(stored.message));
    batch.records.erase(Table::kChat,
                        make_sender_key(PlayerId(stored.message.sender_id()), stored.serial));
    batch.records.erase(Table::kChat, make_expiry_key(stored.serial));
    release_text(stored.serial, stored.text_block, batch);
    return --limit > 0;
  };
  return scan_messages(make_expiry_key(0), make_expiry_key(std::numeric_limits<uint64_t>::max()),
                       true, erase_if_expired);
}

StatusOr<std::optional<StoredMessage>> ChatStore::find_message(std::string_view message_key) const {
  SUBSPACE_ASSIGN_OR_RETURN(const auto value, store_.get(Table::kChat, message_key));
  if (!value) return std::nullopt;
  return decode_message(*value);
}

std::string ChatStore::make_message_key(const std::string& channel_key, uint64_t sequence) const {
  std::string key = shard_prefix_ + 'm' + channel_key;
  append_big_endian(key, sequence);
  return key;
}

std::string ChatStore::make_message_key(const v1::ChatMessage& message) const {
  return make_message_key(make_channel_key(message.channel()), message.sequence());
}

std::string ChatStore::make_sender_key(PlayerId sender, uint64_t serial) const {
  std::string key = shard_prefix_ + 's';
  append_big_endian(key, sender.value);
  append_big_endian(key, serial);
  return key;
}

std::string ChatStore::make_expiry_key(uint64_t serial) const {
  std::string key = shard_prefix_ + 'x';
  append_big_endian(key, serial);
  return key;
}

}  // namespace subspace
