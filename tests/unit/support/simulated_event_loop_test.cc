#include "support/simulated_event_loop.h"

#include <memory>
#include <set>

#include <gtest/gtest.h>

#include "common/timer.h"

namespace subspace {
namespace {

struct SimulatedEventLoopTest : testing::Test {
  Task make_recorder(char label) {
    return [this, label] { trace += label; };
  }

  Scheduler scheduler{1};
  SimulatedEventLoop loop{scheduler};
  std::string trace;
};

TEST_F(SimulatedEventLoopTest, PostedTaskRunsAfterReadyEventsAndBeforeZeroTimer) {
  loop.start_timer(1ms, [&] {
    loop.start_timer(0ms, make_recorder('d'));
    loop.post(make_recorder('c'));
    trace += 'a';
  });
  loop.start_timer(1ms, make_recorder('b'));
  scheduler.run_for(2ms);
  EXPECT_EQ(trace, "abcd");
}

TEST_F(SimulatedEventLoopTest, RunUntilTimesOutDespiteEndlessZeroTimers) {
  int expiry_count = 0;
  Timer timer(loop, [&] { ++expiry_count; });
  timer.start_periodic(0ms);
  EXPECT_FALSE(scheduler.run_until([] { return false; }, 5ms));
  EXPECT_EQ(scheduler.get_time(), 5ms);
  EXPECT_EQ(expiry_count, 5ms / SimulatedEventLoop::kMinTimerDelay);
  loop.start_timer(1ms, make_recorder('a'));
  EXPECT_TRUE(scheduler.run_until([&] { return trace == "a"; }));
  EXPECT_EQ(scheduler.get_time(), 6ms);
}

TEST_F(SimulatedEventLoopTest, CancellingFiredTimerDoesNotAffectLaterOnes) {
  const TimerId fired = loop.start_timer(1ms, make_recorder('a'));
  scheduler.run_for(1ms);
  loop.start_timer(1ms, make_recorder('b'));
  loop.start_timer(Duration::max(), make_recorder('x'));
  loop.cancel_timer(fired);
  scheduler.run_for(1ms);
  EXPECT_EQ(trace, "ab");
}

TEST_F(SimulatedEventLoopTest, ClocksDriftWithinBoundAndTimersAreNeverEarly) {
  std::set<Duration> true_delays;
  for (int index = 0; index < 50; ++index) {
    SimulatedEventLoop drifting(scheduler, {.max_clock_drift_ppm = 10'000});
    EXPECT_NE(drifting.get_time(), loop.get_time());
    const MonotonicTime local_start = drifting.get_time();
    const Duration true_start = scheduler.get_time();
    bool has_fired = false;
    drifting.start_timer(1s, [&] { has_fired = true; });
    ASSERT_TRUE(scheduler.run_until([&] { return has_fired; }, 1011ms));
    EXPECT_GE(drifting.get_time() - local_start, 1s);
    true_delays.insert(scheduler.get_time() - true_start);
  }
  EXPECT_GT(*true_delays.begin(), 990ms);
  EXPECT_LT(*true_delays.begin(), 1s);
  EXPECT_GT(*true_delays.rbegin(), 1s);
}

TEST_F(SimulatedEventLoopTest, BackgroundQueueKeepsOrderOfWorkAndOfCompletions) {
  std::string work_trace;
  for (const char label : std::string("abcdefghijklmnop")) {
    loop.run_in_background(
        BackgroundQueue::kLog, [&, label] { work_trace += label; }, make_recorder(label));
  }
  EXPECT_EQ(work_trace, "");
  scheduler.run_for(1s);
  EXPECT_EQ(work_trace, "abcdefghijklmnop");
  EXPECT_EQ(trace, work_trace);
}

TEST_F(SimulatedEventLoopTest, SlowDiskDelaysOnlyBackgroundWork) {
  loop.set_disk_slow(true);
  loop.run_in_background(BackgroundQueue::kLog, make_recorder('b'), make_recorder('c'));
  loop.start_timer(9ms, make_recorder('a'));
  scheduler.run_for(1s);
  EXPECT_EQ(trace, "abc");
}

TEST_F(SimulatedEventLoopTest, ResumeRunsOverdueTasksInOrder) {
  loop.start_timer(3ms, make_recorder('c'));
  const TimerId cancelled = loop.start_timer(2ms, make_recorder('x'));
  loop.start_timer(1ms, make_recorder('b'));
  loop.post(make_recorder('a'));
  loop.pause();
  scheduler.run_for(1s);
  EXPECT_EQ(trace, "");
  loop.cancel_timer(cancelled);
  loop.post(make_recorder('d'));
  loop.resume();
  scheduler.run_for(0s);
  EXPECT_EQ(trace, "abcd");
  EXPECT_EQ(scheduler.get_time(), 1s);
}

TEST_F(SimulatedEventLoopTest, CrashStopsTasksAndDiscardFreesThem) {
  auto timer = std::make_shared<Timer>(loop, make_recorder('x'));
  const std::weak_ptr<Timer> weak_timer = timer;
  timer->start(1s);
  loop.start_timer(1s, [timer = std::move(timer)] {});
  loop.run_in_background(BackgroundQueue::kLog, [&] { loop.crash(); }, make_recorder('x'));
  loop.run_in_background(BackgroundQueue::kLog, make_recorder('x'), make_recorder('x'));
  scheduler.run_for(2s);
  EXPECT_EQ(trace, "");
  EXPECT_FALSE(weak_timer.expired());
  loop.discard_tasks();
  EXPECT_TRUE(weak_timer.expired());
}

}  // namespace
}  // namespace subspace
