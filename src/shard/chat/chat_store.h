#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "storage/key_value_store.h"
#include "subspace/v1/chat.pb.h"
#include "tiering/cold_segment.h"

namespace subspace {

class BlockSet;

struct StoredMessage {
  // 1, 2, 3, ... over all channels of the shard.
  uint64_t serial = 0;
  v1::ChatMessage message;
  // Set if the text is in the object store instead of `message`.
  std::optional<BlockReference> text_block;
};

// Selects a range of one channel's messages or, if `sender` is set, that sender's messages.
struct Redaction {
  // Removes the text of `stored` and returns true if it is selected and still has its text.
  bool apply_to(StoredMessage& stored) const;

  std::string channel_key;
  uint64_t first_sequence = 0;
  uint64_t last_sequence = 0;
  PlayerId sender;
  uint64_t last_serial = 0;
};

// What the store may not hold yet.
struct ChatOverlay {
  std::vector<StoredMessage> messages;
  std::vector<Redaction> redactions;
};

// One checkpoint's changes to chat.
struct ChatBatch {
  WriteBatch& records;
  const TieringChanges& tiering;
  // The segments that hold a text which has been redacted or has expired.
  std::set<uint64_t> purged_segment_ids;
};

// One shard's records in Table::kChat. Calls block.
class ChatStore {
 public:
  // Only load_texts() needs `blocks`, and only if a text has moved.
  ChatStore(ShardId shard, const KeyValueReader& store, BlockSet* blocks = nullptr)
      : shard_(shard), shard_prefix_(make_shard_prefix(shard)), store_(store), blocks_(blocks) {}

  StatusOr<std::optional<StoredMessage>> find_message(std::string_view message_key) const;
  // As load_cold_texts().
  Status load_texts(std::span<StoredMessage> messages) const;
  // The messages from `first_sequence` to `last_sequence` that have not been deleted.
  StatusOr<std::vector<StoredMessage>> read_messages(const std::string& channel_key,
                                                     uint64_t first_sequence,
                                                     uint64_t last_sequence) const;
  // The first `limit` messages of `sender` with serials from `first_serial` to `last_serial`.
  StatusOr<std::vector<StoredMessage>> read_sent_messages(PlayerId sender, uint64_t first_serial,
                                                          uint64_t last_serial, size_t limit) const;
  // The highest sequence up to `last_sequence` that is deleted or older than `expiry_time`.
  StatusOr<uint64_t> find_expired_sequence(const std::string& channel_key, uint64_t last_sequence,
                                           ClusterTime expiry_time) const;

  // A checkpoint calls these in order, but not both of the last two: reads do not reflect `batch`.
  Status backfill_upload_queue(ChatBatch& batch) const;
  // Indexes a slice of the messages that were written without `can_expire`.
  Status backfill_expiry_index(ChatBatch& batch) const;
  Status write_redaction(const Redaction& redaction, ChatBatch& batch) const;
  // Once `can_expire` has been true, it stays true for all later messages of the shard.
  void write_message(const StoredMessage& stored, bool can_expire, ChatBatch& batch) const;
  Status drop_moved_texts(const ChatOverlay& overlay, ChatBatch& batch) const;
  Status delete_expired_messages(ClusterTime expiry_time, size_t limit, ChatBatch& batch) const;

 private:
  std::string make_message_key(const std::string& channel_key, uint64_t sequence) const;
  std::string make_message_key(const v1::ChatMessage& message) const;
  std::string make_sender_key(PlayerId sender, uint64_t serial) const;
  std::string make_expiry_key(uint64_t serial) const;
  std::string make_backfill_key() const { return shard_prefix_ + 'b'; }

  void queue_text(const StoredMessage& stored, ChatBatch& batch) const;
  // For a message that loses its text.
  void release_text(uint64_t serial, std::optional<BlockReference> block, ChatBatch& batch) const;
  // Calls `visit` with the message of each record from `first_key` to `last_key`, until it returns
  // false. If `is_index`, the records hold the keys of the messages.
  template <typename Visit>
  Status scan_messages(const std::string& first_key, const std::string& last_key, bool is_index,
                       Visit visit) const;

  ShardId shard_;
  std::string shard_prefix_;
  const KeyValueReader& store_;
  BlockSet* blocks_;
};

}  // namespace subspace
