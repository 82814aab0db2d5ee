#include "gateway/routing/shard_health.h"

#include <algorithm>

namespace subspace {
namespace {

// A link reports log time at least every 250 ms.
constexpr Duration kStallThreshold = 300ms;
constexpr int kSamplesInMinority = 3;
// Longer than an election, which moving to another node would not shorten.
constexpr int kSamplesWithoutLeader = 12;
// A shard that is later than the first by more than this is probably down.
constexpr Duration kMaxStartupSkew = 5s;

}  // namespace

void ShardHealth::take_samples() {
  size_t attached_count = 0;
  for (size_t index = 0; index < stalled_sample_counts_.size(); ++index) {
    if (dependencies_.shards.is_attached(ShardId(index))) ++attached_count;
    const bool is_stalled =
        dependencies_.shards.get_time_since_progress(ShardId(index)) > kStallThreshold;
    int& count = stalled_sample_counts_[index];
    count = is_stalled ? std::min(count + 1, kSamplesWithoutLeader) : 0;
  }
  if (remaining_startup_time_ <= 0s) return;
  remaining_startup_time_ -= kSampleInterval;
  minority_time_ =
      dependencies_.router.reaches_most_data_nodes() ? 0s : minority_time_ + kSampleInterval;
  if (attached_count > 0)
    remaining_startup_time_ = std::min(remaining_startup_time_, kMaxStartupSkew);
  if (attached_count == stalled_sample_counts_.size()) remaining_startup_time_ = 0s;
}

bool ShardHealth::is_unreachable(ShardId shard) const {
  const int count = stalled_sample_counts_[shard.value];
  const Router& router = dependencies_.router;
  return (count >= kSamplesInMinority && router.get_serving_nodes(shard).size() < 2) ||
         (count >= kSamplesWithoutLeader && !router.find_leader(shard));
}

bool ShardHealth::is_partial_outage(ShardId shard) const {
  return dependencies_.router.get_serving_nodes(shard).size() < 2 &&
         std::ranges::count(stalled_sample_counts_, 0) > 0;
}

bool ShardHealth::is_node_isolated() const {
  for (size_t index = 0; index < stalled_sample_counts_.size(); ++index) {
    if (!is_unreachable(ShardId(index))) return false;
  }
  return true;
}

}  // namespace subspace
