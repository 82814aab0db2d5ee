#include <algorithm>
#include <map>

#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

constexpr NodeId kLostNode{1};
constexpr int kShardCount = 24;

// The parameter is the number of data nodes, and the seed.
class InterimLeaders : public LoadedCluster {
 protected:
  void SetUp() override {
    SimulatedClusterOptions options{.data_node_count = GetParam(),
                                    .loop = {.slow_disk_latency = {200ms, 200ms}}};
    options.settings.set_shard_count(kShardCount);
    start_cluster(options);
    simulation_.run_for(15s);
  }

  // For each other replica of the shards that prefer kLostNode, how many of them it leads.
  std::map<uint32_t, int> count_interim_leaderships() {
    const Router& router = cluster_->find_node(NodeId(2))->get_context().router;
    const internal::Topology& topology = *cluster_->find_node(NodeId(2))->find_topology();
    std::map<uint32_t, int> counts;
    for (int index = 0; index < kShardCount; ++index) {
      const auto& nodes = topology.placements(index).nodes();
      if (nodes[0] != kLostNode.value) continue;
      const uint32_t leader = router.find_leader(ShardId(index)).value_or(NodeId()).value;
      EXPECT_THAT(leader, testing::AnyOf(nodes[1], nodes[2])) << "shard " << index;
      for (const uint32_t node : {nodes[1], nodes[2]}) counts[node] += int{node == leader};
    }
    return counts;
  }

  void expect_even_counts() {
    const std::map<uint32_t, int> counts = count_interim_leaderships();
    const auto [min_entry, max_entry] =
        std::ranges::minmax_element(counts, {}, [](const auto& entry) { return entry.second; });
    EXPECT_LE(max_entry->second - min_entry->second, 1) << testing::PrintToString(counts);
  }

  uint64_t count_elections() {
    uint64_t count = 0;
    for (const NodeId id : cluster_->list_nodes()) {
      if (Node* node = cluster_->find_node(id))
        count += node->find_data_services()->replicas->get_counters().elections_won;
    }
    return count;
  }

  void expect_stable_even_counts() {
    expect_even_counts();
    const uint64_t election_count = count_elections();
    simulation_.run_for(8s);
    EXPECT_EQ(count_elections(), election_count);
  }
};

TEST_P(InterimLeaders, ElectionsAfterAKillHaveDifferentWinners) {
  cluster_->kill_node(kLostNode);
  simulation_.run_for(300ms);
  expect_stable_even_counts();
  verify_launches();
}

TEST_P(InterimLeaders, CleanStopHasDifferentSuccessors) {
  bool has_stopped = false;
  cluster_->find_node(kLostNode)->prepare_shutdown([&] { has_stopped = true; });
  simulation_.run_for(300ms);
  expect_even_counts();
  ASSERT_TRUE(simulation_.run_until([&] { return has_stopped; }, 20s));
  cluster_->kill_node(kLostNode);
  expect_stable_even_counts();
}

TEST_P(InterimLeaders, WinnerOfAllElectionsTransfersHalf) {
  // Node 2 then has the shorter logs, and cannot win.
  cluster_->get_machine(NodeId(2)).pause_process();
  simulation_.get_network().partition({"node1"}, {"node2"});
  simulation_.run_for(250ms);
  cluster_->kill_node(kLostNode);
  cluster_->get_machine(NodeId(2)).resume_process();
  simulation_.run_for(4s);
  expect_stable_even_counts();
  verify_launches();
}

TEST_P(InterimLeaders, LeadershipsOfASlowDiskAreSpread) {
  cluster_->get_machine(kLostNode).set_disk_slow(true);
  simulation_.run_for(8s);
  expect_stable_even_counts();
}

TEST_P(InterimLeaders, SurvivorWithASlowDiskCausesNoEndlessTransfers) {
  cluster_->get_machine(NodeId(2)).set_disk_slow(true);
  simulation_.run_for(8s);
  cluster_->kill_node(kLostNode);
  simulation_.run_for(8s);
  const uint64_t election_count = count_elections();
  simulation_.run_for(6s);
  EXPECT_EQ(count_elections(), election_count);
}

INSTANTIATE_TEST_SUITE_P(DataNodeCounts, InterimLeaders, testing::Values(3, 4, 5, 6));

}  // namespace
}  // namespace subspace
