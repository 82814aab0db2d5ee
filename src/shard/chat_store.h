#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/key_value_store.h"
#include "subspace/v1/chat.pb.h"

namespace subspace {

struct StoredMessage {
  // 1, 2, 3, ... over all channels of the shard.
  uint64_t serial = 0;
  v1::ChatMessage message;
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

// One shard's records in Table::kChat. Calls block.
class ChatStore {
 public:
  ChatStore(ShardId shard, const KeyValueReader& store)
      : shard_prefix_(make_shard_prefix(shard)), store_(store) {}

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

  void write_message(const StoredMessage& stored, bool can_expire, WriteBatch& batch) const;
  Status write_redaction(const Redaction& redaction, WriteBatch& batch) const;
  Status delete_expired_messages(ClusterTime expiry_time, size_t limit, WriteBatch& batch) const;

 private:
  std::string make_message_key(const std::string& channel_key, uint64_t sequence) const;
  std::string make_message_key(const v1::ChatMessage& message) const;
  std::string make_sender_key(PlayerId sender, uint64_t serial) const;
  std::string make_expiry_key(uint64_t serial) const;

  StatusOr<std::optional<StoredMessage>> find_message(std::string_view message_key) const;
  // Calls `visit` with the message of each record from `first_key` to `last_key`, until it returns
  // false. If `is_index`, the records hold the keys of the messages.
  template <typename Visit>
  Status scan_messages(const std::string& first_key, const std::string& last_key, bool is_index,
                       Visit visit) const;

  std::string shard_prefix_;
  const KeyValueReader& store_;
};

}  // namespace subspace
