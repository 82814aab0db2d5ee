#include "node/loop_layout.h"

#include <filesystem>
#include <fstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace subspace {
namespace {

using testing::Each;
using testing::ElementsAre;

TEST(LoopLayoutTest, NoNodeHasMoreBusyLoopsThanCpus) {
  for (size_t cpu_count = 1; cpu_count <= 1024; ++cpu_count) {
    for (const bool is_gateway_only : {false, true}) {
      const LoopLayout layout = choose_loop_layout(cpu_count, is_gateway_only);
      // A main loop that only relays messages needs no CPU of its own.
      EXPECT_LE((is_gateway_only ? 0 : 1) + layout.scene_loop_count + layout.gateway_loop_count,
                cpu_count);
      EXPECT_EQ(layout.gateway_loop_count > 0, cpu_count > 1);
      EXPECT_EQ(layout.scene_loop_count > 0, cpu_count > 2 && !is_gateway_only);
      EXPECT_LE(layout.gateway_loop_count, kMaxGatewayLoopCount);
    }
  }
}

TEST(LoopLayoutTest, NodesOfOneMachineShareItsGatewayLoops) {
  EXPECT_THAT(divide_loops(7, {false}), ElementsAre(LoopLayout{1, 5}));
  EXPECT_THAT(divide_loops(7, {false, true}), ElementsAre(LoopLayout{1, 2}, LoopLayout{0, 3}));
  EXPECT_THAT(divide_loops(5, {false, true}), ElementsAre(LoopLayout{1, 1}, LoopLayout{0, 2}));
  EXPECT_THAT(divide_loops(5, {false, true, true}),
              ElementsAre(LoopLayout{1, 1}, LoopLayout{0, 1}, LoopLayout{0, 1}));
  EXPECT_THAT(divide_loops(4, {false, true, true}), Each(LoopLayout{}));
}

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const char* text) {
    std::filesystem::create_directories(std::filesystem::path(root_ + name).parent_path());
    std::ofstream(root_ + name) << text;
  }

  TemporaryDirectory directory_;
  const std::string root_ = (std::filesystem::path(directory_.get_path()) / "").string();
};

TEST_F(CpuQuotaTest, LowestQuotaOfAllAncestorsApplies) {
  write_file("proc/self/cgroup", "0::/pod/node\n");
  write_file("sys/fs/cgroup/pod/node/cpu.max", "max 100000\n");
  EXPECT_EQ(apply_cpu_quota(16, root_), 16);
  write_file("sys/fs/cgroup/pod/cpu.max", "450000 100000\n");
  EXPECT_EQ(apply_cpu_quota(16, root_), 4);
  EXPECT_EQ(apply_cpu_quota(2, root_), 2);
}

TEST_F(CpuQuotaTest, VersionOneQuotaBelowOneCpuLeavesOne) {
  write_file("proc/self/cgroup", "3:memory:/docker/a\n2:cpu,cpuacct:/docker/a\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(apply_cpu_quota(16, root_), 1);
}

}  // namespace
}  // namespace subspace
