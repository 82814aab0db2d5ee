#include "common/class_scheduler.h"

#include <algorithm>
#include <deque>

#include <gtest/gtest.h>

#include "common/time_slice.h"
#include "common/timer.h"
#include "support/simulated_event_loop.h"

namespace subspace {
namespace {

struct ClassSchedulerTest : testing::Test {
  using enum SchedulingClass;

  // Runs tasks that each take `cost`, with `interval` between them.
  Timer& start_load(SchedulingClass scheduling_class, Duration cost, Duration interval = {}) {
    const auto run_task = [=, this, index = timers.size()] {
      loop.consume_cpu_time(cost);
      timers[index].start(interval);
    };
    timers.emplace_back(loop, run_task, scheduling_class).start({});
    return timers.back();
  }

  double get_seconds(SchedulingClass scheduling_class) const {
    return loop.get_class_time(scheduling_class) / 1.0s;
  }

  Scheduler scheduler{1};
  SimulatedEventLoop loop{scheduler};
  std::deque<Timer> timers;
};

TEST_F(ClassSchedulerTest, DividesTheLoopBySharesWhateverTheTaskDurations) {
  start_load(kNearUpdate, 50us);
  start_load(kNearUpdate, 50us);
  start_load(kFarUpdate, 2ms);
  start_load(kRead, 400us);
  scheduler.run_for(1s);
  EXPECT_NEAR(get_seconds(kNearUpdate), 16.0 / 22, 0.01);
  EXPECT_NEAR(get_seconds(kFarUpdate), 4.0 / 22, 0.01);
  EXPECT_NEAR(get_seconds(kRead), 2.0 / 22, 0.01);
  EXPECT_EQ(get_seconds(kUrgent), 0);
}

TEST_F(ClassSchedulerTest, IdleClassLeavesItsShareAndSavesUpNone) {
  start_load(kBackground, 1ms);
  scheduler.run_for(1s);
  EXPECT_NEAR(get_seconds(kBackground), 1, 0.02);
  start_load(kRead, 1ms);
  scheduler.run_for(1s);
  EXPECT_NEAR(get_seconds(kRead), 0.5, 0.01);
  EXPECT_NEAR(loop.get_busy_time() / 1.0s, 2, 0.02);
}

TEST_F(ClassSchedulerTest, UrgentWorkWaitsForOneQuantumAtMost) {
  for (int index = 0; index < 100; ++index) start_load(index % 2 ? kLanding : kFarUpdate, 100us);
  Duration max_delay{};
  MonotonicTime deadline = loop.get_time() + 1ms;
  int expiry_count = 0;
  Timer probe(loop, [&] {
    max_delay = std::max(max_delay, loop.get_time() - deadline);
    deadline = loop.get_time() + 1ms;
    ++expiry_count;
  });
  probe.start_periodic(1ms);
  scheduler.run_for(1s);
  EXPECT_GT(expiry_count, 800);
  EXPECT_LE(max_delay, ClassScheduler::kMinQuantum + 100us);
}

TEST_F(ClassSchedulerTest, SaturatingUrgentWorkStarvesNoClass) {
  start_load(kUrgent, 10ms);
  start_load(kNearUpdate, 100us);
  start_load(kNearUpdate, 100us);
  scheduler.run_for(1s);
  EXPECT_NEAR(get_seconds(kUrgent), 0.8, 0.02);
  EXPECT_NEAR(get_seconds(kNearUpdate), 0.2, 0.02);
}

TEST_F(ClassSchedulerTest, IterationsStayShortWhileUrgentWorkGrowsWithThem) {
  for (const auto scheduling_class : {kHandshake, kFeed, kLanding, kNearUpdate, kFarUpdate})
    start_load(scheduling_class, 100us);
  MonotonicTime poll_time = loop.get_time();
  Duration iteration{};
  Timer poll_timer(loop, [&] {
    const MonotonicTime now = loop.get_time();
    iteration = now - std::exchange(poll_time, now);
    loop.consume_cpu_time(iteration * 7 / 10);
    poll_timer.start({});
  });
  poll_timer.start({});
  scheduler.run_for(1s);
  EXPECT_LT(iteration, 10ms);
}

TEST_F(ClassSchedulerTest, StoppedTimerLeavesItsQueue) {
  start_load(kLanding, 5ms);
  Timer& stopped = start_load(kLanding, 1s);
  scheduler.run_for(1ms);
  stopped.stop();
  scheduler.run_for(100ms);
  EXPECT_NEAR(get_seconds(kLanding), 0.1, 0.01);
}

TEST_F(ClassSchedulerTest, SliceExpiresOnAThrottledCpu) {
  loop.set_operation_cost(TimeSlice::kDuration / 10);
  int step_count = 1;
  loop.post([&] {
    for (const TimeSlice slice(loop); !slice.has_expired();) ++step_count;
  });
  scheduler.run_for(1s);
  EXPECT_EQ(step_count, 10);
  const MonotonicTime time_outside_tasks = loop.get_time();
  EXPECT_EQ(loop.get_time(), time_outside_tasks);
}

}  // namespace
}  // namespace subspace
