#include "node/relay_pacer.h"

#include <gtest/gtest.h>

#include "replication/round_timing.h"
#include "support/hint_recording_loop.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

constexpr Duration kRoundInterval = 4ms;

class RelayPacerTest : public testing::Test {
 protected:
  // Runs from the time of one batch to that of the next. Returns whether the loop is paced then.
  bool run_round(bool has_batch) {
    if (has_batch) pacer_.record_batch();
    simulation_.run_for(kRoundInterval);
    return loop_.get_pacing_end_time() > loop_.get_time();
  }

  void SetUp() override { simulation_.run_for(kRoundInterval - kBatchLeadTime); }

  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "node"};
  HintRecordingLoop loop_{machine_.get_loop()};
  ClusterClock clock_{loop_};
  RelayPacer pacer_{loop_, clock_, kRoundInterval};
};

TEST_F(RelayPacerTest, WakesAfterTheBatchesAndBeforeTheNextGatewayTick) {
  ASSERT_TRUE(run_round(/*has_batch=*/true));
  const MonotonicTime batch_time = loop_.get_time();
  EXPECT_EQ(loop_.get_pacing_end_time(), batch_time + kBatchLeadTime - kRelayLeadTime);
  EXPECT_GT(loop_.get_coalescing_end_time(), batch_time + kBatchLeadTime);
  EXPECT_LT(loop_.get_coalescing_end_time(), batch_time + kGatewayTickInterval);
}

TEST_F(RelayPacerTest, LeavesSomeRoundsUnpacedForTheClusterClock) {
  int unpaced_count = 0;
  for (int round = 0; round < 320; ++round) unpaced_count += !run_round(/*has_batch=*/true);
  EXPECT_EQ(unpaced_count, 10);
}

TEST_F(RelayPacerTest, PacesOnlyWhileBatchesArrive) {
  for (int cycle = 0; cycle < 2; ++cycle) {
    EXPECT_FALSE(run_round(/*has_batch=*/false));
    EXPECT_TRUE(run_round(/*has_batch=*/true));
    for (int round = 0; round < 3; ++round) run_round(/*has_batch=*/false);
    EXPECT_LT(loop_.get_coalescing_end_time(), loop_.get_time());
  }
}

}  // namespace
}  // namespace subspace
