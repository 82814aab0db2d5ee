#include "unit/replication/test_cluster.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {
namespace {

constexpr std::array kNodes = {kNode1, kNode2, kNode3, kNode4};

std::string make_peer_address(NodeId node) { return fmt::format("node{}:7000", node); }

internal::Topology make_topology() {
  internal::Topology topology;
  topology.set_cluster_id(1);
  for (const NodeId node : kNodes) {
    internal::NodeRecord& record = *topology.add_nodes();
    record.set_id(node.value);
    record.set_peer_address(make_peer_address(node));
  }
  return topology;
}

}  // namespace

ReplicationOptions make_small_options() {
  return {.retained_log_bytes = 4096,
          .max_spilled_log_bytes = 0,
          .apply_slice_bytes = 4096,
          .checkpoint_interval = 500ms,
          .snapshot_chunk_bytes = 4096,
          .max_outgoing_snapshots = 2,
          .log = {.segment_bytes = 32 << 10, .prewrite_bytes = 4096, .max_spare_segments = 2}};
}

ReplicationTestCluster::Process::Process(SimulatedMachine& machine, NodeId node)
    : clock(machine.get_loop()),
      mesh(machine.get_loop(), machine.get_network(), clock,
           {.local_node = node,
            .boot_id = machine.get_loop().generate_random(),
            .listen_address = make_peer_address(node)}),
      router(machine.get_loop(), mesh) {}

ReplicationTestCluster::ReplicationTestCluster(uint64_t seed, uint16_t shard_count,
                                               const ReplicationOptions& options)
    : simulation(seed), options_(options) {
  set_log_level(LogLevel::kOff);
  for (const NodeId node : kNodes) {
    nodes_.emplace_back(simulation, fmt::format("node{}", node));
    SUBSPACE_CHECK(start_process(node).ok());
  }
  for (ShardId shard; shard.value < shard_count; ++shard.value) {
    std::vector voters = {kNode1, kNode2, kNode3};
    std::ranges::rotate(voters, voters.begin() + shard.value % 3);
    for (const NodeId node : voters) get_host(node).add_founding_group(shard, voters);
    placements_[shard] = voters;
  }
}

void ReplicationTestCluster::stop_node(NodeId node) {
  if (get_machine(node).is_running()) get_machine(node).kill_process();
  get_node(node).process.reset();
}

Status ReplicationTestCluster::start_node(NodeId node) {
  get_machine(node).start_process();
  SUBSPACE_RETURN_IF_ERROR(start_process(node));
  follow_placements(node);
  return absl::OkStatus();
}

Status ReplicationTestCluster::start_process(NodeId node) {
  SimulatedMachine& machine = get_machine(node);
  auto owned_process = std::make_unique<Process>(machine, node);
  Process& process = *owned_process;
  const auto load = [this, &process](ShardId shard, const KeyValueReader& store) {
    return TestStateMachine::load(shard, store, histories[shard], process.state_machines[shard]);
  };
  const auto on_fatal_error = [&process](const Status& error) { process.fatal_error = error; };
  SUBSPACE_ASSIGN_OR_RETURN(
      process.host,
      open_replica_host({machine.get_loop(), process.mesh, process.router, process.clock,
                         machine.get_file_system(), machine.get_store(), load, on_fatal_error},
                        options_));
  process.mesh.set_topology(make_topology());
  SUBSPACE_RETURN_IF_ERROR(process.mesh.start());
  process.timer.emplace(machine.get_loop(), [this, &process, node] {
    if (is_load_enabled_) generate_load(process);
    follow_placements(node);
  });
  process.timer->start_periodic(10ms);
  get_node(node).process = std::move(owned_process);
  return absl::OkStatus();
}

void ReplicationTestCluster::generate_load(Process& process) {
  for (const auto& [shard, state_machine] : process.state_machines) {
    if (!state_machine) continue;
    state_machine->propose_command();
    state_machine->check_read_barrier(
        [this](bool has_passed) { passed_barrier_count += has_passed; });
  }
}

void ReplicationTestCluster::set_placement(ShardId shard, std::vector<NodeId> nodes) {
  placements_[shard] = std::move(nodes);
  is_moving_[shard] = true;
}

void ReplicationTestCluster::follow_placements(NodeId node) {
  ReplicaHost& host = get_host(node);
  for (const auto& [shard, nodes] : placements_) {
    bool& is_moving = is_moving_[shard];
    if (host.reconfigure_group(shard, nodes, /*placement_version=*/0)) is_moving = false;
    if (std::ranges::count(nodes, node) == 0) {
      if (!is_moving) host.remove_group(shard);
    } else if (!host.has_group(shard)) {
      host.add_recovering_group(shard, nodes);
    }
  }
}

bool ReplicationTestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  return simulation.run_until(condition, timeout);
}

bool ReplicationTestCluster::has_converged(ShardId shard) {
  size_t leader_count = 0;
  for (const NodeId node : placements_[shard]) {
    const TestStateMachine* state_machine = find_state_machine(node, shard);
    if (!state_machine || !state_machine->get_replica().is_serving() ||
        state_machine->get_command_count() != histories[shard].commands.size()) {
      return false;
    }
    leader_count += state_machine->get_replica().is_leader();
  }
  return leader_count == 1 && !is_moving_[shard];
}

bool ReplicationTestCluster::wait_until_converged() {
  const bool was_load_enabled = std::exchange(is_load_enabled_, false);
  const bool is_converged = run_until([this] {
    return std::ranges::all_of(placements_,
                               [this](const auto& entry) { return has_converged(entry.first); });
  });
  is_load_enabled_ = was_load_enabled;
  return is_converged;
}

bool ReplicationTestCluster::wait_for_commit(ShardId shard, NodeId excluded_node,
                                             Duration timeout) {
  std::map<NodeId, size_t> initial_counts;
  const auto has_committed = [&](NodeId node) {
    const TestStateMachine* leader = find_state_machine(node, shard);
    if (node == excluded_node || !leader || !leader->get_replica().is_leader()) return false;
    initial_counts.try_emplace(node, leader->get_command_count());
    return leader->get_command_count() > initial_counts[node];
  };
  return run_until([&] { return std::ranges::any_of(kNodes, has_committed); }, timeout);
}

bool ReplicationTestCluster::is_healthy(NodeId node) {
  return get_node(node).process && get_machine(node).is_running() && get_fatal_error(node).ok();
}

TestStateMachine* ReplicationTestCluster::find_state_machine(NodeId node, ShardId shard) {
  const auto& process = get_node(node).process;
  return process && get_machine(node).is_running() ? process->state_machines[shard] : nullptr;
}

}  // namespace subspace
