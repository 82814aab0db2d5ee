#include <list>

#include <gtest/gtest.h>

#include "model/history_errors.h"
#include "test_universe.h"

namespace subspace {
namespace {

struct DataNodeOverloadTest : testing::Test, TestUniverse {
  // Each goes to a time of its own, an hour after that of the previous one.
  void start_syncs(int count) {
    for (int index = 1; index <= count; ++index) {
      players.emplace_back(*this, get_time(), v1::Focus())
          .viewer->prepare_landing({get_log_time(), get_time() + index * 1h}, make_focus(station),
                                   [this] { ++assembled_count; });
    }
  }

  const VesselId station = launch_nearby({});
  std::list<TestPlayer> players;
  int assembled_count = 0;
};

TEST_F(DataNodeOverloadTest, LookUpsForWritesDoNotWaitForTheReadClass) {
  const VesselId vessel = launch_nearby({});
  write_pair(v1::WRITE_KIND_TRADE, launch_nearby({}), vessel, 300ms);
  delay_class(SchedulingClass::kRead, 20s);
  v1::Reply look_up;
  v1::Reply refusal;
  views->get_vessel_for_write(vessel, get_time(), [&](const v1::Reply& reply) { look_up = reply; });
  views->finalize_refusal(make_provisional_error(allocate_vessel_id(), get_time(), get_time()),
                          [&](const v1::Reply& reply) { refusal = reply; });
  simulation.run_for(500ms);
  EXPECT_EQ(look_up.vessel().version().sequence(), 2);
  EXPECT_EQ(refusal.error().code(), v1::NOT_FOUND);
}

TEST_F(DataNodeOverloadTest, LoginOvertakesABacklogOfSyncs) {
  constexpr int kSyncCount = 180;
  set_data_node_operation_cost(2ms);
  start_syncs(kSyncCount);
  simulation.run_for(500ms);
  // It could share the scene of the last sync.
  TestPlayer player(*this, get_time() + kSyncCount * 1h, make_focus(station));
  ASSERT_TRUE(player.wait_for_landing(30s));
  EXPECT_LT(assembled_count, kSyncCount / 2);
  EXPECT_TRUE(simulation.run_until([&] { return assembled_count == kSyncCount; }, 30s));
}

TEST_F(DataNodeOverloadTest, BacklogOfSyncsWaitsAtTheGatewayWithoutScenes) {
  constexpr int kSyncCount = 600;
  delay_class(SchedulingClass::kLanding, 2s);
  start_syncs(kSyncCount);
  simulation.run_for(5s);
  EXPECT_EQ(views->get_statistics().scene_count, ViewOptions().max_active_landing_count);
  delay_class(SchedulingClass::kLanding, 0s);
  EXPECT_TRUE(simulation.run_until([&] { return assembled_count == kSyncCount; }, 5s));
}

TEST_F(DataNodeOverloadTest, FeedsOfABusyGatewayReturnToARecoveredNodeWithinHalfAMinute) {
  for (int index = 0; index < 70; ++index)
    players.emplace_back(*this, get_time() + index * 1h, make_focus(station));
  simulation.run_for(3s);
  const size_t node = get_scene_statistics(0).feed_count > 0 ? 0 : 1;
  set_node_reachable(node, false);
  simulation.run_for(3s);
  set_node_reachable(node, true);
  EXPECT_TRUE(simulation.run_until([&] { return get_scene_statistics(node).feed_count > 0; }, 31s));
}

}  // namespace
}  // namespace subspace
