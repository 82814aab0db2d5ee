#include "gateway/routing/shard_health.h"

#include <algorithm>

namespace subspace {
namespace {

// A link reports log time at least every 250 ms.
constexpr Duration kStallThreshold = 300ms;
constexpr int kSamplesInMinority = 3;
// Longer than an election, which moving to another node would not shorten.
constexpr int kSamplesWithoutLeader = 12;
constexpr Duration kMaxStartupTime = 30s;

}  // namespace

void ShardHealth::take_samples() {
  ++sample_count_;
  for (size_t index = 0; index < stalled_sample_counts_.size(); ++index) {
    if (dependencies_.shards.is_attached(ShardId(index))) was_attached_[index] = true;
    const bool is_stalled =
        dependencies_.shards.get_time_since_progress(ShardId(index)) > kStallThreshold;
    int& count = stalled_sample_counts_[index];
    count = is_stalled ? std::min(count + 1, kSamplesWithoutLeader) : 0;
  }
}

bool ShardHealth::is_unreachable(ShardId shard) const {
  const int count = stalled_sample_counts_[shard.value];
  const Router& router = dependencies_.router;
  return (count >= kSamplesInMinority && router.get_serving_nodes(shard).size() < 2) ||
         (count >= kSamplesWithoutLeader && !router.find_leader(shard));
}

bool ShardHealth::is_starting(ShardId shard) const {
  return !was_attached_[shard.value] && sample_count_ < kMaxStartupTime / kSampleInterval;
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
