#pragma once

#include <deque>
#include <functional>

#include "cluster/peer_mesh.h"
#include "cluster/peer_router.h"
#include "replication/replica_host.h"
#include "support/simulated_machine.h"
#include "unit/replication/test_state_machine.h"

namespace subspace {

inline constexpr ShardId kShard{0};
inline constexpr NodeId kNode1{1};
inline constexpr NodeId kNode2{2};
inline constexpr NodeId kNode3{3};
inline constexpr NodeId kNode4{4};

// Small enough that a few seconds of load recycle segments and compact logs.
ReplicationOptions make_small_options();

// Four simulated machines with real peer links. Nodes 1 to 3 found every group, and the preferred
// leader of shard s is node s % 3 + 1.
class ReplicationTestCluster {
 public:
  explicit ReplicationTestCluster(uint64_t seed = 1, uint16_t shard_count = 3,
                                  const ReplicationOptions& options = make_small_options());

  // Kills the node's process, unless it has already crashed.
  void stop_node(NodeId node);
  // Reopens the groups on the disk, and adds those that the node should have as recovering.
  Status start_node(NodeId node);
  // Until the next call, each leader proposes a command and each replica reads every 10 ms.
  void set_load_enabled(bool is_enabled) { is_load_enabled_ = is_enabled; }
  // Starts to move the group, as the cluster's controller would.
  void set_placement(ShardId shard, std::vector<NodeId> nodes);

  void run_for(Duration duration) { simulation.run_for(duration); }
  bool run_until(const std::function<bool()>& condition, Duration timeout = 30s);
  // Waits until every group is at its placement, has a leader, and serves its whole history.
  bool wait_until_converged();
  // Waits until a leader other than `excluded_node` has applied a new command of `shard`.
  bool wait_for_commit(ShardId shard, NodeId excluded_node, Duration timeout);

  SimulatedMachine& get_machine(NodeId node) { return get_node(node).machine; }
  ReplicaHost& get_host(NodeId node) { return *get_node(node).process->host; }
  Router& get_router(NodeId node) { return get_node(node).process->router; }
  ClusterTime get_time(NodeId node) { return get_node(node).process->clock.get_time(); }
  Status get_fatal_error(NodeId node) { return get_node(node).process->fatal_error; }
  GroupStatus get_status(NodeId node) { return get_host(node).get_group_status(kShard).value(); }
  bool is_healthy(NodeId node);
  bool is_moving(ShardId shard) { return is_moving_[shard]; }
  // Null unless the node is running and has loaded the shard.
  TestStateMachine* find_state_machine(NodeId node, ShardId shard = kShard);

  Simulation simulation;
  std::map<ShardId, ShardHistory> histories;
  uint64_t passed_barrier_count = 0;

 private:
  struct Process {
    Process(SimulatedMachine& machine, NodeId node);

    ClusterClock clock;
    PeerMesh mesh;
    PeerRouter router;
    std::map<ShardId, TestStateMachine*> state_machines;
    Status fatal_error;
    std::unique_ptr<ReplicaHost> host;
    std::optional<Timer> timer;
  };
  struct Node {
    Node(Simulation& simulation, std::string name) : machine(simulation, std::move(name)) {}

    SimulatedMachine machine;
    std::unique_ptr<Process> process;
  };

  Node& get_node(NodeId node) { return nodes_.at(node.value - 1); }
  Status start_process(NodeId node);
  void generate_load(Process& process);
  void follow_placements(NodeId node);
  bool has_converged(ShardId shard);

  const ReplicationOptions options_;
  std::map<ShardId, std::vector<NodeId>> placements_;
  std::map<ShardId, bool> is_moving_;
  bool is_load_enabled_ = false;
  std::deque<Node> nodes_;
};

}  // namespace subspace
