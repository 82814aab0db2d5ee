#pragma once

#include <deque>
#include <map>

#include "shard/chat/chat_read.h"
#include "shard/shard_context.h"
#include "storage/checkpoint.h"

namespace subspace {

// The text of one shard's chat: the newest messages in memory, the others in the store. Which are
// where differs between replicas, so the state machine only writes here and never reads.
class ChatArchive {
 public:
  // Messages that stay in memory after they are stored, for readers who resume.
  static constexpr size_t kTailSize = 512;

  explicit ChatArchive(const ShardContext& context) : context_(context) {}

  void append_message(StoredMessage stored);
  void apply_redaction(Redaction redaction);

  ChannelRead prepare_channel_read(const v1::ReadChat& request, uint64_t newest_sequence) const;
  SenderRead prepare_sender_read(PlayerId sender, uint64_t after_serial,
                                 uint64_t newest_serial) const;

  Checkpoint begin_checkpoint(TieringChanges tiering);

 private:
  std::optional<ClusterTime> get_expiry_time() const;
  void release_written(size_t redaction_count);

  const ShardContext& context_;
  // Consecutive serials.
  std::deque<StoredMessage> tail_;
  // By channel key and sequence.
  std::map<std::pair<std::string, uint64_t>, const StoredMessage*> tail_index_;
  uint64_t checkpointed_serial_ = 0;
  // Applied to `tail_`, but perhaps not yet to the store.
  std::vector<Redaction> redactions_;
};

}  // namespace subspace
