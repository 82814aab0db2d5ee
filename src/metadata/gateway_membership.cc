#include "metadata/gateway_membership.h"

#include <algorithm>
#include <set>

#include "cluster/topology_format.h"
#include "common/log.h"
#include "net/address.h"

namespace subspace {
namespace {

// Each change sends the whole topology to every node.
constexpr int kMaxNodeCount = 1024;

Status check_ephemeral(NodeId node) {
  if (is_ephemeral(node)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "node id {} is below {}, the first of an ephemeral gateway", node, kFirstEphemeralNodeId));
}

// The listed gateways that no reporting data node has a link with.
std::set<NodeId> list_absent_gateways(const internal::ClusterStatus& status) {
  std::set<NodeId> gateways;
  for (const internal::NodeStatus& node : status.nodes()) {
    if (const NodeId id(node.record().id()); is_ephemeral(id)) gateways.insert(id);
  }
  for (const internal::NodeStatus& node : status.nodes()) {
    for (const uint32_t id : node.report().linked_ephemeral_node_ids()) gateways.erase(NodeId(id));
  }
  return gateways;
}

void erase_record(internal::Topology& topology, NodeId node) {
  auto& records = *topology.mutable_nodes();
  const auto record = std::ranges::find(records, node.value, &internal::NodeRecord::id);
  if (record != records.end()) records.erase(record);
}

}  // namespace

Status join_gateway(internal::Topology& topology, const internal::ClusterStatus& status,
                    const internal::NodeRecord& record) {
  const NodeId node(record.id());
  SUBSPACE_RETURN_IF_ERROR(check_ephemeral(node));
  SUBSPACE_RETURN_IF_ERROR(parse_address(record.client_address()).status());
  if (find_node_record(topology, node) != nullptr) return absl::OkStatus();
  if (std::ranges::count(topology.removed_node_ids(), record.id()) != 0) {
    return absl::FailedPreconditionError(
        fmt::format("an operator has removed node {}; restart it to join again", node));
  }
  // Only version 1 lets the founding nodes start their groups.
  if (topology.version() == 1 && status.leaderless_group_count() > 0)
    return absl::UnavailableError("a group of the new cluster has no leader yet");
  for (const NodeId absent : list_absent_gateways(status)) {
    if (find_node_record(topology, absent)->peer_address() == record.peer_address())
      erase_record(topology, absent);
  }
  if (topology.nodes_size() >= kMaxNodeCount) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster has {} nodes, and no gateway joins from {} on",
                    topology.nodes_size(), kMaxNodeCount));
  }
  internal::NodeRecord& added = *topology.add_nodes() = record;
  added.set_is_gateway_only(true);
  added.clear_is_draining();
  return absl::OkStatus();
}

Status remove_gateway(internal::Topology& topology, NodeId node) {
  SUBSPACE_RETURN_IF_ERROR(check_ephemeral(node));
  erase_record(topology, node);
  return absl::OkStatus();
}

void GatewayExpiry::remove_absent_gateways(internal::Topology& topology,
                                           const internal::ClusterStatus& status,
                                           MonotonicTime now) {
  const std::set<NodeId> absent_gateways = list_absent_gateways(status);
  std::erase_if(absence_starts_,
                [&](const auto& entry) { return !absent_gateways.contains(entry.first); });
  for (const NodeId node : absent_gateways) {
    if (now - absence_starts_.emplace(node, now).first->second < removal_delay_) continue;
    log_warning("removing gateway {}, which no data node has reached for {} s", node,
                removal_delay_ / 1s);
    erase_record(topology, node);
  }
}

}  // namespace subspace
