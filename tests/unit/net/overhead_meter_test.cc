#include "net/overhead_meter.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

Status count_short_records(int records_per_frame) {
  OverheadMeter meter;
  for (int count = 1; count <= 1'000'000; ++count) {
    SUBSPACE_RETURN_IF_ERROR(meter.count_record(1));
    if (count % records_per_frame == 0) meter.on_frame_delivered();
  }
  return absl::OkStatus();
}

TEST(OverheadMeter, LimitsShortRecordsOnlyWithinOneFrame) {
  EXPECT_TRUE(count_short_records(200).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(count_short_records(1'000'000)));
}

}  // namespace
}  // namespace subspace
