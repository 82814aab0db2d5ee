#include "metadata/leader_balancer.h"

#include <algorithm>

#include "cluster/placement.h"
#include "common/path_counter.h"
#include "metadata/leader_eligibility.h"
#include "metadata/metadata_group.h"

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 200ms;
// A new cluster has few players, so its first transfers need no pacing.
constexpr Duration kBootstrapPeriod = 3s;
// Per shard. It bounds the disturbance by a recipient that fails to take over, or resigns.
constexpr Duration kStoreTransferRetryDelay = 10s;
constexpr Duration kSlowTransferRetryDelay = 2s;

}  // namespace

LeaderBalancer::LeaderBalancer(EventLoop& loop, const internal::Topology& topology,
                               const PeerRouter& router, ReplicaHost& replicas,
                               const ControlOptions& options, bool is_bootstrap_member)
    : loop_(loop),
      topology_(topology),
      router_(router),
      replicas_(replicas),
      options_(options),
      pacing_start_time_(loop.get_time() + (is_bootstrap_member ? kBootstrapPeriod : 0s)),
      interim_balancer_(topology, router, replicas),
      timer_(loop, [this] {
        const std::set<ShardId> returning_groups = sample_candidates();
        interim_balancer_.transfer_leadership(returning_groups, loop_.get_time());
        transfer_leadership();
        transfer_from_unfit_leader();
      }) {
  timer_.start_periodic(kSampleInterval);
}

std::set<ShardId> LeaderBalancer::sample_candidates() {
  std::set<ShardId> returning_groups;
  std::map<ShardId, Candidate> candidates;
  for (int index = 0; index < topology_.placements_size(); ++index) {
    const ShardId shard(index);
    const internal::Placement& placement = topology_.placements(index);
    const NodeId preferred(placement.nodes(0));
    const bool is_balanced = router_.find_leader(shard) == preferred;
    if (is_balanced) once_balanced_groups_.insert(shard);
    if (is_balanced || is_moving(placement) || !placement.target_nodes().empty() ||
        std::ranges::count(router_.get_serving_nodes(shard), preferred) == 0 ||
        !can_lead(router_, preferred)) {
      continue;
    }
    const std::optional<GroupStatus> group = replicas_.get_group_status(shard);
    if (!group) continue;
    const auto follower = std::ranges::find(group->followers, preferred, &FollowerStatus::node);
    if (follower == group->followers.end()) continue;

    const auto previous = candidates_.find(shard);
    const bool has_kept_up = previous != candidates_.end() && previous->second.node == preferred &&
                             follower->match_index >= previous->second.commit_index;
    const MonotonicTime start_time = has_kept_up ? previous->second.start_time : loop_.get_time();
    candidates[shard] = {preferred, start_time, group->commit_index};
    if (has_kept_up) returning_groups.insert(shard);
  }
  candidates_ = std::move(candidates);
  return returning_groups;
}

void LeaderBalancer::transfer_leadership() {
  const MonotonicTime now = loop_.get_time();
  for (auto& [shard, candidate] : candidates_) {
    const bool is_founding = now < pacing_start_time_ && !once_balanced_groups_.contains(shard);
    const MonotonicTime due_time =
        is_founding
            ? candidate.start_time + kSampleInterval / 2
            : std::max(candidate.start_time + options_.leader_return_delay, next_transfer_time_);
    if (now < due_time || !replicas_.transfer_leadership(shard, candidate.node).ok()) continue;
    SUBSPACE_COUNT_PATH("leadership_returned_to_preferred_node");
    candidate.start_time = now;
    next_transfer_time_ = now + options_.leader_transfer_interval;
  }
}

// A slow leader delays every write, so its transfers are not paced.
void LeaderBalancer::transfer_from_unfit_leader() {
  const MonotonicTime now = loop_.get_time();
  for (int index = 0; index < topology_.placements_size(); ++index) {
    const ShardId shard(index);
    const std::optional<NodeId> leader = router_.find_leader(shard);
    if (!leader || can_lead(router_, *leader)) continue;
    const bool is_slow = router_.get_slow_resource(*leader) != SlowResource::kNone;
    if (!is_slow && (now < next_transfer_time_ || shard == get_metadata_group_id(topology_)))
      continue;
    const std::optional<GroupStatus> group = replicas_.get_group_status(shard);
    if (!group || group->role != ReplicaRole::kLeader || group->leader != leader) continue;
    std::vector<NodeId> recipients;
    for (const NodeId node : router_.get_serving_nodes(shard)) {
      if (can_take_leadership(router_, shard, node) &&
          std::ranges::count(topology_.placements(index).nodes(), node.value) != 0) {
        recipients.push_back(node);
      }
    }
    MonotonicTime& retry_time = unfit_transfer_retry_times_.try_emplace(shard, now).first->second;
    if (recipients.empty() || now < retry_time || (is_slow && needs_slow_node(router_, shard)))
      continue;
    const NodeId recipient = recipients[unfit_transfer_counts_[recipients]++ % recipients.size()];
    if (!replicas_.transfer_leadership(shard, recipient).ok()) continue;
    SUBSPACE_COUNT_PATH("leadership_left_unfit_node");
    retry_time = now + (is_slow ? kSlowTransferRetryDelay : kStoreTransferRetryDelay);
    next_transfer_time_ = now + options_.leader_transfer_interval;
  }
}

}  // namespace subspace
