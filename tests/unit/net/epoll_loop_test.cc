#include "net/epoll_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <csignal>
#include <future>
#include <map>
#include <thread>

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(TimerQueueTest, MatchesAnOrderedMap) {
  std::mt19937 random(1);
  TimerQueue queue;
  std::map<std::pair<MonotonicTime, int>, TimerId> expected;
  int fired_index = -1;
  for (int index = 0; index < 20'000; ++index) {
    const MonotonicTime deadline(Duration(random() % 1000));
    expected[{deadline, index}] = TimerId(index);
    queue.add(TimerId(index), deadline, [&, index] { fired_index = index; });
    const auto cancelled = expected.lower_bound({MonotonicTime(Duration(random() % 1300)), 0});
    if (cancelled == expected.end()) continue;
    queue.cancel(cancelled->second);
    expected.erase(cancelled);
  }
  for (const auto& [key, id] : expected) {
    ASSERT_FALSE(queue.pop_expired(key.first));
    queue.pop_expired(key.first + 1ns)();
    ASSERT_EQ(fired_index, key.second);
  }
  EXPECT_FALSE(queue.find_next_deadline());
}

TEST(TimerQueueTest, MatchesAnOrderedMapWhileTimeAdvances) {
  std::mt19937_64 random(1);
  TimerQueue queue;
  std::map<std::pair<MonotonicTime, int>, TimerId> expected;
  int fired_index = -1;
  MonotonicTime now(-1s);
  const auto draw_time = [&] { return now + Duration(random() >> (24 + random() % 30)) - 1ms; };
  for (int index = 0; index < 50'000; ++index) {
    const MonotonicTime deadline = index % 1000 == 0 ? MonotonicTime::max() : draw_time();
    expected[{deadline, index}] = TimerId(index);
    queue.add(TimerId(index), deadline, [&, index] { fired_index = index; });
    const auto cancelled = expected.lower_bound({draw_time(), 0});
    if (cancelled != expected.end() && random() % 10 < uint64_t{index / 5000U}) {
      queue.cancel(cancelled->second);
      expected.erase(cancelled);
    }
    now += Duration(random() % 300'000);
    for (; !expected.empty() && expected.begin()->first.first < now;
         expected.erase(expected.begin())) {
      queue.pop_expired(now)();
      ASSERT_EQ(fired_index, expected.begin()->first.second);
    }
    ASSERT_EQ(queue.find_next_deadline(),
              expected.empty() ? std::nullopt : std::optional(expected.begin()->first.first));
  }
}

TEST(EpollLoopTest, TimerFiresAfterItsDelayUnlessCancelled) {
  EpollLoop loop;
  const MonotonicTime start_time = loop.get_time();
  loop.cancel_timer(loop.start_timer(100us, [] { ADD_FAILURE(); }));
  loop.start_timer(Duration::max(), [] { ADD_FAILURE(); });
  loop.start_timer(300us, [&] { loop.stop(); });
  loop.run();
  EXPECT_GE(loop.get_time() - start_time, 300us);
}

TEST(EpollLoopTest, BoundedIterationsServeReadyDescriptorsInTurn) {
  struct CountingHandler final : DescriptorHandler {
    void on_ready(uint32_t) override { ++call_count; }
    const UniqueDescriptor descriptor{eventfd(1, EFD_CLOEXEC)};
    int call_count = 0;
  };
  std::array<CountingHandler, 6> handlers;
  EpollLoop loop;
  for (auto& handler : handlers) loop.watch_descriptor(handler.descriptor.get(), EPOLLIN, handler);
  for (int iteration = 0; iteration < 3; ++iteration) EXPECT_TRUE(loop.run_once(0s, 2));
  for (const auto& handler : handlers) EXPECT_EQ(handler.call_count, 1);
  EXPECT_FALSE(loop.run_once(0s, 7));
}

TEST(EpollLoopTest, CoalescingServesSeveralTimersInOneIteration) {
  EpollLoop loop;
  int expired_count = 0;
  loop.coalesce_wakeups_until(loop.get_time() + 1h);
  // On a loaded machine, the first timer may expire before the loop starts to wait.
  for (int attempt = 0; attempt < 100 && expired_count < 2; ++attempt) {
    expired_count = 0;
    loop.start_timer(1ms, [&] { ++expired_count; });
    const TimerId second_timer = loop.start_timer(3ms, [&] { ++expired_count; });
    loop.run_once(1h);
    loop.cancel_timer(second_timer);
  }
  EXPECT_EQ(expired_count, 2);
}

TEST(EpollLoopTest, PacedLoopWakesForTheResultOfARead) {
  EpollLoop loop;
  loop.pace_wakeups(1h, loop.get_time() + 1h);
  bool has_result = false;
  loop.run_in_background(BackgroundQueue::kRead, [] {}, [&] { has_result = true; });
  const MonotonicTime deadline = loop.get_time() + 20s;
  while (!has_result) loop.run_once(20s);
  EXPECT_LT(loop.get_time(), deadline);
}

TEST(EpollLoopTest, PacedLoopRunsSubmittedTasksAtItsTick) {
  EpollLoop loop;
  loop.run_once(0s);
  const MonotonicTime tick_time = loop.get_time() + 50ms;
  loop.pace_wakeups(1h, tick_time);
  std::optional<MonotonicTime> run_time;
  std::thread([&] { loop.submit([&] { run_time = loop.get_time(); }); }).join();
  loop.run_once(1h);
  ASSERT_TRUE(run_time.has_value());
  EXPECT_GE(*run_time, tick_time);
}

TEST(EpollLoopTest, NoSubmittedTaskIsLostWhenPacingEnds) {
  EpollLoop loop;
  std::atomic<int> run_count = 0;
  std::thread sender([&] {
    for (int index = 0; index < 1000; ++index) {
      loop.submit([&, index] {
        loop.pace_wakeups(50us, loop.get_time() + index % 7 * 20us);
        ++run_count;
        run_count.notify_one();
      });
      run_count.wait(index);
    }
    loop.stop();
  });
  loop.run();
  sender.join();
  EXPECT_EQ(run_count, 1000);
}

TEST(EpollLoopTest, PostedTasksRunInThisIterationAndZeroDelayTimersInTheNext) {
  EpollLoop loop;
  std::string order;
  loop.start_timer(0s, [&] {
    loop.start_timer(0s, [&] { order += 't'; });
    loop.post([&] { loop.post([&] { order += 'p'; }); });
  });
  loop.run_once(0s);
  EXPECT_EQ(order, "p");
  loop.run_once(0s);
  EXPECT_EQ(order, "pt");
}

TEST(EpollLoopTest, ClassTimersRunLastAndStarveNothing) {
  EpollLoop loop;
  std::string order;
  std::function<void()> run_slice = [&] {
    order += 'b';
    loop.start_class_timer(SchedulingClass::kFarUpdate, 0s, run_slice);
  };
  loop.cancel_timer(loop.start_class_timer(SchedulingClass::kFarUpdate, 0s, [] { ADD_FAILURE(); }));
  loop.start_class_timer(SchedulingClass::kFarUpdate, 0s, run_slice);
  loop.start_timer(0s, [&] { loop.post([&] { order += 'p'; }); });
  loop.start_class_timer(SchedulingClass::kFarUpdate, 1ms,
                         [&] { loop.start_timer(0s, [&] { loop.stop(); }); });
  loop.run();
  EXPECT_EQ(order.substr(0, 2), "pb");
}

TEST(EpollLoopTest, RepostingTaskDoesNotStarveTimers) {
  EpollLoop loop;
  int run_count = 0;
  std::function<void()> repost = [&] {
    ++run_count;
    loop.post(repost);
  };
  loop.post(repost);
  loop.start_timer(1ms, [&] { loop.stop(); });
  loop.run();
  EXPECT_GT(run_count, 1);
}

TEST(EpollLoopTest, BackgroundQueuesAreOrderedAndIndependent) {
  std::promise<void> unblocked;
  std::string order;
  EpollLoop loop;
  loop.run_in_background(
      BackgroundQueue::kLog, [future = unblocked.get_future()] { future.wait(); },
      [&] { order += 'a'; });
  loop.run_in_background(BackgroundQueue::kLog, [] {}, [&] { loop.stop(); });
  loop.run_in_background(
      BackgroundQueue::kRead, [] {},
      [&] {
        order += 'b';
        unblocked.set_value();
      });
  loop.run();
  EXPECT_EQ(order, "ba");
}

TEST(EpollLoopTest, DestructorFinishesBackgroundWork) {
  int work_count = 0;
  {
    EpollLoop loop;
    for (int index = 0; index < 100; ++index) {
      loop.run_in_background(BackgroundQueue::kStore, [&] { ++work_count; }, [] { ADD_FAILURE(); });
    }
  }
  EXPECT_EQ(work_count, 100);
}

TEST(EpollLoopTest, RunsTasksFromAnotherThreadInOrder) {
  EpollLoop loop;
  int run_count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < 10'000; ++index) {
      loop.submit([&, index] { EXPECT_EQ(run_count++, index); });
    }
    loop.submit([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(run_count, 10'000);
}

TEST(EpollLoopTest, RunsSignalHandlersOnTheLoop) {
  EpollLoop loop;
  int signal_count = 0;
  loop.handle_signal(SIGUSR1, [&] { ++signal_count; });
  raise(SIGUSR1);
  EXPECT_EQ(signal_count, 0);
  loop.run_once(60s);
  EXPECT_EQ(signal_count, 1);
}

}  // namespace
}  // namespace subspace
