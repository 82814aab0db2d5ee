#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "shard_link/shard_client.h"
#include "shard_link/shard_server.h"
#include "support/fake_peer_network.h"
#include "support/fake_router.h"
#include "support/simulated_machine.h"

namespace subspace {

struct FakeLogEntry {
  ClusterTime time;
  std::vector<std::string> commands;
};

// A replica whose role and faults the test sets. Its log is shared memory instead of Raft.
struct FakeReplica : Replica {
  bool is_leader() const override { return believes_leader; }
  bool is_serving() const override { return true; }
  bool propose(std::string_view command) override;
  void set_idle_interval(Duration interval) override { idle_interval = interval; }
  void pass_read_barrier(Callback<void(bool)> on_done) override;
  void request_rebuild(const Status&) override {}

  // Commits the proposals if it leads, applies new entries, and ends read barriers.
  void step(std::vector<FakeLogEntry>& log, ClusterTime now);

  std::unique_ptr<StateMachine> state_machine;
  bool believes_leader = false;
  // Cut off from the other replicas, but not from gateways.
  bool is_isolated = false;
  bool is_log_full = false;
  Duration idle_interval = 1h;
  std::vector<std::string> proposals;
  std::vector<Callback<void(bool)>> barriers;
  size_t applied_count = 0;
};

struct CountingObserver : ShardObserver {
  void on_shard_opened(ShardId, ReadableShard&) override { ++open_shard_count; }
  void on_shard_closed(ShardId) override { --open_shard_count; }
  void on_version_appended(ShardId, const VersionPtr&, const VersionFields*,
                           const OrbitBand*) override {
    ++version_count;
  }
  void on_entry_applied(ShardId) override {}

  int open_shard_count = 0;
  uint64_t version_count = 0;
};

// Nodes 1 to 3, each with a ShardClient and a replica of both shards. Node 1 leads both at first.
class FakeCluster {
 public:
  static constexpr uint32_t kShardCount = 2;

  struct Node {
    Node(FakeCluster& cluster, NodeId id, const ShardServerOptions& options);

    SimulatedMachine machine;
    FakePeerNetwork network;
    FakeRouter router;
    History history;
    CountingObserver observer;
    ShardClient client;
    ShardServer server;
    std::array<FakeReplica, kShardCount> replicas;
  };

  explicit FakeCluster(uint64_t seed = 1, const ShardServerOptions& options = {});

  Node& get_node(uint32_t node) { return nodes_[node - 1]; }
  // Changes and announces the role of one replica, and of no other. It drops its proposals.
  void set_role(uint32_t node, ShardId shard, bool is_leader);
  void move_leader(ShardId shard, uint32_t node);

  v1::Settings settings;
  Simulation simulation;
  FakePeerHub peer_hub{simulation};
  FakeRouterHub router_hub;

 private:
  void step_replicas();

  std::array<std::vector<FakeLogEntry>, kShardCount> logs_;
  Term term_;
  std::deque<Node> nodes_;
};

}  // namespace subspace
