#pragma once

#include <span>

#include "shard/chat/chat_store.h"
#include "tiering/cold_source.h"

namespace subspace {

class BlockSet;

// Only the text of a message moves to the object store. Its record stays, so order, redaction and
// expiry never wait for the store. A block is a zstd frame of the keys and texts of some messages.
struct MovedMessage {
  uint64_t serial = 0;
  std::string key;
};
using ChatManifest = std::vector<MovedMessage>;

class ChatSource final : public ColdSource {
 public:
  // Moves the messages sent before `end_time`.
  ChatSource(ShardId shard, ClusterTime end_time) : shard_(shard), end_time_(end_time) {}

  Status collect_blocks(const KeyValueReader& store, ColdSegmentBuilder& builder) const override;
  // Redaction and expiry request a purge instead.
  StatusOr<bool> is_block_live(const KeyValueReader& /*store*/, BlockReference /*reference*/,
                               uint64_t /*tag*/) const override {
    return true;
  }
  StatusOr<std::string> filter_block(const KeyValueReader& store,
                                     std::string_view payload) const override;

 private:
  ShardId shard_;
  ClusterTime end_time_;
};

// Gives each of `messages` its text, unless `blocks` then has a missing block. Blocks.
Status load_cold_texts(const KeyValueReader& store, ShardId shard, BlockSet& blocks,
                       std::span<StoredMessage> messages);

}  // namespace subspace
