#include "simulation/node_supervisor.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

NodeSupervisor::NodeSupervisor(RunContext& context) : context_(context) { poll_nodes(); }

void NodeSupervisor::set_max_downtime(Duration max_downtime) {
  max_downtime_ = max_downtime;
  restart_times_.clear();
}

NodeId NodeSupervisor::choose_disk_loss_target(NodeId preferred_node) const {
  return unrecovered_node_.value_or(preferred_node);
}

void NodeSupervisor::record_disk_loss(NodeId node) {
  if (is_corrupt_ && context_.cluster.find_node(node) == nullptr) {
    replaced_corrupt_nodes_.insert(node);
  }
  unrecovered_node_ = node;
  is_corrupt_ = false;
  ++disk_loss_count_;
}

void NodeSupervisor::record_corruption(NodeId node) {
  record_disk_loss(node);
  is_corrupt_ = true;
}

void NodeSupervisor::retire_node(NodeId node) {
  context_.retired_nodes.insert(node);
  context_.cluster.cut_power(node);
}

void NodeSupervisor::poll_nodes() {
  const Duration now = context_.simulation.get_time();
  for (const NodeId node : context_.list_active_nodes()) {
    if (const Node* running_node = context_.cluster.find_node(node)) {
      const internal::Topology* topology = running_node->find_topology();
      if (topology != nullptr && topology->version() > newest_topology_.version()) {
        newest_topology_ = *topology;
      }
      continue;
    }
    if (!restart_times_.contains(node)) {
      const Duration max_delay = context_.get_random().generate_bool(0.4) ? 0ms : max_downtime_;
      restart_times_[node] = now + context_.get_random().generate_duration({0ms, max_delay});
    }
    if (restart_times_[node] <= now) restart_node(node);
  }
  check_recovery();
  context_.update_dns_records();
  context_.simulation.schedule(kPollInterval, [this] { poll_nodes(); });
}

void NodeSupervisor::restart_node(NodeId node) {
  restart_times_.erase(node);
  const Status exit_status = context_.cluster.get_fatal_error(node);
  const Status status = context_.cluster.restart_node(node);
  context_.write_trace("restart node {} after {}: {}", node, exit_status.ToString(),
                       status.ToString());
  // A fault may have replaced the corrupt disk since the process exited.
  const bool is_exit_outdated = replaced_corrupt_nodes_.erase(node) > 0;
  if (!absl::IsDataLoss(status) && (is_exit_outdated || !absl::IsDataLoss(exit_status))) return;
  if (!is_corrupt(node)) {
    retire_node(node);
    return context_.add_failure(fmt::format("node {} reports data loss on an intact disk: {}, {}",
                                            node, exit_status.ToString(), status.ToString()));
  }
  context_.simulation.count_fault("corrupt_disk_replaced");
  context_.cluster.kill_node(node);
  context_.cluster.get_machine(node).get_disk().wipe();
  record_disk_loss(node);
}

// A node has recovered once all its replicas serve and what they have applied is durable.
void NodeSupervisor::check_recovery() {
  if (!unrecovered_node_ || is_corrupt_) return;
  Node* node = context_.find_responsive_node(*unrecovered_node_);
  if (node == nullptr || !node->check_readiness().ok()) return;
  if (node->find_data_services() == nullptr) return unrecovered_node_.reset();
  ReplicaHost& replicas = *node->find_data_services()->replicas;
  const auto is_serving = [&](ShardId group) {
    return replicas.get_group_status(group)->is_serving;
  };
  if (node->find_topology()->version() < newest_topology_.version() ||
      !std::ranges::all_of(replicas.list_groups(), is_serving)) {
    return;
  }
  replicas.checkpoint_groups([this, count = disk_loss_count_] {
    if (count == disk_loss_count_) unrecovered_node_.reset();
  });
}

}  // namespace subspace
