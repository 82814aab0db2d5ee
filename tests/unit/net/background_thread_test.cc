#include "net/background_thread.h"

#include <chrono>
#include <future>

#include <gtest/gtest.h>

#include "common/time.h"

namespace subspace {
namespace {

TEST(BackgroundThreadTest, JobThatUsesTheCpuMakesProgress) {
  std::promise<bool> has_progressed;
  BackgroundThread thread("test");
  thread.submit([&] {
    const uint64_t initial_count = thread.get_finished_count();
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (thread.get_finished_count() == initial_count &&
           std::chrono::steady_clock::now() < deadline) {
    }
    has_progressed.set_value(thread.get_finished_count() > initial_count);
  });
  EXPECT_TRUE(has_progressed.get_future().get());
}

TEST(BackgroundThreadTest, BlockedJobMakesNoProgress) {
  std::promise<void> release;
  BackgroundThread thread("test");
  thread.submit([future = release.get_future()] { future.wait(); });
  std::this_thread::sleep_for(300ms);
  // The start of the thread may be charged one step.
  EXPECT_LE(thread.get_finished_count(), 1);
  release.set_value();
}

}  // namespace
}  // namespace subspace
