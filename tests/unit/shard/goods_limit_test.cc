#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

using GoodsLimitTest = TestUniverse;

TEST_F(GoodsLimitTest, VesselAboveTheLimitGetsMoreOfAGoodThatItHasOnlySinceVersion3) {
  TestPlayer player = add_player(0);
  const VesselId vessel =
      launch(player, "cargo < good_id: 1 quantity: 1 > cargo < good_id: 2 quantity: 1 >");
  const auto grant_good = [&](int good_id) {
    const std::string request = fmt::format(
        "grant_goods < vessel_id: {} goods < good_id: {} quantity: 1 > >", vessel, good_id);
    return run_operator(player.shard, request).error().code();
  };
  settings_.set_max_goods_per_vessel(1);
  command_version_ = 2;
  EXPECT_EQ(grant_good(1), v1::LIMIT_EXCEEDED);
  command_version_ = kShardFormatVersion;
  EXPECT_EQ(grant_good(1), kAccepted);
  EXPECT_EQ(grant_good(3), v1::LIMIT_EXCEEDED);
}

}  // namespace
}  // namespace subspace
