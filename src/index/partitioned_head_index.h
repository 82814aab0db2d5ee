#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/timer.h"
#include "index/head_index.h"

namespace subspace {

// The current tubes of a node's shards, in two indexes. The shards that queries have long left out
// are on standby, and a query that selects none of them does not search their vessels.
class PartitionedHeadIndex {
 public:
  using RangeCallback = Callback<void(std::vector<VesselRange>)>;

  // `shard_ranges` is by shard id. `on_standby_changed` gets the ranges of all standby shards.
  PartitionedHeadIndex(EventLoop& loop, const SolarSystem& system,
                       std::vector<VesselRange> shard_ranges, RangeCallback on_standby_changed);

  void attach_shard(ShardId shard, std::shared_ptr<const Segment> segment);
  void detach_shard(ShardId shard);
  HeadIndex& get_index(VesselId vessel);

  bool has_standby_shard(std::span<const ShardId> shards) const;
  // `is_selected` returns true for the vessels of `shards`.
  void run_query(IndexQuery& query, std::span<const ShardId> shards,
                 absl::FunctionRef<bool(VesselId)> is_selected);

 private:
  HeadIndex& get_index(ShardId shard) { return is_standby_[shard.value] ? standby_ : queried_; }
  void finish_window();
  void move_shards();

  EventLoop& loop_;
  const std::vector<VesselRange> shard_ranges_;
  RangeCallback on_standby_changed_;
  HeadIndex queried_;
  HeadIndex standby_;

  // By shard id.
  std::vector<bool> is_attached_;
  std::vector<bool> is_standby_;
  std::vector<bool> was_rarely_queried_;
  // In the current window, which starts with a query.
  std::vector<uint32_t> query_counts_;
  MonotonicTime next_move_time_;
  Timer window_timer_;
};

}  // namespace subspace
