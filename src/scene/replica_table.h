#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/slot.h"
#include "common/task_scope.h"
#include "history/reads/readable_shard.h"

namespace subspace {

// The serving replicas of one scene loop.
class ReplicaTable {
 public:
  ReplicaTable(EventLoop& loop, uint32_t shard_count)
      : replicas_(shard_count), opening_log_times_(shard_count), scope_(loop) {}

  void add_replica(ShardId shard, ReadableShard& replica) {
    replicas_[shard.value] = &replica;
    opening_log_times_[shard.value] = replica.get_log_time();
  }
  void remove_replica(ShardId shard);

  ReadableShard* find_replica(ShardId shard) const {
    return shard.value < replicas_.size() ? replicas_[shard.value] : nullptr;
  }
  // Whether the shard's replica has reported every write with a log time of at least `time`.
  bool was_open_before(ShardId shard, ClusterTime time) const {
    return opening_log_times_[shard.value] < time;
  }
  uint32_t get_shard_count() const { return replicas_.size(); }
  ShardId get_vessel_shard(VesselId vessel) const {
    return get_shard(get_slot(vessel), replicas_.size());
  }

  // Passes a read barrier on all of `shards`. `on_done` runs exactly once, from its own task.
  void pass_read_barrier(std::span<const ShardId> shards, Callback<void(bool)> on_done);

 private:
  struct Barrier {
    std::vector<ShardId> remaining_shards;
    Callback<void(bool)> on_done;
  };

  void record_result(uint64_t barrier_id, ShardId shard, bool has_passed);

  std::vector<ReadableShard*> replicas_;
  std::vector<ClusterTime> opening_log_times_;
  std::map<uint64_t, Barrier> barriers_;
  uint64_t last_barrier_id_ = 0;
  TaskScope scope_;
};

}  // namespace subspace
