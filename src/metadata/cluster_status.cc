#include "metadata/cluster_status.h"

#include <algorithm>

#include "cluster/placement.h"
#include "cluster/topology_format.h"

namespace subspace {
namespace {

void add_groups(const internal::Topology& topology, const ControlResults& reports,
                internal::ClusterStatus& status) {
  for (const internal::Placement& placement : topology.placements()) {
    internal::GroupHealth& group = *status.add_groups();
    group.set_group(status.groups_size() - 1);
    *group.mutable_placement() = placement;
  }
  std::vector<uint64_t> leader_terms(topology.placements_size());
  for (const auto& [node, result] : reports) {
    const internal::NodeReport& report = result.node_report();
    for (const internal::ReplicaReport& replica : report.replicas()) {
      if (replica.group() >= leader_terms.size()) continue;
      internal::GroupHealth& group = *status.mutable_groups(static_cast<int>(replica.group()));
      if (replica.is_serving()) group.add_serving_nodes(node.value);
      for (const uint32_t awaited : replica.awaited_nodes()) {
        if (reports.contains(NodeId(awaited))) continue;
        if (std::ranges::count(group.awaited_nodes(), awaited) == 0) {
          group.add_awaited_nodes(awaited);
        }
      }
      if (!replica.is_leader() || replica.term() < leader_terms[replica.group()]) continue;
      leader_terms[replica.group()] = replica.term();
      group.set_leader(node.value);
      *group.mutable_load() = replica.load();
      group.set_max_lag_entries(replica.max_lag_entries());
      group.set_has_converged(replica.has_converged() &&
                              report.topology_version() == topology.version());
    }
  }
}

const char* get_node_state(const internal::Topology& topology, const internal::NodeStatus& node) {
  const uint32_t id = node.record().id();
  const bool is_planned = std::ranges::count(topology.planned_node_ids(), id) != 0;
  if (node.record().is_draining()) {
    return node.replica_count() == 0 && !is_planned ? kDrainedState : "draining";
  }
  if (is_fenced(topology, id)) return kFencedState;
  if (!node.has_report()) return "unreachable";
  return node.report().readiness_error().empty() ? "ready" : "unready";
}

void add_nodes(const internal::Topology& topology, const ControlResults& reports,
               internal::ClusterStatus& status) {
  std::map<uint32_t, uint32_t> replica_counts;
  std::map<uint32_t, uint32_t> leader_counts;
  for (const internal::GroupHealth& group : status.groups()) {
    for (const NodeId node : list_holders(group.placement())) ++replica_counts[node.value];
    ++leader_counts[group.leader()];
  }
  for (const internal::NodeRecord& record : topology.nodes()) {
    internal::NodeStatus& node = *status.add_nodes();
    *node.mutable_record() = record;
    node.set_replica_count(replica_counts[record.id()]);
    node.set_leader_count(leader_counts[record.id()]);
    if (const auto report = reports.find(NodeId(record.id())); report != reports.end()) {
      *node.mutable_report() = report->second.node_report();
      node.mutable_report()->clear_replicas();
    }
    node.set_state(get_node_state(topology, node));
  }
}

bool is_under_replicated(const internal::GroupHealth& group) {
  return group.serving_nodes_size() < group.placement().nodes_size();
}

bool is_plan_current(const internal::Topology& topology, const internal::ClusterStatus& status) {
  return std::ranges::all_of(status.nodes(), [&](const internal::NodeStatus& node) {
    const internal::NodeRecord& record = node.record();
    const bool is_planned = std::ranges::count(topology.planned_node_ids(), record.id()) != 0;
    if (record.is_gateway_only() || record.is_draining()) return !is_planned;
    return is_planned || !node.has_report();
  });
}

}  // namespace

internal::ClusterStatus summarize_cluster(const internal::Topology& topology,
                                          const ControlResults& reports) {
  internal::ClusterStatus status;
  status.set_cluster_id(topology.cluster_id());
  status.set_epoch(topology.epoch());
  status.set_topology_version(topology.version());
  status.set_survives_machine_loss(check_survives_machine_loss(topology).ok());
  add_groups(topology, reports, status);
  add_nodes(topology, reports, status);
  status.set_leaderless_group_count(
      std::ranges::count(status.groups(), 0U, &internal::GroupHealth::leader));
  status.set_under_replicated_group_count(
      std::ranges::count_if(status.groups(), is_under_replicated));
  status.set_moving_group_count(
      std::ranges::count_if(topology.placements(), [](const internal::Placement& placement) {
        return is_moving(placement) || !placement.target_nodes().empty();
      }));
  status.set_is_balanced(status.moving_group_count() == 0 && is_plan_current(topology, status));
  return status;
}

std::set<uint32_t> get_reachable_nodes(const internal::ClusterStatus& status) {
  std::set<uint32_t> nodes;
  for (const internal::NodeStatus& node : status.nodes()) {
    if (node.has_report()) nodes.insert(node.record().id());
  }
  return nodes;
}

uint32_t count_reachable_data_nodes(const internal::ClusterStatus& status) {
  return std::ranges::count_if(status.nodes(), [](const internal::NodeStatus& node) {
    return node.has_report() && !node.record().is_gateway_only();
  });
}

std::vector<NodeId> list_data_nodes(const internal::Topology& topology) {
  std::vector<NodeId> nodes;
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (!record.is_gateway_only()) nodes.emplace_back(record.id());
  }
  return nodes;
}

internal::ControlRequest make_report_request() {
  internal::ControlRequest request;
  request.mutable_get_node_report();
  return request;
}

}  // namespace subspace
