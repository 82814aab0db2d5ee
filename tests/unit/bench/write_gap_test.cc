#include "bench/write_gap.h"

#include <gmock/gmock.h>

namespace subspace::bench {
namespace {

using testing::ElementsAre;

constexpr v1::ErrorCode kOk = v1::ERROR_CODE_UNSPECIFIED;

// Each update is scheduled `interval` after the previous one, and answered after 10 ms.
std::vector<Duration> measure_gaps(const std::vector<v1::ErrorCode>& codes, Duration interval) {
  std::vector<Duration> gaps;
  WriteGapTracker tracker(
      [&](MonotonicTime start, MonotonicTime end) { gaps.push_back(end - start); });
  for (MonotonicTime time; const v1::ErrorCode code : codes) {
    tracker.record_reply(code, time, time + 10ms);
    time += interval;
  }
  return gaps;
}

TEST(WriteGapTrackerTest, StaleRepliesExtendAGap) {
  EXPECT_THAT(measure_gaps({kOk, v1::NOT_PILOT, v1::STALE, v1::STALE, kOk}, 200ms),
              ElementsAre(610ms));
}

TEST(WriteGapTrackerTest, StaleRepliesAloneAreAGap) {
  EXPECT_THAT(measure_gaps({v1::STALE, v1::STALE, v1::STALE, kOk}, 1s), ElementsAre(3010ms));
}

TEST(WriteGapTrackerTest, IdleTimeCountsOnlyAfterAFailure) {
  EXPECT_THAT(measure_gaps({v1::STALE, kOk, v1::NOT_PILOT, kOk}, 30s), ElementsAre(10ms, 30010ms));
}

}  // namespace
}  // namespace subspace::bench
