#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/faulty_client.h"
#include "simulation/node_supervisor.h"
#include "simulation/random_choice.h"

namespace subspace {

// Injects the seed's subset of faults at random times, and ends each one after a random duration.
class FaultInjector {
 public:
  FaultInjector(RunContext& context, NodeSupervisor& supervisor);

  void start_faults();
  // Sometimes injects a fault within the next few message delays, so that it interrupts the
  // protocol that a request has just started.
  void target_request();
  // Ends every fault, for good.
  void heal_all();
  // A gateway-only node rarely writes, so its crash could otherwise fall into the liveness checks.
  void cancel_pending_crashes();

 private:
  struct Fault {
    std::string_view name;
    void (FaultInjector::*inject)(NodeId);
  };

  void schedule_next_fault();
  void inject_fault();
  // `repair` runs after a random duration, or in heal_all().
  void schedule_repair(Task repair) {
    schedule_repair(context_.config.max_fault_duration, std::move(repair));
  }
  void schedule_repair(Duration max_duration, Task repair) {
    schedule_repair({1ms, max_duration}, std::move(repair));
  }
  void schedule_repair(DurationRange durations, Task repair);
  void schedule_network_repair();
  SimulatedMachine& get_machine(NodeId node) { return context_.cluster.get_machine(node); }
  const std::string& get_host_name(NodeId node) { return get_machine(node).get_host_name(); }

  // process_faults.cc
  void kill_process(NodeId node);
  void cut_power(NodeId node);
  void crash_in_disk_operation(NodeId node);
  void crash_all_nodes(NodeId node);
  void cut_all_power_during_writes(NodeId node);
  void shut_down_gracefully(NodeId node);
  void pause_process(NodeId node);
  void pause_clients(NodeId node);
  void step_clock(NodeId node);
  void overload_nodes(NodeId node);
  void throttle_cpus(NodeId node);
  void slow_machine(NodeId node);
  void starve_class(NodeId node);

  // disk_faults.cc
  void fail_sync(NodeId node);
  void fill_disk(NodeId node);
  void slow_disk(NodeId node);
  void corrupt_disk(NodeId node);
  void wipe_disk(NodeId node);
  void restore_old_disk(NodeId node);

  // network_faults.cc
  void isolate_node(NodeId node);
  void split_network(NodeId node);
  void split_network_one_way(NodeId node);
  void cut_random_links(NodeId node);
  void reset_connections(NodeId node);
  void make_connections_half_open(NodeId node);
  void break_client_connections(NodeId node);
  void delay_client_streams(NodeId node);
  void connect_faulty_client(NodeId node);

  void disturb_peer_frames(NodeId node);
  void disturb_datagrams(NodeId node);
  void flood_links(NodeId node);
  void change_peer_addresses(NodeId node);

  // fault_sequences.cc
  void schedule_step(Duration delay, Task step);
  void lose_replies_then_restart(NodeId node);
  void roll_back_majority(NodeId node);
  void stop_shard(NodeId node);

  RunContext& context_;
  NodeSupervisor& supervisor_;
  SeededRandom& random_;
  NetworkFabric& network_;
  SwarmChoice<Fault> faults_;
  bool is_active_ = false;
  // Of the fault phase, at the earliest.
  Duration end_time_{};
  Duration next_targeted_fault_time_{};
  std::map<uint64_t, Task> pending_repairs_;
  uint64_t last_repair_id_ = 0;
  std::map<NodeId, DiskImage> old_images_;
  std::deque<FaultyClient> faulty_clients_;
};

}  // namespace subspace
