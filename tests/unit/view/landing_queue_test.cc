#include "view/player/landing_queue.h"

#include <array>
#include <list>
#include <vector>

#include <gtest/gtest.h>

#include "test_universe.h"

namespace subspace {
namespace {

struct LandingQueueTest : testing::Test, TestUniverse {};

TEST_F(LandingQueueTest, GrantsInOrderUpToItsCapacityAndTimesOutStuckPermits) {
  LandingQueue queue(gateway_loop, 2);
  std::vector<int> granted;
  std::list<LandingQueue::Permit> permits;
  for (int index = 0; index < 6; ++index)
    permits.emplace_back([&, index] { granted.push_back(index); }).enter_queue(queue, index);
  simulation.run_for(100ms);
  EXPECT_EQ(granted, (std::vector{0, 1}));
  permits.erase(std::next(permits.begin(), 2));
  permits.pop_front();
  simulation.run_for(100ms);
  EXPECT_EQ(granted, (std::vector{0, 1, 3}));
  simulation.run_for(LandingQueue::kPermitTimeout);
  EXPECT_EQ(granted, (std::vector{0, 1, 3, 4, 5}));
}

TEST_F(LandingQueueTest, SitesTakeTurnsAndEachKeepsItsOrder) {
  LandingQueue queue(gateway_loop, 1);
  std::vector<int> granted;
  std::list<LandingQueue::Permit> permits;
  const auto add_permits = [&](std::initializer_list<int> numbers) {
    for (const int number : numbers)
      permits.emplace_back([&, number] { granted.push_back(number); })
          .enter_queue(queue, number / 10);
  };
  add_permits({10, 11, 12, 13, 14});
  simulation.run_for(LandingQueue::kPermitTimeout + 100ms);
  add_permits({20, 21, 30});
  simulation.run_for(6 * LandingQueue::kPermitTimeout);
  EXPECT_EQ(granted, (std::vector{10, 11, 12, 20, 30, 13, 21, 14}));
}

TEST_F(LandingQueueTest, LandingAtOneLargeSiteOvertakesTheQueuedLandingsOfAnother) {
  const std::array stations = {launch_nearby({}), launch_nearby({500e3, 0, 0})};
  for (int index = 1; index < 2500; ++index) {
    for (const double x_m : {0.0, 500e3}) launch_nearby({x_m, 0, 1.0 * index});
  }
  settings.set_max_view_size(64);
  std::list<TestPlayer> players;
  for (const size_t index : {0, 1}) {
    for (int count = 0; count < 32; ++count)
      players.emplace_back(*this, get_time(), make_focus(stations[index]));
  }
  simulation.run_for(3s);
  std::list<TestPlayer> crowd;
  gateway_loop.set_operation_cost(20us);
  while (crowd.size() < 10 * ViewOptions().max_active_landing_count)
    crowd.emplace_back(*this, get_time(), make_focus(stations[0]));
  ASSERT_TRUE(crowd.front().wait_for_landing(5s));

  TestPlayer bystander(*this, get_time(), make_focus(stations[1]));
  ASSERT_TRUE(bystander.wait_for_landing(5s));
  EXPECT_GT(views->get_statistics().queued_landing_count, crowd.size() / 2);
}

TEST_F(LandingQueueTest, SmallLandingOvertakesTheQueuedLandingsOfACrowd) {
  const VesselId station = launch_nearby({});
  for (int index = 1; index < 2500; ++index) launch_nearby({0, 0, 1.0 * index});
  const VesselId remote = launch_nearby({500e3, 0, 0});
  TestPlayer bystander(*this, get_time(), {});
  simulation.run_for(1s);

  std::list<TestPlayer> crowd;
  while (crowd.size() < 6 * ViewOptions().max_active_landing_count)
    crowd.emplace_back(*this, get_time(), v1::Focus());
  simulation.run_for(1s);
  settings.set_max_view_size(64);
  gateway_loop.set_operation_cost(20us);
  for (TestPlayer& player : crowd) player.viewer->set_focus(make_focus(station));
  ASSERT_TRUE(crowd.front().wait_for_landing(5s));

  bystander.viewer->set_focus(make_focus(remote));
  ASSERT_TRUE(bystander.wait_for_landing());
  EXPECT_GT(views->get_statistics().queued_landing_count, 0);
  for (TestPlayer& player : crowd) {
    ASSERT_TRUE(player.wait_for_landing(5s));
    EXPECT_EQ(player.view.size(), 64);
  }
}

}  // namespace
}  // namespace subspace
