#include "net/thread_pool.h"

#include <chrono>
#include <future>

#include <gtest/gtest.h>

#include "common/time.h"

namespace subspace {
namespace {

TEST(ThreadPoolTest, JobThatUsesTheCpuMakesProgress) {
  std::promise<bool> has_progressed;
  ThreadPool thread("test");
  thread.submit([&] {
    const uint64_t initial_count = thread.get_progress();
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (thread.get_progress() == initial_count && std::chrono::steady_clock::now() < deadline) {
    }
    has_progressed.set_value(thread.get_progress() > initial_count);
  });
  EXPECT_TRUE(has_progressed.get_future().get());
}

TEST(ThreadPoolTest, BlockedJobStopsTheProgressAlthoughOthersFinish) {
  std::promise<void> started;
  std::promise<void> release;
  std::promise<void> finished;
  ThreadPool pool("test", 2);
  pool.submit([&, future = release.get_future()] {
    started.set_value();
    future.wait();
  });
  started.get_future().wait();
  const uint64_t initial_progress = pool.get_progress();
  pool.submit([&] { finished.set_value(); });
  finished.get_future().wait();
  std::this_thread::sleep_for(300ms);
  // The start of the wait may be charged one step.
  EXPECT_LE(pool.get_progress() - initial_progress, 1);
  release.set_value();
}

TEST(ThreadPoolTest, LowPriorityJobsLeaveOneThreadToTheOthers) {
  std::promise<void> release;
  const std::shared_future<void> is_released = release.get_future();
  std::atomic<int> finished_count = 0;
  {
    ThreadPool pool("test", 3);
    for (int count = 0; count < 10; ++count) {
      pool.submit(
          [&, is_released] {
            is_released.wait();
            ++finished_count;
          },
          JobPriority::kLow);
    }
    std::this_thread::sleep_for(50ms);
    pool.submit([&] { release.set_value(); });
  }
  EXPECT_EQ(finished_count, 10);
}

TEST(ThreadPoolTest, HighPriorityJobOvertakesQueuedOnes) {
  std::promise<void> release;
  std::string order;
  {
    ThreadPool pool("test");
    pool.submit([future = release.get_future()] { future.wait(); });
    pool.submit([&] { order += "a"; }, JobPriority::kLow);
    pool.submit([&] { order += "b"; }, JobPriority::kLow);
    pool.submit([&] { order += "c"; });
    release.set_value();
  }
  EXPECT_EQ(order, "cab");
}

}  // namespace
}  // namespace subspace
