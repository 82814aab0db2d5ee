#pragma once

#include "common/task_scope.h"
#include "common/timer.h"
#include "shard_link/shard_server_context.h"

namespace subspace {

class Shard;

// Overwritten values stay in the store's files until those are rewritten. This rewrites one
// replica's chat after redactions, and always its state, where erased accounts and the outbox
// copies of chat messages may remain.
class StorePurger {
 public:
  StorePurger(const ShardServerContext& context, const Shard& shard);

  // The store now reflects the shard's first `redaction_count` redactions.
  void set_stored_redaction_count(uint64_t redaction_count) { stored_count_ = redaction_count; }

 private:
  void start_purge();

  const ShardServerContext& context_;
  ShardId shard_;
  uint64_t stored_count_;
  // Zero after a restart, which may have interrupted a purge.
  uint64_t purged_count_ = 0;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
