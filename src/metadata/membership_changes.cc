#include "metadata/membership_changes.h"

#include <algorithm>
#include <set>

#include "cluster/placement.h"
#include "cluster/topology_format.h"
#include "metadata/cluster_status.h"
#include "metadata/gateway_membership.h"
#include "metadata/target_placement.h"
#include "model/protocol.h"
#include "net/address.h"

namespace subspace {
namespace {

constexpr int kMaxNodeCount = 16'384;
// The keys of this many changes of the settings are kept whatever their age.
constexpr int kMinRequestKeyCount = 64;
constexpr int kMaxRequestKeyCount = 4096;
constexpr int kMaxExpiredKeyCount = 1024;

template <typename... Arguments>
Status make_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::FailedPreconditionError(fmt::vformat(format, fmt::make_format_args(arguments...)));
}

Status check_is_member(const internal::Topology& topology, uint32_t node_id) {
  if (find_node_record(topology, NodeId(node_id)) != nullptr) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("the cluster has no node {}", node_id));
}

Status add_node(internal::Topology& topology, const internal::NodeRecord& record) {
  SUBSPACE_RETURN_IF_ERROR(parse_address(record.peer_address()).status());
  SUBSPACE_RETURN_IF_ERROR(parse_address(record.client_address()).status());
  if (std::ranges::count(topology.removed_node_ids(), record.id()) != 0) {
    return make_refusal("node id {} was removed and cannot be used again", record.id());
  }
  for (const internal::NodeRecord& member : topology.nodes()) {
    const bool has_same_id = member.id() == record.id();
    const bool has_same_address = member.peer_address() == record.peer_address();
    if (has_same_id && has_same_address) return absl::OkStatus();
    if (!has_same_id && !has_same_address) continue;
    return make_refusal("node {} at {} conflicts with the member {} at {}", record.id(),
                        record.peer_address(), member.id(), member.peer_address());
  }
  if (topology.nodes_size() >= kMaxNodeCount) {
    return make_refusal("a cluster has at most {} nodes", kMaxNodeCount);
  }
  internal::NodeRecord& added = *topology.add_nodes() = record;
  added.clear_is_draining();
  if (!added.is_gateway_only()) topology.add_planned_node_ids(added.id());
  return absl::OkStatus();
}

// New nodes join the plan together. One at a time, as their links came up, they would waste moves.
Status add_nodes(internal::Topology& topology, const internal::ClusterStatus& status,
                 const internal::AddNodes& request) {
  const int old_planned_count = topology.planned_node_ids_size();
  const size_t old_data_node_count = count_data_nodes(topology);
  for (const internal::NodeRecord& record : request.nodes()) {
    SUBSPACE_RETURN_IF_ERROR(add_node(topology, record));
  }
  if (topology.planned_node_ids_size() == old_planned_count) return absl::OkStatus();
  // The only data node restarts without asking a peer, so no later version may give it one.
  if (old_data_node_count == 1) {
    return make_refusal(
        "a cluster with one data node cannot get more, because a copy of that node's disk would "
        "then serve outdated data; create a backup, and restore it into a larger cluster");
  }
  // A group with an unreachable replica makes no move but its repair, so such a node leaves the
  // plan now. It rejoins when it is reachable.
  std::vector<uint32_t> planned_nodes(topology.planned_node_ids().begin(),
                                      topology.planned_node_ids().end());
  const size_t replica_count = get_replica_count(topology);
  for (const internal::NodeStatus& node : status.nodes()) {
    if (node.has_report() || planned_nodes.size() <= replica_count) continue;
    std::erase(planned_nodes, node.record().id());
  }
  set_target_placement(topology, planned_nodes);
  return absl::OkStatus();
}

Status check_remaining_nodes(const internal::Topology& topology,
                             const internal::ClusterStatus& status) {
  const std::set<uint32_t> reachable_nodes = get_reachable_nodes(status);
  internal::Topology remaining;
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (record.is_gateway_only() || record.is_draining()) continue;
    if (reachable_nodes.contains(record.id())) *remaining.add_nodes() = record;
  }
  if (std::cmp_less(remaining.nodes_size(), get_replica_count(topology))) {
    return make_refusal(
        "draining would endanger the quorum: {} reachable data nodes would remain, but each group "
        "has {} replicas; add a node first",
        remaining.nodes_size(), get_replica_count(topology));
  }
  SUBSPACE_ASSIGN_OR_RETURN(remaining, place_shards(remaining, topology.settings().shard_count()));
  const Status survival = check_survives_machine_loss(remaining);
  if (survival.ok() || !status.survives_machine_loss()) return absl::OkStatus();
  return make_refusal("after draining, the cluster would not survive the loss of a machine: {}",
                      std::string(survival.message()));
}

Status drain_nodes(internal::Topology& topology, const internal::ClusterStatus& status,
                   const internal::DrainNodes& request) {
  for (const uint32_t id : request.node_ids())
    SUBSPACE_RETURN_IF_ERROR(check_is_member(topology, id));
  bool loses_data_node = false;
  for (internal::NodeRecord& record : *topology.mutable_nodes()) {
    if (std::ranges::count(request.node_ids(), record.id()) == 0) continue;
    loses_data_node |= !request.cancel() && !record.is_draining() && !record.is_gateway_only();
    record.set_is_draining(!request.cancel());
  }
  return loses_data_node ? check_remaining_nodes(topology, status) : absl::OkStatus();
}

