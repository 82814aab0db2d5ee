#include "metadata/replica_reconciler.h"

#include <algorithm>

#include "cluster/placement.h"

namespace subspace {
namespace {

constexpr Duration kReconfigurationInterval = 100ms;
// The time in which `cluster recover` stores a new fence on the other nodes.
constexpr Duration kExclusionDelay = 3s;

}  // namespace

ReplicaReconciler::ReplicaReconciler(EventLoop& loop, const PeerNetwork& peers,
                                     const PeerRouter& router, const internal::Topology& topology,
                                     ReplicaHost& replicas, bool is_bootstrap_member)
    : loop_(loop),
      peers_(peers),
      router_(router),
      local_node_(peers.get_local_node()),
      topology_(topology),
      replicas_(replicas),
      timer_(loop, [this] {
        recover_without_fenced_nodes();
        prepare_restarts();
        reconfigure_groups();
      }) {
  for (const uint32_t id : topology_.fenced_node_ids()) exclusion_times_[id] = loop.get_time();
  for (int index = 0; is_bootstrap_member && index < topology_.placements_size(); ++index) {
    const std::vector<NodeId> voters = list_voters(topology_.placements(index));
    if (std::ranges::count(voters, local_node_) != 0) {
      replicas_.add_founding_group(ShardId(index), voters);
    }
  }
  on_topology_changed();
  timer_.start_periodic(kReconfigurationInterval);
}

void ReplicaReconciler::on_topology_changed() {
  converged_groups_.clear();
  for (int index = 0; index < topology_.placements_size(); ++index) {
    const std::vector<NodeId> holders = list_holders(topology_.placements(index));
    if (std::ranges::count(holders, local_node_) != 0) {
      replicas_.add_recovering_group(ShardId(index), make_member_hint(topology_.placements(index)));
    } else {
      replicas_.remove_group(ShardId(index));
    }
  }
}

// If the disk is an old copy, a group that it places only on this node may have grown to any other.
std::vector<NodeId> ReplicaReconciler::make_member_hint(
    const internal::Placement& placement) const {
  std::vector<NodeId> nodes = list_holders(placement);
  const auto is_live_peer = [&](NodeId node) {
    return node != local_node_ && !is_fenced(topology_, node.value);
  };
  if (std::ranges::any_of(nodes, is_live_peer)) return nodes;
  for (const internal::NodeRecord& record : topology_.nodes()) {
    if (!record.is_gateway_only() && is_live_peer(NodeId(record.id()))) {
      nodes.emplace_back(record.id());
    }
  }
  return nodes;
}

uint32_t ReplicaReconciler::recover_replicas(const NodeIdList& lost_nodes) {
  const auto is_lost = [&](NodeId node) { return std::ranges::count(lost_nodes, node.value) != 0; };
  uint32_t replica_count = 0;
  for (const ShardId group : replicas_.list_groups()) {
    const std::vector<NodeId> awaited_nodes = replicas_.get_group_status(group)->awaited_nodes;
    replica_count += !awaited_nodes.empty() && std::ranges::all_of(awaited_nodes, is_lost) &&
                     replicas_.override_restart_rule(group).ok();
  }
  for (const uint32_t id : lost_nodes) replicas_.replace_lost_voter(NodeId(id));
  return replica_count;
}

// A fenced node never answers, so each later restart or new replica would wait for it again.
void ReplicaReconciler::recover_without_fenced_nodes() {
  const MonotonicTime now = loop_.get_time();
  NodeIdList lost_nodes;
  for (const uint32_t id : topology_.fenced_node_ids()) {
    if (exclusion_times_.emplace(id, now + kExclusionDelay).first->second <= now)
      lost_nodes.Add(id);
  }
  if (!lost_nodes.empty()) recover_replicas(lost_nodes);
}

void ReplicaReconciler::prepare_restarts() {
  for (const NodeId node : router_.get_stopping_nodes()) {
    if (peers_.is_link_up(node)) replicas_.prepare_restart(node);
  }
}

// A departing node that was silent has left the group early. Once it is back it votes again until
// its replacement does, or the group would depend on each of its two other voters.
std::vector<NodeId> ReplicaReconciler::choose_voters(ShardId group) const {
  const internal::Placement& placement = topology_.placements(group.value);
  std::vector<NodeId> voters = list_voters(placement);
  if (placement.departing_nodes().empty()) return voters;
  const GroupStatus status = *replicas_.get_group_status(group);
  // Once the move has converged, the departing nodes may delete their replicas at any time.
  if (status.placement_version >= placement.version()) return voters;
  auto missing_count = std::ssize(voters) - std::ssize(status.voters);
  for (const uint32_t id : placement.departing_nodes()) {
    if (peers_.is_link_up(NodeId(id)) && missing_count-- > 0) voters.emplace_back(id);
  }
  return voters;
}

void ReplicaReconciler::reconfigure_groups() {
  converged_groups_.clear();
  for (const ShardId group : replicas_.list_groups()) {
    if (group.value < topology_.placements_size() &&
        replicas_.reconfigure_group(group, choose_voters(group),
                                    topology_.placements(group.value).version())) {
      converged_groups_.insert(group);
    }
  }
}

}  // namespace subspace
