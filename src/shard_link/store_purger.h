#pragma once

#include "common/task_scope.h"
#include "common/timer.h"
#include "storage/key_value_store.h"

namespace subspace {

// Overwritten values stay in the store's files until those are rewritten. This rewrites one
// replica's chat after redactions and expiry, and always its state, where erased accounts and the
// outbox copies of chat messages may remain.
class StorePurger {
 public:
  // `store` must outlive the loop's background work.
  StorePurger(EventLoop& loop, KeyValueStore& store, ShardId shard, Duration interval,
              uint64_t stored_redaction_count);

  // The store now reflects the shard's first `redaction_count` redactions.
  void set_stored_redaction_count(uint64_t redaction_count) { stored_count_ = redaction_count; }
  // Chat expires from now on, so every purge includes it.
  void enable_chat_expiry() { has_chat_expiry_ = true; }

 private:
  // What the store held when a purge became due. Retries keep it, so that snapshots that were
  // created since then cannot postpone the purge.
  struct Target {
    uint64_t redaction_count = 0;
    uint64_t write_position = 0;
  };

  void attempt_purge();

  KeyValueStore& store_;
  const ShardId shard_;
  const Duration interval_;
  uint64_t stored_count_;
  // Zero after a restart, which may have interrupted a purge.
  uint64_t purged_count_ = 0;
  bool has_chat_expiry_ = false;
  std::optional<Target> target_;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
