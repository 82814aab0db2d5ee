#include <memory>
#include <optional>

#include <gtest/gtest.h>

#include "common/task_scope.h"
#include "common/timer.h"
#include "support/simulated_event_loop.h"

namespace subspace {
namespace {

struct LoopFixture : testing::Test {
  Scheduler scheduler{1};
  SimulatedEventLoop loop{scheduler};
  int call_count = 0;
};
using TimerTest = LoopFixture;
using TaskScopeTest = LoopFixture;

TEST_F(TimerTest, RestartReplacesTheSchedule) {
  Timer timer(loop, [&] { ++call_count; });
  timer.start_periodic(1ms);
  timer.start(10ms);
  scheduler.run_for(10ms - 1ns);
  EXPECT_EQ(call_count, 0);
  EXPECT_TRUE(timer.is_running());
  scheduler.run_for(1ns);
  EXPECT_EQ(call_count, 1);
  EXPECT_FALSE(timer.is_running());
}

TEST_F(TimerTest, PeriodicTimerCanStopItself) {
  Timer timer(loop, [&] {
    if (++call_count == 3) timer.stop();
  });
  timer.start_periodic(10ms);
  scheduler.run_for(25ms);
  EXPECT_EQ(call_count, 2);
  scheduler.run_for(1s);
  EXPECT_EQ(call_count, 3);
}

TEST_F(TimerTest, DestructorCancels) {
  Timer(loop, [&] { ++call_count; }).start(1ms);
  scheduler.run_for(1s);
  EXPECT_EQ(call_count, 0);
}

TEST_F(TaskScopeTest, PassesMoveOnlyResultToOnDone) {
  TaskScope scope(loop);
  int result = 0;
  scope.run_in_background(
      BackgroundQueue::kRead, [] { return std::make_unique<int>(7); },
      [&](std::unique_ptr<int> value) { result = *value; });
  scheduler.run_for(1s);
  EXPECT_EQ(result, 7);
}

TEST_F(TaskScopeTest, DestructorCancelsCallbacksButNotBackgroundWork) {
  std::optional<TaskScope> scope(loop);
  bool has_work_run = false;
  auto add_calls = scope->guard([&](int count) { call_count += count; });
  add_calls(10);
  scope->post([&] { ++call_count; });
  scope->run_in_background(
      BackgroundQueue::kRead, [&] { return has_work_run = true; }, [&](bool) { ++call_count; });
  scope.reset();
  add_calls(10);
  scheduler.run_for(1s);
  EXPECT_EQ(call_count, 10);
  EXPECT_TRUE(has_work_run);
}

}  // namespace
}  // namespace subspace
