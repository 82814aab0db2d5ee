#include <gtest/gtest.h>

#include "bench/cpu_quota.h"
#include "bench/link_conditions.h"

namespace subspace::bench {
namespace {

TEST(LinkConditionsTest, LossDelaysItsShareOfPackets) {
  const LinkConditions link{.delay_ms = 20, .loss_percent = 10};
  Random random(1);
  int lost_once_count = 0;
  int lost_twice_count = 0;
  int late_large_write_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    const Duration delay = link.draw_delay(100, random);
    ASSERT_GE(delay, 20ms);
    lost_once_count += delay >= 60ms ? 1 : 0;
    lost_twice_count += delay >= 260ms ? 1 : 0;
    late_large_write_count += link.draw_delay(10'000, random) >= 60ms ? 1 : 0;
  }
  EXPECT_NEAR(lost_once_count, 1000, 100);
  EXPECT_NEAR(lost_twice_count, 100, 30);
  // At least one of seven packets.
  EXPECT_NEAR(late_large_write_count, 5217, 200);
  EXPECT_EQ(LinkConditions().draw_delay(10'000, random), 0s);
}

TEST(CpuQuotaTest, GrantsTheQuotaAndSavesNoneWhileIdle) {
  MonotonicTime now;
  CpuQuota quota(0.5, now, 100);
  double cpu_s = 100;
  const auto run_for = [&](Duration duration, double demanded_cpu_count) {
    const double start_cpu_s = cpu_s;
    for (const MonotonicTime end = now + duration; now < end; now += CpuQuota::kPollInterval) {
      if (!quota.is_throttled(now, cpu_s))
        cpu_s += demanded_cpu_count * (CpuQuota::kPollInterval / kSecond);
    }
    return (cpu_s - start_cpu_s) / (duration / kSecond);
  };
  EXPECT_NEAR(run_for(10s, 0.2), 0.2, 1e-6);
  EXPECT_NEAR(run_for(10s, 7), 0.5, 0.005);
}

}  // namespace
}  // namespace subspace::bench
