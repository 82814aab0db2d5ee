// Faults of several steps, in orders that independent faults rarely produce.

#include "node/data_services.h"
#include "simulation/fault_injector.h"

namespace subspace {

void FaultInjector::schedule_step(Duration delay, Task step) {
  context_.simulation.schedule(delay, [this, step = std::move(step)]() mutable {
    if (is_active_) step();
  });
}

// Clients then retry requests whose outcomes exist only in checkpoints.
void FaultInjector::lose_replies_then_restart(NodeId node) {
  context_.simulation.count_fault("replies_lost_before_restart");
  const std::string& host_name = random_.choose_element(context_.client_machines).get_host_name();
  network_.partition_one_way(context_.list_host_names(), {host_name});
  schedule_step(400ms, [this] {
    for (const NodeId id : context_.list_active_nodes()) {
      Node* running_node = context_.find_responsive_node(id);
      if (running_node == nullptr || running_node->find_data_services() == nullptr) continue;
      running_node->find_data_services()->replicas->checkpoint_groups([] {});
    }
  });
  schedule_step(600ms, [this, node] { crash_all_nodes(node); });
  context_.simulation.schedule(650ms, [this] { network_.heal(1.0); });
}

// One node misses writes, a second loses them with its disk, and the others are isolated. The first
// two are then a majority that lacks acknowledged writes, and must not elect a leader.
void FaultInjector::roll_back_majority(NodeId node) {
  const NodeId restored_node = supervisor_.choose_disk_loss_target(node);
  std::vector<NodeId> other_nodes = context_.list_active_nodes();
  std::erase_if(other_nodes, [&](NodeId id) {
    return id == restored_node || context_.cluster.get_record(id).is_gateway_only();
  });
  if (supervisor_.is_corrupt(restored_node) || other_nodes.empty()) return;
  const NodeId lagging_node = random_.choose_element(other_nodes);
  std::erase(other_nodes, lagging_node);

  network_.isolate_host(get_host_name(lagging_node));
  context_.simulation.schedule(1500ms, [this] { network_.heal(1.0); });
  schedule_step(1500ms, [=, this, image = get_machine(restored_node).get_disk().save_image()] {
    if (supervisor_.choose_disk_loss_target(restored_node) != restored_node) return;
    context_.simulation.count_fault("majority_rolled_back");
    kill_process(restored_node);
    get_machine(restored_node).get_disk().restore_image(image);
    supervisor_.record_disk_loss(restored_node);
    for (const NodeId id : other_nodes) network_.isolate_host(get_host_name(id));
    schedule_repair(8s, [this] { network_.heal(1.0); });
  });
}

// Enough replicas of one shard pause that it has no quorum. With more than three data nodes, other
// shards keep theirs, and gateways exclude this one.
void FaultInjector::stop_shard(NodeId /*node*/) {
  const internal::Topology& topology = supervisor_.get_newest_topology();
  const NodeIdList& holders =
      topology.placements(static_cast<int>(random_.generate_below(topology.placements_size())))
          .nodes();
  context_.simulation.count_fault("shard_stopped");
  const Duration duration = random_.generate_duration({4s, 12s});
  for (int index = 0; index < (holders.size() + 1) / 2; ++index) {
    SimulatedMachine& machine = get_machine(NodeId(holders[index]));
    if (!machine.is_running() || machine.get_loop().is_paused()) continue;
    machine.pause_process();
    schedule_repair({duration, duration}, [&loop = machine.get_loop()] { loop.resume(); });
  }
}

}  // namespace subspace
