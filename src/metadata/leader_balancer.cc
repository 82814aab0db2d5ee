#include "metadata/leader_balancer.h"

#include <algorithm>

#include "cluster/placement.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 200ms;

}  // namespace

LeaderBalancer::LeaderBalancer(EventLoop& loop, const internal::Topology& topology,
                               const Router& router, ReplicaHost& replicas,
                               const ControlOptions& options)
    : loop_(loop),
      topology_(topology),
      router_(router),
      replicas_(replicas),
      options_(options),
      timer_(loop, [this] {
        sample_candidates();
        transfer_leadership();
      }) {
  timer_.start_periodic(kSampleInterval);
}

void LeaderBalancer::sample_candidates() {
  std::map<ShardId, Candidate> candidates;
  for (int index = 0; index < topology_.placements_size(); ++index) {
    const ShardId shard(index);
    const internal::Placement& placement = topology_.placements(index);
    const NodeId preferred(placement.nodes(0));
    if (router_.find_leader(shard) == preferred || is_moving(placement) ||
        !placement.target_nodes().empty() ||
        std::ranges::count(router_.get_serving_nodes(shard), preferred) == 0) {
      continue;
    }
    const std::optional<GroupStatus> group = replicas_.get_group_status(shard);
    if (!group) continue;
    const auto follower = std::ranges::find(group->followers, preferred, &FollowerStatus::node);
    if (follower == group->followers.end()) continue;

    const auto previous = candidates_.find(shard);
    const bool has_kept_up = previous != candidates_.end() && previous->second.node == preferred &&
                             follower->match_index >= previous->second.commit_index;
    const MonotonicTime transfer_time = has_kept_up
                                            ? previous->second.transfer_time
                                            : loop_.get_time() + options_.leader_return_delay;
    candidates[shard] = {preferred, transfer_time, group->commit_index};
  }
  candidates_ = std::move(candidates);
}

void LeaderBalancer::transfer_leadership() {
  const MonotonicTime now = loop_.get_time();
  for (auto& [shard, candidate] : candidates_) {
    if (now < std::max(next_transfer_time_, candidate.transfer_time)) continue;
    if (!replicas_.transfer_leadership(shard, candidate.node).ok()) continue;
    SUBSPACE_COUNT_PATH("leadership_returned_to_preferred_node");
    candidate.transfer_time = now + options_.leader_return_delay;
    next_transfer_time_ = now + options_.leader_transfer_interval;
  }
}

}  // namespace subspace
