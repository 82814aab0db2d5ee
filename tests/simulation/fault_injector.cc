#include "simulation/fault_injector.h"

namespace subspace {

FaultInjector::FaultInjector(RunContext& context, NodeSupervisor& supervisor)
    : context_(context),
      supervisor_(supervisor),
      random_(context.get_random()),
      network_(context.simulation.get_network()) {
  if (context.config.options.starves_classes) {
    faults_.add_fixed(12, {"starve_class", &FaultInjector::starve_class});
    faults_.add_varied(random_, 1, {"kill_process", &FaultInjector::kill_process});
    faults_.add_varied(random_, 1, {"pause_process", &FaultInjector::pause_process});
    return;
  }
#define SUBSPACE_ADD_FAULT(weight, name) \
  faults_.add_varied(random_, weight, {#name, &FaultInjector::name})
  SUBSPACE_ADD_FAULT(3, kill_process);
  SUBSPACE_ADD_FAULT(3, cut_power);
  SUBSPACE_ADD_FAULT(4, crash_in_disk_operation);
  SUBSPACE_ADD_FAULT(1, crash_all_nodes);
  SUBSPACE_ADD_FAULT(1, cut_all_power_during_writes);
  SUBSPACE_ADD_FAULT(2, shut_down_gracefully);
  SUBSPACE_ADD_FAULT(3, pause_process);
  SUBSPACE_ADD_FAULT(1, pause_clients);
  SUBSPACE_ADD_FAULT(1, step_clock);
  SUBSPACE_ADD_FAULT(1, overload_nodes);
  SUBSPACE_ADD_FAULT(3, throttle_cpus);
  SUBSPACE_ADD_FAULT(1, fail_sync);
  SUBSPACE_ADD_FAULT(1, fill_disk);
  SUBSPACE_ADD_FAULT(2, slow_disk);
  SUBSPACE_ADD_FAULT(2, corrupt_disk);
  SUBSPACE_ADD_FAULT(2, wipe_disk);
  SUBSPACE_ADD_FAULT(3, restore_old_disk);
  SUBSPACE_ADD_FAULT(2, isolate_node);
  SUBSPACE_ADD_FAULT(2, split_network);
  SUBSPACE_ADD_FAULT(1, split_network_one_way);
  SUBSPACE_ADD_FAULT(2, cut_random_links);
  SUBSPACE_ADD_FAULT(3, reset_connections);
  SUBSPACE_ADD_FAULT(1, make_connections_half_open);
  SUBSPACE_ADD_FAULT(4, break_client_connections);
  SUBSPACE_ADD_FAULT(2, delay_client_streams);
  SUBSPACE_ADD_FAULT(1, connect_faulty_client);
  SUBSPACE_ADD_FAULT(3, disturb_peer_frames);
  SUBSPACE_ADD_FAULT(4, disturb_datagrams);
  SUBSPACE_ADD_FAULT(1, flood_links);
  SUBSPACE_ADD_FAULT(2, change_peer_addresses);
  SUBSPACE_ADD_FAULT(1, lose_replies_then_restart);
  SUBSPACE_ADD_FAULT(3, slow_machine);
  SUBSPACE_ADD_FAULT(2, roll_back_majority);
  SUBSPACE_ADD_FAULT(3, stop_shard);
#undef SUBSPACE_ADD_FAULT
}

void FaultInjector::start_faults() {
  if (!context_.config.options.has_faults || faults_.is_empty()) return;
  is_active_ = true;
  end_time_ = context_.simulation.get_time() + context_.config.fault_phase_duration;
  supervisor_.set_max_downtime(context_.config.max_fault_duration);
  for (const NodeId node : context_.list_active_nodes()) {
    old_images_[node] = get_machine(node).get_disk().save_image();
  }
  schedule_next_fault();
}

void FaultInjector::target_request() {
  const Duration now = context_.simulation.get_time();
  if (!is_active_ || now < next_targeted_fault_time_) return;
  const RunConfig& config = context_.config;
  next_targeted_fault_time_ =
      now + random_.generate_duration({0ms, 4 * config.mean_fault_interval});
  const Duration hop_delay =
      config.network.latency.max + config.cluster.loop.background_latency.max;
  context_.simulation.schedule(random_.generate_duration({0ms, 8 * hop_delay}),
                               [this] { inject_fault(); });
}

void FaultInjector::heal_all() {
  context_.write_trace("heal all faults");
  is_active_ = false;
  for (auto& [id, repair] : std::exchange(pending_repairs_, {})) repair();
  supervisor_.set_max_downtime(0ms);
}

void FaultInjector::schedule_next_fault() {
  // Half of the faults come from target_request().
  const Duration delay = random_.generate_duration({0ms, 4 * context_.config.mean_fault_interval});
  context_.simulation.schedule(delay, [this] {
    inject_fault();
    if (is_active_) schedule_next_fault();
  });
}

void FaultInjector::inject_fault() {
  if (!is_active_) return;
  std::vector<NodeId> nodes = context_.list_active_nodes();
  if (random_.generate_bool(0.5)) {
    std::erase_if(nodes,
                  [&](NodeId id) { return context_.cluster.get_record(id).is_gateway_only(); });
  }
  const NodeId node = random_.choose_element(nodes);
  const Fault& fault = faults_.choose_alternative(random_);
  context_.write_trace("fault {} on node {}", fault.name, node);
  (this->*fault.inject)(node);
}

void FaultInjector::schedule_repair(DurationRange durations, Task repair) {
  const uint64_t id = ++last_repair_id_;
  pending_repairs_[id] = std::move(repair);
  const Duration duration = random_.generate_duration(durations);
  context_.write_trace("fault lasts {} ms", duration / 1ms);
  context_.simulation.schedule(duration, [this, id] {
    if (auto entry = pending_repairs_.extract(id)) entry.mapped()();
  });
}

}  // namespace subspace
