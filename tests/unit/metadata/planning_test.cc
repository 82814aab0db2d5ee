#include <algorithm>
#include <random>

#include "cluster/placement.h"
#include "cluster/topology_format.h"
#include "metadata/cluster_status.h"
#include "metadata/membership_changes.h"
#include "metadata/move_planner.h"
#include "support/status_matchers.h"

namespace subspace {
namespace {

constexpr size_t kMaxIncomingMoves = 4;

internal::NodeRecord make_record(uint32_t id, uint32_t machine_count) {
  internal::NodeRecord record;
  record.set_id(id);
  record.set_machine(fmt::format("machine{}", (id - 1) % machine_count));
  record.set_client_address(fmt::format("node{}:7400", id));
  record.set_peer_address(fmt::format("node{}:7401", id));
  return record;
}

// A cluster in which every move whose nodes are reachable takes one round.
struct ClusterModel {
  ClusterModel(uint32_t node_count, uint32_t initial_machine_count)
      : machine_count(initial_machine_count) {
    std::vector<internal::NodeRecord> records;
    while (records.size() < node_count) records.push_back(make_record(++last_id, machine_count));
    topology = make_founding_topology(1, {}, records).value();
  }

  internal::ClusterStatus get_status() const {
    ControlResults reports;
    for (const internal::NodeRecord& record : topology.nodes()) {
      if (down_nodes.contains(record.id())) continue;
      reports[NodeId(record.id())].mutable_node_report()->set_topology_version(topology.version());
    }
    for (int group = 0; group < topology.placements_size(); ++group) {
      std::vector<NodeId> voters = list_voters(topology.placements(group));
      const size_t down_count =
          std::erase_if(voters, [&](NodeId node) { return !reports.contains(node); });
      for (const NodeId node : voters) {
        internal::ReplicaReport& replica = *reports[node].mutable_node_report()->add_replicas();
        replica.set_group(group);
        replica.set_is_serving(true);
        replica.set_is_leader(node == voters.front() && down_count < voters.size());
        replica.set_has_converged(down_count == 0);
      }
    }
    return summarize_cluster(topology, reports);
  }

  Status apply_request(const internal::ControlRequest& request) {
    SUBSPACE_ASSIGN_OR_RETURN(topology, apply_membership_change(topology, get_status(), request));
    return validate_topology(topology);
  }

  Status add_nodes(int count) {
    internal::ControlRequest request;
    for (int index = 0; index < count; ++index) {
      *request.mutable_add_nodes()->add_nodes() = make_record(++last_id, machine_count);
    }
    return apply_request(request);
  }

  Status drain_nodes(const std::vector<uint32_t>& ids) {
    internal::ControlRequest request;
    request.mutable_drain_nodes()->mutable_node_ids()->Assign(ids.begin(), ids.end());
    return apply_request(request);
  }

  Status remove_node(uint32_t id) {
    internal::ControlRequest request;
    request.mutable_remove_nodes()->add_node_ids(id);
    return apply_request(request);
  }

  // Returns the number of moves in progress afterwards.
  int run_round() {
    topology = plan_moves(topology, get_status(), lost_nodes, kMaxIncomingMoves);
    SUBSPACE_EXPECT_OK(validate_topology(topology));
    std::map<uint32_t, size_t> incoming_counts;
    int move_count = 0;
    for (const internal::Placement& placement : topology.placements()) {
      for (const uint32_t node : placement.arriving_nodes()) {
        EXPECT_LE(++incoming_counts[node], kMaxIncomingMoves);
        ++move_count;
      }
    }
    return move_count;
  }

  // Returns the number of moves.
  int run_until_balanced() {
    int total = 0;
    for (int round = 0; round < 1000; ++round) {
      const int move_count = run_round();
      if (move_count == 0) break;
      total += move_count;
    }
    EXPECT_TRUE(get_status().is_balanced());
    return total;
  }

  void expect_even_load() const {
    std::vector<uint32_t> replica_counts;
    std::vector<uint32_t> leader_counts;
    const internal::ClusterStatus status = get_status();
    for (const internal::NodeStatus& node : status.nodes()) {
      if (node.state() != "ready") continue;
      replica_counts.push_back(node.replica_count());
      leader_counts.push_back(node.leader_count());
    }
    EXPECT_LE(std::ranges::max(replica_counts) - std::ranges::min(replica_counts), 4);
    EXPECT_LE(std::ranges::max(leader_counts) - std::ranges::min(leader_counts), 3);
  }

