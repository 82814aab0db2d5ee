#include "simulation/cluster_operator.h"

#include "cluster/placement.h"

namespace subspace {
namespace {

constexpr size_t kMaxAddedNodeCount = 3;
constexpr DurationRange kStepInterval{50ms, 600ms};

}  // namespace

void ClusterOperator::start_changes() {
  if (!context_.config.changes_membership) return;
  is_active_ = true;
  run_step();
}

void ClusterOperator::stop_changes() {
  is_active_ = false;
  if (lost_node_) supervisor_.retire_node(*lost_node_);
}

Status ClusterOperator::check_balance() {
  SUBSPACE_RETURN_IF_ERROR(context_.cluster.check_readiness());
  SUBSPACE_ASSIGN_OR_RETURN(internal::ClusterStatus status, context_.cluster.get_status());
  for (const internal::NodeRecord& record : supervisor_.get_newest_topology().nodes()) {
    const NodeId node(record.id());
    if (!context_.retired_nodes.contains(node) &&
        record.peer_address() != context_.cluster.get_record(node).peer_address()) {
      return absl::UnavailableError(fmt::format("node {} is listed at its old address", node));
    }
  }
  const auto is_member = [&](NodeId node) {
    return find_node_record(supervisor_.get_newest_topology(), node) != nullptr;
  };
  if (status.is_balanced() && status.under_replicated_group_count() == 0 &&
      std::ranges::all_of(context_.list_active_nodes(), is_member)) {
    return absl::OkStatus();
  }
  status.clear_nodes();
  return absl::UnavailableError("the cluster is not balanced: " + status.ShortDebugString());
}

void ClusterOperator::run_step() {
  context_.simulation.schedule(random_.generate_duration(kStepInterval), [this] { run_step(); });
  const internal::Topology topology = supervisor_.get_newest_topology();
  complete_changes(topology);
  if (is_active_ && random_.generate_bool(0.25)) begin_change(topology);
  if (is_active_ && lost_node_ && random_.generate_bool(0.2)) restart_fenced_node();
}

void ClusterOperator::begin_change(const internal::Topology& topology) {
  const internal::NodeRecord& record = random_.choose_element(topology.nodes());
  if (random_.generate_bool(0.3) && added_node_count_ < kMaxAddedNodeCount) {
    ++added_node_count_;
    context_.cluster.create_node({}, /*is_gateway_only=*/random_.generate_bool(0.15));
  } else if (random_.generate_bool(0.08) && context_.config.options.has_faults) {
    lose_machine(NodeId(record.id()));
  } else {
    internal::ControlRequest request;
    request.mutable_drain_nodes()->add_node_ids(record.id());
    request.mutable_drain_nodes()->set_cancel(record.is_draining());
    send_request(request);
  }
}

void ClusterOperator::complete_changes(const internal::Topology& topology) {
  for (const NodeId node : context_.cluster.list_nodes()) {
    const internal::NodeRecord* record = find_node_record(topology, node);
    internal::ControlRequest request;
    if (std::ranges::count(topology.removed_node_ids(), node.value) != 0) {
      // A removed node keeps running for a while, as it would until somebody stops it.
      if (!context_.retired_nodes.contains(node) && (!is_active_ || random_.generate_bool(0.1)))
        supervisor_.retire_node(node);
    } else if (record == nullptr) {
      *request.mutable_add_nodes()->add_nodes() = context_.cluster.get_record(node);
    } else if (is_active_ && record->is_draining() && random_.generate_bool(0.5)) {
      request.mutable_remove_nodes()->add_node_ids(node.value);
    } else if (node == lost_node_) {
      // This loses nothing, because all other disks are intact.
      request.mutable_recover_cluster()->add_lost_node_ids(node.value);
    }
    if (request.kind_case() != internal::ControlRequest::KIND_NOT_SET) send_request(request);
  }
}

void ClusterOperator::lose_machine(NodeId node) {
  if (lost_node_ || supervisor_.choose_disk_loss_target(node) != node) return;
  context_.write_trace("fault lose_machine on node {}", node);
  context_.simulation.count_fault("machine_lost");
  lost_node_ = node;
  supervisor_.retire_node(node);
  supervisor_.record_disk_loss(node);
  context_.cluster.create_node();
}

void ClusterOperator::restart_fenced_node() {
  if (!is_fenced(supervisor_.get_newest_topology(), lost_node_->value)) return;
  if (context_.cluster.find_node(*lost_node_) != nullptr) return;
  const Status status = context_.cluster.restart_node(*lost_node_);
  context_.write_trace("restart fenced node {}: {}", *lost_node_, status.ToString());
}

void ClusterOperator::send_request(const internal::ControlRequest& request) {
  const std::vector<NodeId> nodes = context_.list_active_nodes();
  const NodeId id = random_.choose_element(nodes);
  Node* node = context_.find_responsive_node(id);
  if (node == nullptr) return;
  node->get_control().execute_request(
      request, [this, request](const StatusOr<internal::ControlResult>& result) {
        context_.write_trace("operator: {}: {}", request.ShortDebugString(),
                             result.ok() ? result->ShortDebugString() : result.status().ToString());
        if (!result.ok() ||
            (request.has_recover_cluster() && result->recovered_replica_count() == 0))
          return;
        const auto* field =
            internal::ControlRequest::descriptor()->FindFieldByNumber(request.kind_case());
        ++context_.result.counts["operation." + field->name()];
      });
}

}  // namespace subspace