Status remove_node(internal::Topology& topology, const internal::ClusterStatus& status,
                   uint32_t id) {
  if (std::ranges::count(topology.removed_node_ids(), id) != 0) return absl::OkStatus();
  SUBSPACE_RETURN_IF_ERROR(check_is_member(topology, id));
  for (const internal::NodeStatus& node : status.nodes()) {
    if (node.record().id() != id || node.state() == kDrainedState) continue;
    return make_refusal("node {} is not drained, and holds {} replicas", id, node.replica_count());
  }
  auto& records = *topology.mutable_nodes();
  records.erase(std::ranges::find(records, id, &internal::NodeRecord::id));
  topology.add_removed_node_ids(id);
  return absl::OkStatus();
}

// Two nodes may have swapped addresses, so a conflict with another member is no reason to refuse.
Status set_addresses(internal::Topology& topology, const internal::SetAddresses& request) {
  SUBSPACE_RETURN_IF_ERROR(check_is_member(topology, request.node_id()));
  internal::NodeRecord& record =
      *std::ranges::find(*topology.mutable_nodes(), request.node_id(), &internal::NodeRecord::id);
  record.set_peer_address(request.peer_address());
  record.set_client_address(request.client_address());
  record.set_admin_url(request.admin_url());
  return absl::OkStatus();
}

void record_expired_key(internal::Topology& topology, internal::OperatorRequestKey key) {
  if (key.request_id() > kMaxSequentialRequestId) return;
  auto& keys = *topology.mutable_expired_settings_request_keys();
  const auto previous =
      std::ranges::find(keys, key.client_id(), &internal::OperatorRequestKey::client_id);
  if (previous != keys.end()) {
    key.set_request_id(std::max(key.request_id(), previous->request_id()));
    keys.erase(previous);
  }
  if (keys.size() >= kMaxExpiredKeyCount) keys.erase(keys.begin());
  *keys.Add() = std::move(key);
}

// A key stays for the new request_retention_ms, so a change that lowers it can always be made.
Status record_request_key(internal::Topology& topology, const internal::ReplaceSettings& request) {
  const int64_t now = request.request_key().cluster_time();
  const int64_t retention_ms = request.settings().request_retention_ms();
  auto& keys = *topology.mutable_settings_request_keys();
  for (internal::OperatorRequestKey& key : keys) {
    if (key.cluster_time() == 0) key.set_cluster_time(now);
  }
  while (keys.size() >= kMinRequestKeyCount && now - keys[0].cluster_time() > retention_ms) {
    record_expired_key(topology, keys[0]);
    keys.erase(keys.begin());
  }
  if (keys.size() >= kMaxRequestKeyCount) {
    return absl::ResourceExhaustedError(
        fmt::format("the settings have changed {} times within request_retention_ms {}, which is "
                    "the limit",
                    keys.size(), retention_ms));
  }
  *keys.Add() = request.request_key();
  return absl::OkStatus();
}

Status replace_settings(internal::Topology& topology, const internal::ReplaceSettings& request) {
  if (request.base_settings_version() != topology.settings_version()) {
    return absl::AbortedError("another request has changed the settings meanwhile");
  }
  if (topology.settings_version() == 0) *topology.mutable_founding_settings() = topology.settings();
  *topology.mutable_settings() = request.settings();
  topology.set_settings_version(topology.settings_version() + 1);
  return record_request_key(topology, request);
}

}  // namespace

bool is_membership_change(const internal::ControlRequest& request) {
  return request.has_add_nodes() || request.has_drain_nodes() || request.has_remove_nodes() ||
         request.has_set_addresses() || request.has_replace_settings() ||
         request.has_join_gateway() || request.has_leave_gateway();
}

StatusOr<internal::Topology> apply_membership_change(internal::Topology topology,
                                                     const internal::ClusterStatus& status,
                                                     const internal::ControlRequest& request) {
  if (request.has_replace_settings()) {
    SUBSPACE_RETURN_IF_ERROR(replace_settings(topology, request.replace_settings()));
  }
  if (request.has_join_gateway()) {
    SUBSPACE_RETURN_IF_ERROR(join_gateway(topology, status, request.join_gateway()));
  }
  if (request.has_leave_gateway()) {
    SUBSPACE_RETURN_IF_ERROR(remove_gateway(topology, NodeId(request.leave_gateway())));
  }
  if (request.has_set_addresses()) {
    SUBSPACE_RETURN_IF_ERROR(set_addresses(topology, request.set_addresses()));
  }
  SUBSPACE_RETURN_IF_ERROR(add_nodes(topology, status, request.add_nodes()));
  SUBSPACE_RETURN_IF_ERROR(drain_nodes(topology, status, request.drain_nodes()));
  for (const uint32_t id : request.remove_nodes().node_ids()) {
    SUBSPACE_RETURN_IF_ERROR(remove_node(topology, status, id));
  }
  return topology;
}

Status check_can_fence(const internal::Topology& topology, const NodeIdList& node_ids) {
  for (const uint32_t id : node_ids) SUBSPACE_RETURN_IF_ERROR(check_is_member(topology, id));
  for (int group = 0; group < topology.placements_size(); ++group) {
    std::vector<NodeId> survivors = list_holders(topology.placements(group));
    const size_t lost_count = std::erase_if(survivors, [&](NodeId node) {
      return is_fenced(topology, node.value) || std::ranges::count(node_ids, node.value) != 0;
    });
    // Half may suffice, because not all holders of a moving group vote.
    if (survivors.size() >= lost_count) continue;
    return make_refusal(
        "group {} would lose {} of its {} replicas for good; start one of them, or restore a "
        "backup",
        group, lost_count, lost_count + survivors.size());
  }
  return absl::OkStatus();
}

}  // namespace subspace
