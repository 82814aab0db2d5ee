#include "metadata/interim_leader_balancer.h"

#include "cluster/placement.h"
#include "common/path_counter.h"
#include "metadata/leader_eligibility.h"

namespace subspace {
namespace {

// A new leader first answers the requests that waited for its election.
constexpr Duration kMinImbalanceDuration = 1s;
// The router shows the outcome of a transfer within this time.
constexpr Duration kMaxTransferDuration = 1s;
// Per shard. It bounds the disturbance by a recipient that fails to take over, or resigns.
constexpr Duration kMinTransferInterval = 60s;

}  // namespace

void InterimLeaderBalancer::transfer_leadership(const std::set<ShardId>& excluded_shards,
                                                MonotonicTime now) {
  std::erase_if(recent_transfers_, [&](const auto& entry) {
    return now - entry.second.start_time >= kMinTransferInterval ||
           router_.find_leader(entry.first) == get_preferred_leader(entry.first);
  });
  auto transfers = list_useful_transfers(now);
  std::erase_if(transfers,
                [&](const auto& entry) { return excluded_shards.contains(entry.first); });
  if (transfers.empty()) return imbalance_start_time_.reset();
  if (!imbalance_start_time_) imbalance_start_time_ = now;
  if (now - *imbalance_start_time_ < kMinImbalanceDuration) return;
  for (const auto& [shard, recipient] : transfers) {
    if (!replicas_.transfer_leadership(shard, recipient).ok()) continue;
    SUBSPACE_COUNT_PATH("interim_leadership_transferred");
    recent_transfers_[shard] = {recipient, now};
    return;
  }
}

std::vector<std::pair<ShardId, NodeId>> InterimLeaderBalancer::list_useful_transfers(
    MonotonicTime now) const {
  std::map<NodeId, int> interim_counts;
  // A node that does not lead its own shards has just restarted, or has a slow disk.
  std::set<NodeId> ineligible_nodes;
  std::vector<ShardId> movable_shards;
  for (uint32_t index = 0; index < topology_.settings().shard_count(); ++index) {
    const ShardId shard(index);
    std::optional<NodeId> leader = router_.find_leader(shard);
    if (leader == get_preferred_leader(shard)) continue;
    ineligible_nodes.insert(get_preferred_leader(shard));
    if (const auto transfer = recent_transfers_.find(shard); transfer == recent_transfers_.end()) {
      movable_shards.push_back(shard);
    } else if (now - transfer->second.start_time < kMaxTransferDuration) {
      leader = transfer->second.recipient;
    }
    if (leader) ++interim_counts[*leader];
  }

  std::vector<std::pair<ShardId, NodeId>> transfers;
  for (const ShardId shard : movable_shards) {
    const internal::Placement& placement = topology_.placements(shard.value);
    const std::optional<GroupStatus> group = replicas_.get_group_status(shard);
    if (!group || group->role != ReplicaRole::kLeader || is_moving(placement) ||
        !placement.target_nodes().empty() || needs_slow_node(router_, shard)) {
      continue;
    }
    for (const NodeId node : router_.get_serving_nodes(shard)) {
      if (interim_counts[node] + 1 < interim_counts[*group->leader] &&
          !ineligible_nodes.contains(node) && can_take_leadership(router_, shard, node)) {
        transfers.emplace_back(shard, node);
      }
    }
  }
  return transfers;
}

NodeId InterimLeaderBalancer::get_preferred_leader(ShardId shard) const {
  return NodeId(topology_.placements(shard.value).nodes(0));
}

}  // namespace subspace
