#include "simulation/fault_injector.h"

namespace subspace {

void FaultInjector::fail_sync(NodeId node) { get_machine(node).get_disk().fail_next_sync(); }

// A node's next two disk operations are nearly always a write to its log and the sync.
void FaultInjector::cut_all_power_during_writes(NodeId /*node*/) {
  context_.simulation.count_fault("all_nodes_lost_power_during_writes");
  for (const NodeId node : context_.list_active_nodes()) {
    SimulatedMachine& machine = get_machine(node);
    if (!machine.is_running()) continue;
    machine.get_disk().scramble_at_next_power_loss();
    machine.cut_power_after_disk_operations(1);
  }
}

void FaultInjector::fill_disk(NodeId node) {
  SimulatedDisk& disk = get_machine(node).get_disk();
  disk.set_full(true);
  schedule_repair([&disk] { disk.set_full(false); });
}

void FaultInjector::slow_disk(NodeId node) {
  SimulatedMachine& machine = get_machine(node);
  machine.set_disk_slow(true);
  schedule_repair([&machine] { machine.set_disk_slow(false); });
}

void FaultInjector::corrupt_disk(NodeId node) {
  node = supervisor_.choose_disk_loss_target(node);
  SimulatedDisk& disk = get_machine(node).get_disk();
  if (!(random_.generate_bool(0.5) ? disk.corrupt_random_file() : disk.corrupt_random_record()))
    return;
  supervisor_.record_corruption(node);
  // Most of a disk is read only at startup.
  if (random_.generate_bool(0.7)) kill_process(node);
}

void FaultInjector::wipe_disk(NodeId node) {
  node = supervisor_.choose_disk_loss_target(node);
  cut_power(node);
  get_machine(node).get_disk().wipe();
  supervisor_.record_disk_loss(node);
}

void FaultInjector::restore_old_disk(NodeId node) {
  node = supervisor_.choose_disk_loss_target(node);
  kill_process(node);
  SimulatedDisk& disk = get_machine(node).get_disk();
  DiskImage current_image = disk.save_image();
  disk.restore_image(old_images_[node]);
  if (!supervisor_.is_corrupt(node)) old_images_[node] = std::move(current_image);
  supervisor_.record_disk_loss(node);
}

}  // namespace subspace
