// A frame may run the tick of a shared table early. That must cost the other viewers neither a
// wake-up nor their lag bound.

#include <gtest/gtest.h>

#include "feed/lag_bounds.h"
#include "support/seeded_random.h"
#include "test_universe.h"

namespace subspace {
namespace {

class TickTest : public testing::Test, public TestUniverse {
 protected:
  TickTest() { simulation.run_for(1s); }

  uint64_t get_pass_count() const { return views->get_statistics().relevancy_pass_count; }

  void run_until_next_pass() {
    const uint64_t pass_count = get_pass_count();
    ASSERT_TRUE(simulation.run_until([&] { return get_pass_count() > pass_count; }, 1s));
  }

  // `pilot` gets frames at random times, as if for replies.
  void run_with_frames(TestPlayer& pilot, Milliseconds duration) {
    for (Milliseconds elapsed = 0ms; elapsed < duration; elapsed += 10ms) {
      simulation.run_for(10ms);
      if (random.generate_bool(0.03)) pilot.receive_frame();
    }
  }

  const VesselId focus = launch_nearby({});
  SeededRandom random{1};
};

TEST_F(TickTest, OtherViewersFollowAnEarlyTickWithTheirFrameOrWhenItWasDue) {
  TestPlayer pilot(*this, get_time(), make_focus(focus));
  TestPlayer crew_member(*this, get_time(), make_focus(focus));
  TestPlayer idle_player(*this, get_time(), make_focus(focus));
  simulation.run_for(3s);
  ASSERT_EQ(views->get_statistics().table_count, 1);
  run_until_next_pass();
  simulation.run_for(500ms);

  const uint64_t pass_count = get_pass_count();
  pilot.receive_frame();
  simulation.run_for(100ms);
  EXPECT_EQ(get_pass_count(), pass_count + 1);
  crew_member.receive_frame();
  simulation.run_for(200ms);
  EXPECT_EQ(get_pass_count(), pass_count + 2);
  simulation.run_for(60ms);
  EXPECT_EQ(get_pass_count(), pass_count + 3);
}

TEST_F(TickTest, IdleViewerSeesEachVesselEnterWithinTheFarLag) {
  TestPlayer pilot(*this, get_time(), make_focus(focus));
  TestPlayer idle_player(*this, get_time(), make_focus(focus));
  idle_player.frame_delay = 76ms;
  for (int count = 0; count < 100; ++count) {
    // After 3 s, it is just inside the view radius.
    const VesselId vessel =
        launch_nearby({0, 0, -(settings.view_radius_m() + 14.9e3)}, {0, 0, 5e3});
    run_with_frames(pilot, 3s + lag::kMaxFarLag);
    ASSERT_TRUE(idle_player.view.contains(vessel)) << count;
    ASSERT_EQ(idle_player.last_update.status(), v1::VIEW_STATUS_COMPLETE);
  }
}

TEST_F(TickTest, IdleViewerGetsEachCorrectionWithinTheFarLag) {
  const VesselId vessel = launch_nearby({100, 0, 0});
  TestPlayer pilot(*this, get_time() + 10s, make_focus(focus));
  TestPlayer idle_player(*this, get_time() + 10s, make_focus(focus));
  idle_player.frame_delay = 76ms;
  // While it has a live viewer, the data node does not delay the writes.
  std::optional<TestPlayer> live_player;
  for (int count = 0; count < 200; ++count) {
    if (count == 100) live_player.emplace(*this, get_time(), make_focus(focus));
    run_with_frames(pilot, Milliseconds(random.generate_below(500)));
    update_vessel(vessel, get_current_motion(vessel));
    const uint64_t sequence = find_version(vessel)->sequence;
    run_with_frames(pilot, 300ms);
    if (random.generate_bool(0.5)) update_vessel(vessel, get_current_motion(vessel));
    run_with_frames(pilot, lag::kMaxFarLag - 300ms);
    ASSERT_GE(idle_player.view.at(vessel)->sequence, sequence) << count;
  }
}

}  // namespace
}  // namespace subspace
