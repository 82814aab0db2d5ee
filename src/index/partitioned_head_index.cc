#include "index/partitioned_head_index.h"

#include <algorithm>
#include <utility>

#include "common/path_counter.h"
#include "common/slot.h"

namespace subspace {
namespace {

// A move rebuilds both indexes in the background, so two busy windows in a row must agree on it.
constexpr Duration kWindowDuration = 2s;
constexpr uint32_t kMinWindowQueryCount = 16;
constexpr Duration kMinMoveInterval = 30s;
// A shard is rarely queried if another is queried this many times as often.
constexpr uint32_t kRareQueryDivisor = 8;

}  // namespace

PartitionedHeadIndex::PartitionedHeadIndex(EventLoop& loop, const SolarSystem& system,
                                           std::vector<VesselRange> shard_ranges,
                                           RangeCallback on_standby_changed)
    : loop_(loop),
      shard_ranges_(std::move(shard_ranges)),
      on_standby_changed_(std::move(on_standby_changed)),
      queried_(loop, system),
      standby_(loop, system),
      is_attached_(shard_ranges_.size()),
      is_standby_(shard_ranges_.size()),
      was_rarely_queried_(shard_ranges_.size()),
      query_counts_(shard_ranges_.size()),
      window_timer_(loop, [this] { finish_window(); }, SchedulingClass::kBackground) {}

void PartitionedHeadIndex::attach_shard(ShardId shard, std::shared_ptr<const Segment> segment) {
  is_attached_[shard.value] = true;
  get_index(shard).replace_range(shard_ranges_[shard.value], std::move(segment));
}

void PartitionedHeadIndex::detach_shard(ShardId shard) {
  is_attached_[shard.value] = false;
  get_index(shard).erase_range(shard_ranges_[shard.value]);
}

HeadIndex& PartitionedHeadIndex::get_index(VesselId vessel) {
  return get_index(get_shard(get_slot(vessel), shard_ranges_.size()));
}

bool PartitionedHeadIndex::has_standby_shard(std::span<const ShardId> shards) const {
  return std::ranges::any_of(shards, [this](ShardId shard) { return is_standby_[shard.value]; });
}

void PartitionedHeadIndex::run_query(IndexQuery& query, std::span<const ShardId> shards,
                                     absl::FunctionRef<bool(VesselId)> is_selected) {
  for (const ShardId shard : shards) ++query_counts_[shard.value];
  if (!window_timer_.is_running()) window_timer_.start(kWindowDuration);
  queried_.run_query(query, is_selected);
  if (has_standby_shard(shards)) standby_.run_query(query, is_selected);
}

void PartitionedHeadIndex::finish_window() {
  const uint32_t max_count = std::ranges::max(query_counts_);
  std::vector<bool> is_rarely_queried = is_attached_;
  for (size_t index = 0; index < query_counts_.size(); ++index) {
    if (std::exchange(query_counts_[index], 0) >= max_count / kRareQueryDivisor)
      is_rarely_queried[index] = false;
  }
  if (std::exchange(was_rarely_queried_, is_rarely_queried) == is_rarely_queried &&
      max_count >= kMinWindowQueryCount && is_rarely_queried != is_standby_ &&
      loop_.get_time() >= next_move_time_) {
    move_shards();
  }
}

void PartitionedHeadIndex::move_shards() {
  SUBSPACE_COUNT_PATH("head_index_partitioned");
  next_move_time_ = loop_.get_time() + kMinMoveInterval;
  std::vector<VesselRange> demoted_ranges;
  std::vector<VesselRange> promoted_ranges;
  std::vector<VesselRange> standby_ranges;
  for (size_t index = 0; index < shard_ranges_.size(); ++index) {
    const bool is_standby = was_rarely_queried_[index];
    if (is_standby) standby_ranges.push_back(shard_ranges_[index]);
    if (is_standby != is_standby_[index])
      (is_standby ? demoted_ranges : promoted_ranges).push_back(shard_ranges_[index]);
  }
  is_standby_ = was_rarely_queried_;
  queried_.move_ranges(demoted_ranges, standby_);
  standby_.move_ranges(promoted_ranges, queried_);
  on_standby_changed_(std::move(standby_ranges));
}

}  // namespace subspace
