#include "replication/round_scheduler.h"

#include <gtest/gtest.h>

#include "replication/round_timing.h"
#include "support/hint_recording_loop.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

// A node whose rounds are each committed after `commit_delay_`.
class RoundSchedulerTest : public testing::Test {
 protected:
  void run_round() {
    ++round_count_;
    rounds_.record_entries(NodeId(1), /*is_local=*/true);
    if (!commit_timer_.is_running()) commit_timer_.start(commit_delay_);
  }

  // In 800 ms, which are 100 slots.
  int count_rounds(RoundCause cause) {
    round_count_ = 0;
    for (int count = 0; count < 800; ++count) {
      rounds_.request_round(cause);
      simulation_.run_for(1ms);
    }
    return round_count_;
  }

  Duration measure_wait(RoundCause cause) {
    const MonotonicTime start_time = loop_.get_time();
    round_count_ = 0;
    rounds_.request_round(cause);
    EXPECT_TRUE(simulation_.run_until([this] { return round_count_ > 0; }));
    return loop_.get_time() - start_time;
  }

  // Returns after the commit of a round at the full rate, with no other round pending.
  void finish_steady_updates() {
    options_.update_commit_target = 2 * options_.round_interval;
    count_rounds(RoundCause::kUpdate);
    measure_wait(RoundCause::kUpdate);
    simulation_.run_for(commit_delay_ + 100us);
  }

  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "node"};
  HintRecordingLoop loop_{machine_.get_loop()};
  ClusterClock clock_{loop_};
  ReplicationOptions options_{
      .round_interval = 8ms, .update_commit_target = 23ms, .sync_delay = 5ms};
  RoundScheduler rounds_{loop_, clock_, options_, [this] { run_round(); }};
  Timer commit_timer_{loop_, [this] { rounds_.record_progress(false, false); }};
  Duration commit_delay_ = 2ms;
  int round_count_ = 0;
};

TEST_F(RoundSchedulerTest, AnOccasionalUpdateDoesNotWait) {
  for (int count = 0; count < 100; ++count) {
    EXPECT_LT(measure_wait(RoundCause::kUpdate), 100us);
    simulation_.run_for(50ms);
  }
}

TEST_F(RoundSchedulerTest, OnlyCommandsUseOddSlotsAtHalfRate) {
  count_rounds(RoundCause::kUpdate);
  EXPECT_NEAR(count_rounds(RoundCause::kUpdate), 50, 1);
  measure_wait(RoundCause::kUpdate);
  EXPECT_NEAR(measure_wait(RoundCause::kUpdate) / 1.0ms, 16, 0.1);
  rounds_.request_round(RoundCause::kUpdate);
  EXPECT_NEAR(measure_wait(RoundCause::kCommand) / 1.0ms, 8, 0.1);
}

TEST_F(RoundSchedulerTest, SlowCommitsRestoreTheFullRateUntilTheyEnd) {
  for (const Duration commit_delay : {12ms, 500ms}) {
    commit_delay_ = commit_delay;
    count_rounds(RoundCause::kUpdate);
    EXPECT_GE(count_rounds(RoundCause::kUpdate), 98);
    commit_delay_ = 2ms;
    for (int count = 0; count < 8; ++count) count_rounds(RoundCause::kUpdate);
    EXPECT_NEAR(count_rounds(RoundCause::kUpdate), 50, 1);
  }
}

TEST_F(RoundSchedulerTest, ZeroTargetKeepsTheFullRate) {
  options_.update_commit_target = 0ms;
  count_rounds(RoundCause::kUpdate);
  EXPECT_NEAR(count_rounds(RoundCause::kUpdate), 100, 1);
}

TEST_F(RoundSchedulerTest, SyncAtHalfRateAwaitsALeaderOnlyInTheSlotsThatItUses) {
  count_rounds(RoundCause::kUpdate);
  simulation_.run_for(80ms);
  for (int count = 0; count < 3; ++count) {
    simulation_.run_for(16ms);
    EXPECT_EQ(rounds_.get_sync_delay(), count == 2 ? options_.sync_delay : 0ms);
    rounds_.record_entries(NodeId(2), /*is_local=*/false);
    EXPECT_EQ(rounds_.get_sync_delay(), 0ms);
  }
  simulation_.run_for(8ms);
  EXPECT_EQ(rounds_.get_sync_delay(), 0ms);
}

TEST_F(RoundSchedulerTest, UpdatesThatAreReadAfterASleepJoinTheSlotThatHasBegun) {
  finish_steady_updates();
  simulation_.run_for(loop_.get_coalescing_end_time() + 200us - loop_.get_time());
  EXPECT_LT(measure_wait(RoundCause::kUpdate), 100us);
  EXPECT_GT(measure_wait(RoundCause::kUpdate), 7ms);
}

TEST_F(RoundSchedulerTest, UpdatesThatArriveLateInASlotAwaitTheNext) {
  finish_steady_updates();
  simulation_.run_for(loop_.get_coalescing_end_time() + 4ms - loop_.get_time());
  EXPECT_NEAR(measure_wait(RoundCause::kUpdate) / 1.0ms, 4, 0.1);
}

TEST_F(RoundSchedulerTest, RelayingLoopIsPacedFromACommitUntilTheNextBatches) {
  options_.relays_updates = true;
  finish_steady_updates();
  EXPECT_GT(loop_.get_pacing_end_time(), loop_.get_time());
  EXPECT_EQ(loop_.get_pacing_end_time(), loop_.get_coalescing_end_time() - kRelayLeadTime);
  // The sync of a late entry must not wait.
  rounds_.record_entries(NodeId(2), /*is_local=*/false);
  EXPECT_LE(loop_.get_pacing_end_time(), loop_.get_time());
  EXPECT_LE(loop_.get_coalescing_end_time(), loop_.get_time());
}

}  // namespace
}  // namespace subspace
