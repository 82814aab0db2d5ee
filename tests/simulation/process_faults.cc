#include "simulation/fault_injector.h"

namespace subspace {

void FaultInjector::kill_process(NodeId node) { context_.cluster.kill_node(node); }

void FaultInjector::cut_power(NodeId node) { context_.cluster.cut_power(node); }

void FaultInjector::cancel_pending_crashes() {
  for (const NodeId node : context_.list_active_nodes())
    get_machine(node).get_disk().set_crash_trigger(0, nullptr);
}

void FaultInjector::crash_in_disk_operation(NodeId node) {
  SimulatedMachine& machine = get_machine(node);
  if (!machine.is_running()) return;
  const uint64_t operation_count = random_.generate_below(choose_value(random_, {4, 100}));
  if (random_.generate_bool(0.3))
    return machine.kill_process_after_disk_operations(operation_count);
  machine.cut_power_after_disk_operations(operation_count);
}

void FaultInjector::crash_all_nodes(NodeId /*node*/) {
  context_.simulation.count_fault("all_nodes_crashed");
  const bool is_power_loss = random_.generate_bool(0.7);
  for (const NodeId node : context_.list_active_nodes()) {
    is_power_loss ? cut_power(node) : kill_process(node);
  }
}

void FaultInjector::shut_down_gracefully(NodeId node) {
  Node* running_node = context_.find_responsive_node(node);
  if (running_node == nullptr) return;
  running_node->prepare_shutdown([this, node] {
    context_.simulation.count_fault("graceful_shutdown");
    if (get_machine(node).is_running()) get_machine(node).kill_process();
  });
}

void FaultInjector::pause_process(NodeId node) {
  SimulatedMachine& machine = get_machine(node);
  if (!machine.is_running() || machine.get_loop().is_paused()) return;
  machine.pause_process();
  schedule_repair([&loop = machine.get_loop()] { loop.resume(); });
}

// Often for longer than login_timeout_ms and warp_timeout_ms.
void FaultInjector::pause_clients(NodeId /*node*/) {
  SimulatedEventLoop& loop = random_.choose_element(context_.client_machines).get_loop();
  if (loop.is_paused()) return;
  context_.simulation.count_fault("clients_paused");
  loop.pause();
  schedule_repair(14s, [&loop] { loop.resume(); });
}

void FaultInjector::overload_nodes(NodeId /*node*/) {
  context_.simulation.count_fault("nodes_overloaded");
  context_.cluster.set_overloaded(true);
  schedule_repair([this] { context_.cluster.set_overloaded(false); });
}

// From a cost that only makes tasks yield to one that saturates an idle node.
void FaultInjector::throttle_cpus(NodeId node) {
  context_.simulation.count_fault("cpus_throttled");
  const Duration cost =
      random_.generate_duration({1us, choose_value<Duration>(random_, {30us, 150us, 600us, 3ms})});
  context_.write_trace("fault charges {} us per operation", cost / 1us);
  for (const NodeId id :
       random_.generate_bool(0.5) ? context_.list_active_nodes() : std::vector{node}) {
    const bool includes_all_loops = random_.generate_bool(0.5);
    const std::vector<SimulatedEventLoop*> loops = get_machine(id).get_loop().list_loops();
    for (SimulatedEventLoop* loop :
         includes_all_loops ? loops : std::vector{random_.choose_element(loops)}) {
      loop->set_operation_cost(cost);
      schedule_repair([loop] { loop->set_operation_cost({}); });
    }
  }
}

// Mostly for long enough that load leaves the node.
void FaultInjector::slow_machine(NodeId node) {
  constexpr Duration kMaxDuration = 15s;
  context_.simulation.count_fault("machine_slow");
  SimulatedMachine& machine = get_machine(node);
  switch (random_.generate_below(3)) {
    case 0:
      machine.set_disk_slow(true);
      return schedule_repair(kMaxDuration, [&machine] { machine.set_disk_slow(false); });
    case 1: {
      const auto delay = choose_value<Duration>(random_, {20ms, 50ms, 100ms});
      network_.set_frame_faults(get_host_name(node), {.extra_latency = {delay, delay}});
      return schedule_repair(kMaxDuration,
                             [this, node] { network_.set_frame_faults(get_host_name(node), {}); });
    }
    default:
      machine.get_loop().set_cpu_quota(choose_value(random_, {0.1, 0.25, 0.5}));
      return schedule_repair(kMaxDuration, [&loop = machine.get_loop()] { loop.set_cpu_quota(1); });
  }
}

// Unlike a throttled CPU, it delays neither writes nor the players' times, and moves no feed.
void FaultInjector::starve_class(NodeId node) {
  using enum SchedulingClass;
  context_.simulation.count_fault("class_starved");
  const SchedulingClass scheduling_class =
      choose_value(random_, {kFeed, kFeed, kFeed, kLanding, kNearUpdate, kFarUpdate});
  const Duration delay = choose_value<Duration>(random_, {50ms, 400ms, 2s, 9s, 9s});
  // A repair could not advance the timers that are already delayed.
  const Duration end_time =
      std::min(context_.simulation.get_time() + random_.generate_duration({1s, 25s}), end_time_);
  context_.write_trace("fault delays class {} by {} ms until {} ms",
                       get_class_name(scheduling_class), delay / 1ms, end_time / 1ms);
  for (SimulatedEventLoop* loop : get_machine(node).get_loop().list_loops())
    loop->set_class_delay(scheduling_class, delay, end_time);
}

void FaultInjector::step_clock(NodeId node) {
  const Duration step =
      random_.generate_duration({1ms, choose_value<Duration>(random_, {500ms, 15s})});
  context_.write_trace("fault steps the clock by {} ms", step / 1ms);
  context_.total_clock_step += step;
  get_machine(node).get_loop().step_clock(step);
}

}  // namespace subspace