  uint32_t machine_count;
  uint32_t last_id = 0;
  internal::Topology topology;
  std::set<uint32_t> down_nodes;
  std::set<uint32_t> lost_nodes;
};

TEST(MovePlanner, LeavesNewClusterAlone) {
  ClusterModel cluster(7, 7);
  const std::string expected = cluster.topology.SerializeAsString();
  cluster.run_round();
  EXPECT_EQ(cluster.topology.SerializeAsString(), expected);
}

TEST(MovePlanner, MovesThatAwaitALostNodeDoNotBlockItsRepair) {
  for (uint32_t lost_node = 2; lost_node <= 5; ++lost_node) {
    for (int round_count = 1; round_count <= 12; ++round_count) {
      ClusterModel cluster(5, 5);
      SUBSPACE_ASSERT_OK(cluster.drain_nodes({1}));
      for (int round = 0; round < 200 && !cluster.get_status().is_balanced(); ++round) {
        if (round == round_count) cluster.down_nodes = cluster.lost_nodes = {lost_node};
        cluster.topology = plan_moves(cluster.topology, cluster.get_status(), cluster.lost_nodes,
                                      /*max_incoming_moves=*/1);
      }
      EXPECT_TRUE(std::ranges::none_of(
          cluster.topology.placements(),
          [&](const auto& placement) {
            return is_moving(placement) || std::ranges::count(placement.nodes(), lost_node) != 0;
          }))
          << "node " << lost_node << " lost in round " << round_count;
    }
  }
}

TEST(MovePlanner, DoublingMovesExactlyHalfOfTheReplicas) {
  for (const int node_count : {3, 6, 12}) {
    ClusterModel cluster(node_count, 3);
    SUBSPACE_ASSERT_OK(cluster.add_nodes(node_count));
    EXPECT_FALSE(cluster.get_status().is_balanced());
    EXPECT_EQ(cluster.run_until_balanced(), 96 * 3 / 2);
    cluster.expect_even_load();
  }
}

TEST(MovePlanner, OneNodeMoreOrLessMovesAFewTimesItsShare) {
  const auto get_move_limit = [](int node_count) { return 4 * 96 * 3 / node_count; };
  ClusterModel cluster(3, 100);
  for (int node_count = 4; node_count <= 48; ++node_count) {
    SUBSPACE_ASSERT_OK(cluster.add_nodes(1));
    const int add_count = cluster.run_until_balanced();
    EXPECT_LE(add_count, get_move_limit(node_count)) << node_count << " nodes";
    cluster.expect_even_load();

    ClusterModel smaller = cluster;
    smaller.down_nodes = smaller.lost_nodes = {static_cast<uint32_t>(node_count / 2)};
    const int loss_count = smaller.run_until_balanced();
    EXPECT_LE(loss_count, get_move_limit(node_count)) << node_count << " nodes";
    smaller.expect_even_load();
  }
}

TEST(MovePlanner, GrowsTwoNodesToThreeReplicas) {
  ClusterModel cluster(2, 3);
  SUBSPACE_ASSERT_OK(cluster.add_nodes(1));
  cluster.run_until_balanced();
  SUBSPACE_EXPECT_OK(check_survives_machine_loss(cluster.topology));
}

TEST(MovePlanner, RebuildsOnlyOnceNodeIsLost) {
  ClusterModel cluster(6, 6);
  cluster.down_nodes = {2};
  EXPECT_EQ(cluster.run_round(), 0);
  cluster.lost_nodes = {2};
  cluster.run_until_balanced();
  EXPECT_EQ(cluster.get_status().under_replicated_group_count(), 0);

  // A new metadata leader has not yet missed the node for long.
  cluster.lost_nodes.clear();
  EXPECT_EQ(cluster.run_round(), 0);
  cluster.down_nodes.clear();
  cluster.run_until_balanced();
  cluster.expect_even_load();
}

TEST(MovePlanner, KeepsLostNodeUntilReplacementExists) {
  ClusterModel cluster(3, 4);
  cluster.down_nodes = cluster.lost_nodes = {3};
  EXPECT_EQ(cluster.run_round(), 0);
  EXPECT_EQ(get_replica_count(cluster.topology), 3);
  SUBSPACE_ASSERT_OK(cluster.add_nodes(1));
  EXPECT_EQ(cluster.run_until_balanced(), 97);
}

TEST(MovePlanner, SurvivesMachineLossAtEveryStepOfOverlappingChanges) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    ClusterModel cluster(3 + random() % 10, 3 + random() % 3);
    for (int round = 0; round < 60; ++round) {
      if (random() % 8 == 0) cluster.add_nodes(1).IgnoreError();
      const uint32_t node = 1 + random() % cluster.last_id;
      if (random() % 8 == 0) cluster.drain_nodes({node}).IgnoreError();
      cluster.run_round();
      SUBSPACE_ASSERT_OK(check_survives_machine_loss(cluster.topology)) << "seed " << seed;
    }
    cluster.run_until_balanced();
  }
}

TEST(MembershipChanges, DrainKeepsQuorumAndMachineCount) {
  EXPECT_THAT(ClusterModel(3, 3).drain_nodes({1}), FailsWith("2 reachable data nodes"));
  EXPECT_THAT(ClusterModel(6, 3).drain_nodes({1, 4}), FailsWith("loss of a machine"));
  ClusterModel cluster(4, 4);
  EXPECT_THAT(cluster.drain_nodes({9}), FailsWith("no node 9"));
  cluster.down_nodes = {2};
  EXPECT_THAT(cluster.drain_nodes({1}), FailsWith("quorum"));
  SUBSPACE_EXPECT_OK(cluster.drain_nodes({2}));
}

TEST(MembershipChanges, RemovesOnlyDrainedNodesAndNeverReusesTheirIds) {
  ClusterModel cluster(4, 4);
  SUBSPACE_ASSERT_OK(cluster.drain_nodes({4}));
  EXPECT_THAT(cluster.remove_node(4), FailsWith("not drained"));
  cluster.run_until_balanced();
  SUBSPACE_EXPECT_OK(cluster.remove_node(4));
  SUBSPACE_EXPECT_OK(cluster.remove_node(4));
  cluster.last_id = 3;
  EXPECT_THAT(cluster.add_nodes(1), FailsWith("cannot be used again"));
}

TEST(MembershipChanges, AddIsIdempotentButRefusesConflicts) {
  ClusterModel cluster(3, 3);
  internal::ControlRequest request;
  internal::NodeRecord& record = *request.mutable_add_nodes()->add_nodes() = make_record(2, 3);
  SUBSPACE_EXPECT_OK(cluster.apply_request(request));
  EXPECT_EQ(cluster.topology.nodes_size(), 3);
  record.set_peer_address("other:7401");
  EXPECT_THAT(cluster.apply_request(request), FailsWith("conflicts with the member 2"));
}

}  // namespace
}  // namespace subspace
