#include "bench/cpu_layout.h"

#include <numeric>

#include <gmock/gmock.h>

namespace subspace::bench {
namespace {

std::vector<int> list_cpus(int first, int last) {
  std::vector<int> cpus(last - first + 1);
  std::iota(cpus.begin(), cpus.end(), first);
  return cpus;
}

TEST(CpuLayoutTest, FullSizeGetsHalfOfThirtyTwoCpus) {
  for (const size_t bot_count : {60'000, 90'000}) {
    RunOptions options;
    ASSERT_TRUE(complete_cpu_layout({list_cpus(0, 31), 20'000}, bot_count, options).ok());
    EXPECT_EQ(options.worker_count, 16);
    EXPECT_EQ(options.server_cpus, list_cpus(0, 15));
    EXPECT_EQ(options.bot_cpus, list_cpus(16, 31));
  }
}

TEST(CpuLayoutTest, LoadedCpusFollowTheBotsUpToTheServerCpus) {
  const MachineLimits machine{list_cpus(0, 31), 20'000};
  EXPECT_EQ(count_loaded_cpus(machine, 30'000, {}), 8);
  EXPECT_EQ(count_loaded_cpus(machine, 90'000, {}), 16);
  EXPECT_EQ(count_loaded_cpus(machine, 1800, {.part = RunPart{1, 12}}), 1);
  EXPECT_EQ(count_loaded_cpus(machine, 600'000, {.part = RunPart{1, 12}}), 160);
  EXPECT_EQ(count_loaded_cpus(machine, 90'000, {.server_cpus = list_cpus(0, 19)}), 20);
}

TEST(CpuLayoutTest, TwoOfThreeMachinesCanHoldAllBots) {
  // Returns the counts of nodes, data nodes and machines.
  const auto choose_counts = [](uint64_t descriptor_limit, size_t bot_count, Scenario scenario) {
    EXPECT_TRUE(complete_cluster_layout({{}, descriptor_limit}, bot_count, scenario).ok());
    return std::vector<size_t>{scenario.node_count, scenario.data_node_count,
                               scenario.get_initial_machine_count()};
  };
  using testing::ElementsAre;
  EXPECT_THAT(choose_counts(20'000, 3000, {}), ElementsAre(3, 3, 3));
  EXPECT_THAT(choose_counts(20'000, 65'520, {}), ElementsAre(6, 3, 3));
  EXPECT_THAT(choose_counts(20'000, 90'000, {}), ElementsAre(9, 3, 3));
  EXPECT_THAT(choose_counts(524'288, 90'000, {}), ElementsAre(3, 3, 3));
  EXPECT_THAT(choose_counts(20'000, 3000, {.machine_count = 4}), ElementsAre(4, 4, 4));
  EXPECT_THAT(choose_counts(20'000, 60'000, {.node_count = 16}), ElementsAre(16, 4, 16));
  EXPECT_THAT(choose_counts(20'000, 60'000, {.node_count = 20, .machine_count = 3}),
              ElementsAre(21, 6, 3));
}

TEST(CpuLayoutTest, MachinesGetDisjointSharesThatCoverTheCpus) {
  for (size_t machine_count = 1; machine_count <= 16; ++machine_count) {
    std::vector<int> all_shares;
    for (size_t index = 0; index < machine_count; ++index) {
      const std::vector<int> share = select_machine_cpus(list_cpus(4, 19), index, machine_count);
      EXPECT_LE(share.size() - 16 / machine_count, 1);
      all_shares.insert(all_shares.end(), share.begin(), share.end());
    }
    EXPECT_EQ(all_shares, list_cpus(4, 19));
  }
  EXPECT_EQ(select_machine_cpus({4, 5}, 2, 3), std::vector{4});
  EXPECT_TRUE(select_machine_cpus({}, 2, 3).empty());
}

TEST(CpuLayoutTest, SmallMachineIsSharedUnlessOneSideIsRestricted) {
  RunOptions options;
  ASSERT_TRUE(complete_cpu_layout({list_cpus(0, 7), 20'000}, 3000, options).ok());
  EXPECT_TRUE(options.server_cpus.empty() && options.bot_cpus.empty());
  options = {.server_cpus = list_cpus(0, 5)};
  ASSERT_TRUE(complete_cpu_layout({list_cpus(0, 7), 20'000}, 3000, options).ok());
  EXPECT_EQ(options.bot_cpus, list_cpus(6, 7));
}

TEST(CpuLayoutTest, OnlyTheBotsOfCrowdedWorkersShareSockets) {
  RunOptions options{.bot_cpus = list_cpus(16, 31)};
  ASSERT_TRUE(complete_cpu_layout({list_cpus(0, 31), 20'000}, 60'000, options).ok());
  EXPECT_EQ(options.bots_per_udp_socket, 1);
  options = {.bot_cpus = list_cpus(21, 31)};
  ASSERT_TRUE(complete_cpu_layout({list_cpus(0, 31), 20'000}, 60'000, options).ok());
  EXPECT_EQ(options.bots_per_udp_socket, 1024);
}

TEST(CpuLayoutTest, DescriptorLimitRaisesTheDefaultAndRefusesTooFewWorkers) {
  RunOptions options;
  ASSERT_TRUE(complete_cpu_layout({list_cpus(0, 7), 1024}, 3000, options).ok());
  EXPECT_EQ(options.worker_count, 10);
  options.worker_count = 9;
  EXPECT_THAT(complete_cpu_layout({list_cpus(0, 7), 1024}, 3000, options).ToString(),
              testing::HasSubstr("descriptor limit of 1024"));
}

}  // namespace
}  // namespace subspace::bench
