#include "model/clock.h"

#include <random>

#include <gtest/gtest.h>

namespace subspace {
namespace {

Clock make_warp(int64_t start_cluster_time, int64_t start_time, uint32_t rate, int64_t stop_time) {
  return {ClusterTime(start_cluster_time), UniverseTime(start_time), rate, UniverseTime(stop_time)};
}

TEST(Clock, WarpDropsToRealTimeExactlyAtStopTime) {
  const Clock clock = make_warp(1000, 5000, 100, 5250);
  EXPECT_EQ(clock.get_time(ClusterTime(1002)).value, 5200);
  EXPECT_EQ(clock.get_time(ClusterTime(1003)).value, 5250);
  EXPECT_EQ(clock.get_time(ClusterTime(1004)).value, 5251);
  EXPECT_TRUE(clock.is_warping(ClusterTime(1002)));
  EXPECT_FALSE(clock.is_warping(ClusterTime(1003)));
  EXPECT_EQ(clock.get_final_subspace(ClusterTime(0)).value, 5250 - 1003);
}

TEST(Clock, RunsAtRealTimeDuringStartDelay) {
  const Clock clock = make_warp(1000, 5000, 100, 9000);
  EXPECT_EQ(clock.get_time(ClusterTime(400)).value, 4400);
  EXPECT_EQ(clock.get_rate(ClusterTime(400)), 1U);
  EXPECT_EQ(clock.get_rate(ClusterTime(1000)), 100U);
  EXPECT_TRUE(clock.is_warping(ClusterTime(400)));
}

TEST(Clock, StoppedClockKeepsItsTime) {
  EXPECT_EQ(make_warp(1000, 5000, 0, 0).get_time(ClusterTime(99'000)).value, 5000);
}

TEST(Clock, RisesAcrossWarpEndUpToMaxUniverseTime) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const int64_t stop_time = kMaxUniverseTime.value >> random() % 60;
    const Clock clock =
        make_warp(random() % 1'000'000, random() % stop_time, 2 + random() % 99'999, stop_time);
    const ClusterTime end = clock.get_warp_end();
    ASSERT_LT(clock.get_time(end - 1ms).value, stop_time);
    ASSERT_EQ(clock.get_time(end).value, stop_time);
    ASSERT_EQ(clock.get_time(end + 1ms).value, stop_time + 1);
  }
}

}  // namespace
}  // namespace subspace
