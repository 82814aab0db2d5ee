#include "unit/shard_link/fake_cluster.h"

namespace subspace {

bool FakeReplica::propose(std::string_view command) {
  if (!believes_leader || is_log_full) return false;
  proposals.emplace_back(command);
  return true;
}

void FakeReplica::pass_read_barrier(Callback<void(bool)> on_done) {
  barriers.push_back(std::move(on_done));
}

void FakeReplica::step(std::vector<FakeLogEntry>& log, ClusterTime now) {
  const bool is_entry_due =
      !proposals.empty() || log.empty() || now - log.back().time >= idle_interval;
  if (believes_leader && !is_isolated && is_entry_due)
    log.push_back({now, std::exchange(proposals, {})});
  while (!is_isolated && applied_count < log.size()) {
    const FakeLogEntry& entry = log[applied_count++];
    const std::vector<std::string_view> commands(entry.commands.begin(), entry.commands.end());
    SUBSPACE_CHECK(state_machine->apply(LogIndex(applied_count), entry.time, commands).ok());
  }
  for (auto& on_done : std::exchange(barriers, {})) on_done(!is_isolated);
}

FakeCluster::Node::Node(FakeCluster& cluster, NodeId id, const ShardServerOptions& options)
    : machine(cluster.simulation, fmt::format("node{}", id)),
      network(cluster.peer_hub, machine.get_loop(), id),
      router(cluster.router_hub, machine.get_loop(), id),
      history(machine.get_loop(), machine.get_store(), machine.get_file_system(),
              SolarSystem::get_built_in(), make_history_options(cluster.settings)),
      client(machine.get_loop(), network, router, cluster.settings),
      server({machine.get_loop(), network, router, machine.get_store(), history, client,
              cluster.settings},
             options) {
  history.add_reader(machine.get_loop()).set_observer(&observer);
  for (uint16_t shard = 0; shard < kShardCount; ++shard) {
    FakeReplica& replica = replicas[shard];
    replica.state_machine =
        server.make_loader(cluster.settings, /*epoch=*/1)(ShardId(shard), machine.get_store())
            .value();
    replica.state_machine->start(replica, LogIndex(), ClusterTime());
  }
}

FakeCluster::FakeCluster(uint64_t seed, const ShardServerOptions& options) : simulation(seed) {
  settings.set_shard_count(kShardCount);
  for (uint32_t node = 1; node <= 3; ++node) nodes_.emplace_back(*this, NodeId(node), options);
  for (uint16_t shard = 0; shard < kShardCount; ++shard) set_role(1, ShardId(shard), true);
  step_replicas();
}

void FakeCluster::set_role(uint32_t node, ShardId shard, bool is_leader) {
  FakeReplica& replica = get_node(node).replicas[shard.value];
  replica.believes_leader = is_leader;
  replica.proposals.clear();
  replica.state_machine->on_role_change();
  router_hub.announce_replica(NodeId(node), shard, Term(++term_.value), is_leader, true);
}

void FakeCluster::move_leader(ShardId shard, uint32_t node) {
  for (uint32_t other = 1; other <= nodes_.size(); ++other) {
    if (other != node) set_role(other, shard, false);
  }
  set_role(node, shard, true);
}

void FakeCluster::step_replicas() {
  const ClusterTime now(std::chrono::floor<Milliseconds>(simulation.get_time()).count());
  for (Node& node : nodes_) {
    for (size_t shard = 0; shard < kShardCount; ++shard)
      node.replicas[shard].step(logs_[shard], now);
  }
  simulation.schedule(2ms, [this] { step_replicas(); });
}

}  // namespace subspace
