#include "metadata/load_planner.h"

#include <algorithm>
#include <numeric>
#include <random>

#include <gtest/gtest.h>

#include "cluster/placement.h"
#include "common/log.h"

namespace subspace {
namespace {

constexpr int kShardCount = 96;
// A shard with 625 players.
constexpr ShardCost kUsualCost = {.leader = 0.11, .each_replica = 0.006};

struct LoadModel {
  explicit LoadModel(uint32_t node_count) {
    set_log_level(LogLevel::kOff);
    for (uint32_t id = 1; id <= node_count; ++id) {
      internal::NodeRecord& record = *topology.add_nodes();
      record.set_id(id);
      record.set_machine(std::to_string(id));
    }
    topology = place_shards(topology, kShardCount).value();
  }

  // Completes each move at once. Returns their number.
  int run_until_stable() {
    int move_count = 0;
    for (; move_count < 1000 && plan_load_move(topology, costs, ControlOptions().min_busiest_cores);
         ++move_count) {
      for (internal::Placement& placement : *topology.mutable_placements()) {
        if (placement.target_nodes().empty()) continue;
        copied_shard_count +=
            !std::ranges::is_permutation(placement.nodes(), placement.target_nodes());
        placement.mutable_nodes()->Swap(placement.mutable_target_nodes());
        placement.clear_target_nodes();
      }
    }
    return move_count;
  }

  double get_busiest_to_mean_ratio() const {
    std::vector<double> loads(topology.nodes_size());
    for (int shard = 0; shard < kShardCount; ++shard) {
      const auto& nodes = topology.placements(shard).nodes();
      loads[nodes[0] - 1] += costs[shard].leader;
      for (const uint32_t node : nodes) loads[node - 1] += costs[shard].each_replica;
    }
    return std::ranges::max(loads) * topology.nodes_size() /
           std::reduce(loads.begin(), loads.end());
  }

  internal::Topology topology;
  std::vector<ShardCost> costs = std::vector(kShardCount, kUsualCost);
  int copied_shard_count = 0;
};

TEST(LoadPlanner, MovesNothingUnderEvenLoadWithSamplingNoise) {
  std::mt19937_64 random(1);
  std::poisson_distribution player_counts(625);
  for (uint32_t node_count = 1; node_count <= kShardCount / 2; ++node_count) {
    LoadModel model(node_count);
    for (ShardCost& cost : model.costs) cost.leader *= player_counts(random) / 625.0;
    EXPECT_EQ(model.run_until_stable(), 0) << node_count << " nodes";
  }
}

TEST(LoadPlanner, IgnoresUnevenLoadOfAnIdleCluster) {
  LoadModel model(6);
  model.costs.assign(kShardCount, {.leader = 1e-4});
  model.costs[0].leader = 0.05;
  EXPECT_EQ(model.run_until_stable(), 0);
}

TEST(LoadPlanner, TransfersLeadershipsAwayFromHotShardWithoutCopies) {
  LoadModel model(6);
  model.costs[0].leader *= 10;
  EXPECT_GT(model.get_busiest_to_mean_ratio(), 1.35);
  EXPECT_LE(model.run_until_stable(), 3);
  EXPECT_LT(model.get_busiest_to_mean_ratio(), 1.25);
  EXPECT_EQ(model.copied_shard_count, 0);
}

TEST(LoadPlanner, MovesReplicasOutOfHotCell) {
  LoadModel model(12);
  for (int shard = 0; shard < kShardCount; ++shard) {
    if (std::ranges::count(model.topology.placements(shard).nodes(), 1) != 0) {
      model.costs[shard].each_replica = 0.1;
    }
  }
  EXPECT_GT(model.get_busiest_to_mean_ratio(), 2);
  EXPECT_LE(model.run_until_stable(), 15);
  EXPECT_LT(model.get_busiest_to_mean_ratio(), 1.25);
  EXPECT_GT(model.copied_shard_count, 0);
}

TEST(LoadPlanner, ConvergesUnderSkewedLoadAndThenIgnoresNoise) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    LoadModel model(3 + random() % 22);
    for (ShardCost& cost : model.costs)
      cost.leader *= std::lognormal_distribution(0.0, 1.0)(random);
    const double initial_ratio = model.get_busiest_to_mean_ratio();
    const int initial_move_count = model.run_until_stable();
    EXPECT_LE(initial_move_count, kShardCount / 2) << "seed " << seed;
    EXPECT_LE(model.get_busiest_to_mean_ratio(), initial_ratio) << "seed " << seed;
    EXPECT_TRUE(check_survives_machine_loss(model.topology).ok());

    const std::vector<ShardCost> mean_costs = model.costs;
    const auto count_moves_under_noise = [&] {
      int move_count = 0;
      for (int round = 0; round < 100; ++round) {
        model.costs = mean_costs;
        for (ShardCost& cost : model.costs) {
          cost.leader *= std::uniform_real_distribution(0.95, 1.05)(random);
        }
        move_count += model.run_until_stable();
      }
      return move_count;
    };
    // A placement that ended just below a threshold improves a little further.
    EXPECT_LE(count_moves_under_noise(), 10) << "seed " << seed;
    EXPECT_LE(count_moves_under_noise(), 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace subspace
