#include "model/history_errors.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

// Of a write stamped 100 by a player at time 200.
v1::Error finalize_after_removal(std::optional<int64_t> removal_stamp) {
  const v1::Error provisional =
      make_provisional_error(VesselId(7), UniverseTime(100), UniverseTime(200));
  EXPECT_TRUE(is_provisional_error(provisional));
  v1::VesselVersion removal;
  removal.set_stamp(removal_stamp.value_or(0));
  v1::Error error = finalize_error(provisional, removal_stamp ? &removal : nullptr);
  EXPECT_FALSE(is_provisional_error(error));
  EXPECT_EQ(error.vessel_id(), 7U);
  return error;
}

TEST(HistoryErrors, RemovalInThePlayersFutureIsAParadoxThatStatesOnlyItsStamp) {
  const v1::Error error = finalize_after_removal(201);
  EXPECT_EQ(error.code(), v1::PARADOX);
  EXPECT_EQ(error.earliest_time(), 201);
  EXPECT_FALSE(error.has_current_version());
}

TEST(HistoryErrors, RemovalThatOvertookTheWriteMakesItStale) {
  for (const int64_t stamp : {101, 200}) {
    const v1::Error error = finalize_after_removal(stamp);
    EXPECT_EQ(error.code(), v1::STALE);
    EXPECT_EQ(error.current_version().stamp(), stamp);
  }
}

TEST(HistoryErrors, EarlierRemovalReadsLikeAVesselThatNeverExisted) {
  const v1::Error error = finalize_after_removal(100);
  EXPECT_EQ(error.code(), v1::NOT_FOUND);
  EXPECT_EQ(error.earliest_time(), 0);
  EXPECT_EQ(error.SerializeAsString(), finalize_after_removal(std::nullopt).SerializeAsString());
}

}  // namespace
}  // namespace subspace
