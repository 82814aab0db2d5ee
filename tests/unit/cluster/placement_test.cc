#include "cluster/placement.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace subspace {
namespace {

constexpr int kShardCount = kMaxDataNodes;

internal::Topology make_machines(const std::vector<int>& node_counts) {
  internal::Topology topology;
  for (size_t machine = 0; machine < node_counts.size(); ++machine) {
    for (int index = 0; index < node_counts[machine]; ++index) {
      internal::NodeRecord& record = *topology.add_nodes();
      record.set_id(topology.nodes_size());
      record.set_machine("machine" + std::to_string(machine));
    }
  }
  return topology;
}

// For each data node, the number of shards that have it among their first `rank_count` replicas.
std::vector<int> count_replicas(const internal::Topology& topology, int rank_count) {
  std::vector<int> counts;
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (record.is_gateway_only()) continue;
    int& count = counts.emplace_back();
    for (int shard = 0; shard < kShardCount; ++shard) {
      const auto first = topology.placements(shard).nodes().begin();
      count += static_cast<int>(std::count(first, first + rank_count, record.id()));
    }
  }
  return counts;
}

int get_spread(const std::vector<int>& counts) {
  return std::ranges::max(counts) - std::ranges::min(counts);
}

using Copysets = std::set<std::set<uint32_t>>;

Copysets list_copysets(const internal::Topology& topology) {
  Copysets copysets;
  for (const internal::Placement& placement : topology.placements()) {
    copysets.emplace(placement.nodes().begin(), placement.nodes().end());
  }
  return copysets;
}

// Searches for `node_count` nodes that include a member of every copyset.
bool has_cover(const Copysets& copysets, size_t node_count) {
  constexpr size_t kMaxCopysetsPerNode = 3;
  if (copysets.empty()) return true;
  if (copysets.size() > kMaxCopysetsPerNode * node_count) return false;
  return std::ranges::any_of(*copysets.begin(), [&](uint32_t node) {
    Copysets uncovered = copysets;
    std::erase_if(uncovered, [&](const auto& copyset) { return copyset.contains(node); });
    return has_cover(uncovered, node_count - 1);
  });
}

// The search is exponential, so it runs on each connected part of `copysets` by itself.
size_t find_min_cover_size(Copysets copysets) {
  size_t total_size = 0;
  while (!copysets.empty()) {
    Copysets part;
    for (std::set<uint32_t> nodes = *copysets.begin();;) {
      const auto found = std::ranges::find_if(copysets, [&](const auto& copyset) {
        return std::ranges::find_first_of(copyset, nodes) != copyset.end();
      });
      if (found == copysets.end()) break;
      nodes.insert(found->begin(), found->end());
      part.insert(copysets.extract(found));
    }
    size_t size = 1;
    while (!has_cover(part, size)) ++size;
    total_size += size;
  }
  return total_size;
}

TEST(PlacementTest, EqualMachinesGetEvenLoadAndASmallCover) {
  for (int machine_count = 3; machine_count <= 50; ++machine_count) {
    for (int node_count = 1; node_count <= 8; ++node_count) {
      SCOPED_TRACE(testing::Message() << machine_count << " machines of " << node_count);
      const internal::Topology topology =
          place_shards(make_machines(std::vector(machine_count, node_count)), kShardCount).value();
      const int data_node_count = std::min<int>(machine_count * node_count, kMaxDataNodes);
      EXPECT_EQ(topology.placements_size(), kShardCount + 1);
      EXPECT_EQ(check_survives_machine_loss(topology), absl::OkStatus());
      EXPECT_EQ(count_replicas(topology, 3).size(), data_node_count);
      EXPECT_LE(get_spread(count_replicas(topology, 3)), 1);
      EXPECT_LE(get_spread(count_replicas(topology, 1)), 1);
      // A cell of five needs five machines; with four there are two cells of four instead.
      const int extra_count = machine_count == 4 && data_node_count % 3 == 2 ? 1 : 0;
      EXPECT_LE(find_min_cover_size(list_copysets(topology)),
                (data_node_count + 2) / 3 + extra_count);
    }
  }
}

TEST(PlacementTest, AllNodesButThoseOfOneCellHaveTwoPeers) {
  for (int node_count = 3; node_count <= int{kMaxDataNodes}; ++node_count) {
    const auto topology = place_shards(make_machines(std::vector(node_count, 1)), kShardCount);
    std::map<uint32_t, std::set<uint32_t>> cells;
    for (const auto& copyset : list_copysets(topology.value())) {
      for (const uint32_t node : copyset) cells[node].insert(copyset.begin(), copyset.end());
    }
    std::erase_if(cells, [](const auto& entry) { return entry.second.size() == 3; });
    EXPECT_EQ(cells.size(), node_count % 3 == 0 ? 0 : 3 + node_count % 3) << node_count;
  }
}

TEST(PlacementTest, UnequalMachinesStillSurviveAndUseEveryNode) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<int> node_counts(3 + random() % 4);
    for (int& count : node_counts) count = 1 + static_cast<int>(random() % 8);
    SCOPED_TRACE(testing::PrintToString(node_counts));
    const auto topology = place_shards(make_machines(node_counts), kShardCount).value();
    EXPECT_EQ(check_survives_machine_loss(topology), absl::OkStatus());
    EXPECT_GT(std::ranges::min(count_replicas(topology, 3)), 0);
  }
}

TEST(PlacementTest, FewMachinesUseDistinctNodesAndDoNotSurvive) {
  for (const auto& node_counts : std::vector<std::vector<int>>{{1}, {2}, {5}, {1, 1}, {4, 4}}) {
    const auto topology = place_shards(make_machines(node_counts), kShardCount).value();
    for (const internal::Placement& placement : topology.placements()) {
      EXPECT_EQ(std::set(placement.nodes().begin(), placement.nodes().end()).size(),
                std::min(3, topology.nodes_size()));
    }
    EXPECT_THAT(check_survives_machine_loss(topology).ToString(),
                testing::HasSubstr("on machine \"machine"));
  }
}

TEST(PlacementTest, RejectsNoShardsAndNoDataNodes) {
  EXPECT_FALSE(place_shards(make_machines({3}), 0).ok());
  EXPECT_FALSE(place_shards(make_machines({}), kShardCount).ok());
}

}  // namespace
}  // namespace subspace
