#include "node/control_service.h"

#include <algorithm>
#include <set>

#include "cluster/placement.h"
#include "common/log.h"
#include "metadata/cluster_status.h"
#include "metadata/membership_changes.h"
#include "node/node.h"
#include "node/release_version.h"
#include "tiering/cold_tier.h"

namespace subspace {
namespace {

constexpr Duration kForwardingTimeout = 8s;

internal::ReplicaReport make_replica_report(const GroupStatus& group, bool has_converged) {
  internal::ReplicaReport report;
  report.set_group(group.shard.value);
  report.set_role(std::string(get_role_name(group.role)));
  report.set_is_leader(group.role == ReplicaRole::kLeader);
  report.set_is_serving(group.is_serving && !group.is_damaged);
  report.set_term(group.term.value);
  report.set_has_converged(has_converged);
  for (const NodeId node : group.voters) report.add_voters(node.value);
  for (const NodeId node : group.awaited_nodes) report.add_awaited_nodes(node.value);
  for (const FollowerStatus& follower : group.followers) {
    report.set_max_lag_entries(std::max(report.max_lag_entries(), follower.lag_entries));
  }
  return report;
}

Status check_unreachable(const PeerNetwork& peers, const internal::RecoverCluster& request) {
  for (const uint32_t id : request.lost_node_ids()) {
    if (!peers.is_link_up(NodeId(id))) continue;
    return absl::FailedPreconditionError(fmt::format("node {} is reachable", id));
  }
  return absl::OkStatus();
}

// The other nodes that hold a group together with a lost one, and are not fenced.
std::vector<NodeId> list_witnesses(const internal::Topology& topology,
                                   const internal::RecoverCluster& request) {
  std::set<NodeId> nodes;
  for (const internal::Placement& placement : topology.placements()) {
    std::vector<NodeId> holders = list_holders(placement);
    const size_t lost_count = std::erase_if(holders, [&](NodeId node) {
      return std::ranges::count(request.lost_node_ids(), node.value) != 0;
    });
    if (lost_count > 0) nodes.insert(holders.begin(), holders.end());
  }
  std::erase_if(nodes, [&](NodeId node) { return is_fenced(topology, node.value); });
  return {nodes.begin(), nodes.end()};
}

internal::ObjectStoreReport make_object_store_report(const TieringStatistics& statistics) {
  const ObjectStoreCounters& requests = statistics.requests;
  internal::ObjectStoreReport report;
  report.set_can_upload(statistics.can_upload);
  report.set_request_count(requests.put_count + requests.read_count + requests.delete_count +
                           requests.list_count);
  report.set_failure_count(requests.failure_count);
  report.set_put_bytes(requests.put_bytes);
  report.set_get_bytes(requests.read_bytes);
  report.set_cache_bytes(statistics.cache_bytes);
  return report;
}

void read_object_range(ClusterBucket& bucket, const internal::ReadObjectRange& request,
                       ControlCallback on_done) {
  bucket.read_range({request.name(), request.offset(), request.size()},
                    [on_done = std::move(on_done)](StatusOr<std::string> bytes) mutable {
                      if (!bytes.ok()) return on_done(bytes.status());
                      internal::ControlResult result;
                      result.set_object_range(*std::move(bytes));
                      on_done(std::move(result));
                    });
}

void add_gateway_report(const GatewayReport& loop, internal::NodeReport& report) {
  report.set_player_count(report.player_count() + loop.gateway.player_count);
  report.set_degraded_view_count(report.degraded_view_count() + loop.views.degraded_viewer_count);
  for (int index = 0; index < std::ssize(loop.waits); ++index) {
    const auto& [name, histogram] = loop.waits[index];
    if (index == report.waits_size()) {
      internal::WaitCounts& wait = *report.add_waits();
      wait.set_name(name);
      for (const Duration bound : WaitHistogram::kBounds) wait.add_bounds_ms(bound / 1ms);
      wait.mutable_counts()->Resize(std::ssize(histogram.bucket_counts), 0);
    }
    auto& counts = *report.mutable_waits(index)->mutable_counts();
    std::ranges::transform(counts, histogram.bucket_counts, counts.begin(), std::plus());
  }
}

}  // namespace

ControlService::ControlService(Node& node)
    : node_(node),
      start_time_(node.get_context().loop.get_time()),
      channel_(node.get_context().loop, node.get_context().mesh,
               [this](const internal::ControlRequest& request, ControlCallback on_done) {
                 execute_locally(request, std::move(on_done));
               }) {}

void ControlService::execute_request(const internal::ControlRequest& request,
                                     ControlCallback on_done) {
  if (const Status status = node_.check_membership(); !status.ok()) return on_done(status);
  NodeContext& context = node_.get_context();
  std::optional<NodeId> executor = context.id;
  if (is_membership_change(request)) {
    executor = context.router.find_leader(get_metadata_group_id(*node_.find_topology()));
  } else if (request.has_get_cluster_status() && node_.find_data_services() == nullptr) {
    // Gateway-only nodes have no links to each other.
    const std::vector<NodeId> peers = context.mesh.get_connected_peers();
    if (!peers.empty()) executor = peers[context.loop.generate_random() % peers.size()];
  }
  if (!executor) return on_done(absl::UnavailableError("the metadata group has no leader"));
  channel_.call_node(*executor, request, kForwardingTimeout, std::move(on_done));
}

void ControlService::execute_locally(const internal::ControlRequest& request,
                                     ControlCallback on_done) {
  // A node with an empty disk may await a lost one. `status` shows that, and `recover` ends it.
  const bool is_exempt = (request.has_get_node_report() || request.has_confirm_lost_nodes()) &&
                         node_.get_context().lifecycle.get_phase() == NodePhase::kJoining;
  if (const Status status = node_.check_membership(); !status.ok() && !is_exempt) {
    return on_done(status);
  }
  DataServices* data = node_.find_data_services();
  if (request.has_get_node_report()) {
    internal::ControlResult result;
    *result.mutable_node_report() = make_report();
    on_done(std::move(result));
  } else if (request.has_get_cluster_status()) {
    collect_status(std::move(on_done));
  } else if (request.has_recover_cluster()) {
    recover_cluster(request.recover_cluster(), std::move(on_done));
  } else if (request.has_confirm_lost_nodes()) {
    const Status status = check_unreachable(node_.get_context().mesh, request.confirm_lost_nodes());
    status.ok() ? on_done(internal::ControlResult()) : on_done(status);
  } else if (request.has_fence_nodes()) {
    node_.get_context().topologies.fence_nodes(
        request.fence_nodes().lost_node_ids(),
        [on_done = std::move(on_done)]() mutable { on_done(internal::ControlResult()); });
  } else if (data != nullptr && request.has_recover_replicas()) {
    internal::ControlResult result;
    result.set_recovered_replica_count(
        data->reconciler->recover_replicas(request.recover_replicas().lost_node_ids()));
    on_done(std::move(result));
  } else if (data != nullptr && request.has_find_object()) {
    data->history.get_cold_tier().get_bucket().find_object(
        request.find_object(), [on_done = std::move(on_done)](const Status& status) mutable {
          status.ok() ? on_done(internal::ControlResult()) : on_done(status);
        });
  } else if (data != nullptr && request.read_object_range().size() > 0) {
    read_object_range(data->history.get_cold_tier().get_bucket(), request.read_object_range(),
                      std::move(on_done));
  } else if (data != nullptr && is_membership_change(request)) {
    data->controller.submit_change(request, std::move(on_done));
  } else {
    on_done(absl::InvalidArgumentError("the node does not serve this kind of ControlRequest"));
  }
}

internal::NodeReport ControlService::make_report() const {
  internal::NodeReport report;
  report.set_node(node_.get_context().id.value);
  report.set_version(get_release_version());
  report.set_uptime_ms((node_.get_context().loop.get_time() - start_time_) / 1ms);
  report.set_readiness_error(std::string(node_.check_readiness().message()));
  if (node_.find_gateway_services() != nullptr)
    report.set_topology_version(node_.find_topology()->version());
  for (const GatewayReport& loop : node_.get_gateways().collect_reports())
    add_gateway_report(loop, report);
  if (const DataServices* data = node_.find_data_services()) {
    for (const NodeId peer : node_.get_context().mesh.get_connected_peers()) {
      if (is_ephemeral(peer)) report.add_linked_ephemeral_node_ids(peer.value);
    }
    report.set_slow_reason(data->latency_monitor->get_slow_reason());
    *report.mutable_disk_bytes() = data->storage_monitor.get_disk_bytes();
    *report.mutable_growth_bytes_per_hour() = data->storage_monitor.get_growth_per_hour();
    report.set_growth_period_ms(data->storage_monitor.get_growth_period() / 1ms);
    if (const ColdTier& tier = data->history.get_cold_tier(); tier.has_object_store()) {
      *report.mutable_object_store() = make_object_store_report(tier.get_statistics());
    }
    for (const ShardId group : data->replicas->list_groups()) {
      internal::ReplicaReport& replica = *report.add_replicas() = make_replica_report(
          *data->replicas->get_group_status(group), data->reconciler->has_converged(group));
      if (const std::optional<ShardLoad> load = data->shard_server.find_load(group)) {
        replica.mutable_load()->set_player_count(load->player_count);
        replica.mutable_load()->set_commands_per_second(load->commands_per_second);
      }
    }
  }
  return report;
}

void ControlService::collect_status(ControlCallback on_done) {
  std::vector<NodeId> nodes;
  for (const auto& record : node_.find_topology()->nodes()) nodes.emplace_back(record.id());
  auto summarize = [this, on_done = std::move(on_done)](const ControlResults& reports) mutable {
    internal::ControlResult result;
    internal::ClusterStatus& status = *result.mutable_cluster_status();
    status = summarize_cluster(*node_.find_topology(), reports);
    status.set_cluster_time(node_.get_context().clock.get_time().value);
    on_done(std::move(result));
  };
  channel_.call_nodes(nodes, make_report_request(), std::move(summarize));
}

void ControlService::recover_cluster(const internal::RecoverCluster& request,
                                     ControlCallback on_done) {
  const internal::Topology& topology = *node_.find_topology();
  Status status = check_unreachable(node_.get_context().mesh, request);
  status.Update(check_can_fence(topology, request.lost_node_ids()));
  if (!status.ok()) return on_done(status);
  // This node may be the one that is cut off, while the named ones serve with the others.
  internal::ControlRequest broadcast;
  *broadcast.mutable_confirm_lost_nodes() = request;
  const std::vector<NodeId> witnesses = list_witnesses(topology, request);
  auto check_answers = [this, request, witnesses,
                        on_done = std::move(on_done)](const ControlResults& results) mutable {
    for (const NodeId node : witnesses) {
      if (results.contains(node)) continue;
      return on_done(absl::FailedPreconditionError(fmt::format(
          "node {} shares a group with the named nodes, and has not confirmed their loss: either "
          "it reaches one of them, or node {} does not reach it",
          node, node_.get_context().id)));
    }
    fence_nodes(request, std::move(on_done));
  };
  channel_.call_nodes(witnesses, broadcast, std::move(check_answers));
}

void ControlService::fence_nodes(const internal::RecoverCluster& request, ControlCallback on_done) {
  log_warning("operator: recover_cluster {{ {} }}", request.ShortDebugString());
  internal::ControlRequest broadcast;
  *broadcast.mutable_fence_nodes() = request;
  channel_.call_nodes(
      list_data_nodes(*node_.find_topology()), broadcast,
      [this, request, on_done = std::move(on_done)](const ControlResults& results) mutable {
        request_replica_recovery(request, results, std::move(on_done));
      });
}

// A lost node may hold entries and votes that contradict what the others decide without it, so only
// nodes that have stored the fence go on.
void ControlService::request_replica_recovery(const internal::RecoverCluster& request,
                                              const ControlResults& fence_results,
                                              ControlCallback on_done) {
  std::vector<NodeId> nodes;
  for (const auto& [node, result] : fence_results) nodes.push_back(node);
  internal::ControlRequest broadcast;
  *broadcast.mutable_recover_replicas() = request;
  auto add_counts = [on_done = std::move(on_done)](const ControlResults& results) mutable {
    uint32_t replica_count = 0;
    for (const auto& [node, result] : results) replica_count += result.recovered_replica_count();
    internal::ControlResult total;
    total.set_recovered_replica_count(replica_count);
    on_done(total);
  };
  channel_.call_nodes(nodes, broadcast, std::move(add_counts));
}

}  // namespace subspace
