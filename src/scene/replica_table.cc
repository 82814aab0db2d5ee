#include "scene/replica_table.h"

#include "common/check.h"

namespace subspace {

void ReplicaTable::remove_replica(ShardId shard) {
  replicas_[shard.value] = nullptr;
  // A destroyed replica never answers.
  for (auto next = barriers_.begin(); next != barriers_.end();) {
    record_result((next++)->first, shard, false);
  }
}

void ReplicaTable::pass_read_barrier(std::span<const ShardId> shards,
                                     Callback<void(bool)> on_done) {
  SUBSPACE_CHECK(!shards.empty());
  const uint64_t id = ++last_barrier_id_;
  barriers_[id] = {{shards.begin(), shards.end()}, std::move(on_done)};
  for (const ShardId shard : shards) {
    ReadableShard* replica = find_replica(shard);
    if (replica == nullptr) return record_result(id, shard, false);
    replica->pass_read_barrier(
        scope_.guard([this, id, shard](bool has_passed) { record_result(id, shard, has_passed); }));
  }
}

void ReplicaTable::record_result(uint64_t barrier_id, ShardId shard, bool has_passed) {
  const auto found = barriers_.find(barrier_id);
  if (found == barriers_.end()) return;
  Barrier& barrier = found->second;
  if (std::erase(barrier.remaining_shards, shard) == 0) return;
  if (has_passed && !barrier.remaining_shards.empty()) return;
  scope_.post(
      [on_done = std::move(barrier.on_done), has_passed]() mutable { on_done(has_passed); });
  barriers_.erase(found);
}

}  // namespace subspace
