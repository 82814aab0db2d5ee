#include "feed/lag_bounds.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using QuietReadTest = SimulatedClusterTest;

// The time is virtual.
TEST_F(QuietReadTest, SuccessiveLookUpsWaitForNoRound) {
  constexpr int kLookupCount = 100;
  const VesselId vessel = import_vessels({make_landed_vessel()}).front();
  // Reads on the last node are slower in the first second of the cluster.
  run_for(3s);
  for (size_t node_index = 0; node_index < 3; ++node_index) {
    BlockingClient& player = connect_to_node({PlayerId(1 + node_index)}, node_index);
    const MonotonicTime start_time = get_runtime().loop.get_time();
    for (int count = 0; count < kLookupCount; ++count) EXPECT_GRANTED(player.get_vessel(vessel));
    EXPECT_LT((get_runtime().loop.get_time() - start_time) / kLookupCount,
              options_.node.replication.round_interval / 2);
  }
}

TEST_F(QuietReadTest, LoneLandingWaitsForNoRequestSlot) {
  constexpr int kLandingCount = 10;
  BlockingClient& player = connect_to_node({PlayerId(1)}, 0);
  run_for(3s);
  Duration total_time{};
  for (int count = 0; count < kLandingCount; ++count) {
    v1::Focus focus;
    focus.set_vessel_id(import_vessels({make_landed_vessel()}).front().value);
    run_for(1s);
    const MonotonicTime start_time = get_runtime().loop.get_time();
    EXPECT_GRANTED(player.set_focus(focus));
    total_time += get_runtime().loop.get_time() - start_time;
  }
  EXPECT_LT(total_time / kLandingCount, lag::kFeedRequestInterval / 2);
}

}  // namespace
}  // namespace subspace
