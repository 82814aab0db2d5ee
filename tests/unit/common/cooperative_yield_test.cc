#include "common/cooperative_yield.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

class YieldPolicyTest : public testing::Test {
 protected:
  // Passes a yield point every 10 us for `duration`, and is descheduled for `delay` at each yield.
  int64_t count_yields(Duration duration, Duration delay = {}) {
    int64_t yield_count = 0;
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 10us) {
      if (!policy_.should_yield(now_)) continue;
      ++yield_count;
      now_ += delay;
      policy_.record_resumption(now_);
    }
    return yield_count;
  }

  YieldPolicy policy_;
  MonotonicTime now_;
};

TEST_F(YieldPolicyTest, YieldsOncePerInterval) {
  EXPECT_EQ(count_yields(YieldPolicy::kYieldInterval), 0);
  EXPECT_EQ(count_yields(10 * YieldPolicy::kYieldInterval), 10);
}

TEST_F(YieldPolicyTest, BacklogStopsYieldingUntilThreadHasBeenIdle) {
  EXPECT_GT(count_yields(YieldPolicy::kMaxBurstAge), 0);
  now_ += YieldPolicy::kMinIdleTime / 2;
  EXPECT_EQ(count_yields(1s), 0);
  now_ += YieldPolicy::kMinIdleTime;
  EXPECT_GT(count_yields(1s), 0);
}

TEST_F(YieldPolicyTest, StarvationDoesNotCountAsIdleTime) {
  const Duration delay = 2 * YieldPolicy::kMinIdleTime;
  EXPECT_EQ(count_yields(10s, delay), YieldPolicy::kMaxBurstAge / delay);
}

}  // namespace
}  // namespace subspace
