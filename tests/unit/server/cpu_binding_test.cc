#include "server/cpu_binding.h"

#include <thread>

#include <gtest/gtest.h>

#include "net/thread_scheduling.h"

namespace subspace {
namespace {

class CpuBindingTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_TRUE(set_thread_affinity(allowed_cpus_).ok()); }

  // A stalled loop alternates between both affinities, so none can be missed for ever.
  static void wait_for_affinity(const std::vector<int>& expected_cpus) {
    while (get_thread_affinity() != expected_cpus) std::this_thread::sleep_for(1ms);
  }

  std::vector<int> get_queue_affinity(BackgroundQueue queue) {
    std::vector<int> cpus;
    loop_.run_in_background(queue, [&] { cpus = get_thread_affinity(); }, [&] { loop_.stop(); });
    loop_.run();
    return cpus;
  }

  std::unique_ptr<CpuBinding> create_binding(int cpu) {
    // Starts the thread, which would otherwise inherit the binding.
    get_queue_affinity(BackgroundQueue::kStore);
    auto binding = std::make_unique<CpuBinding>(loop_, allowed_cpus_, cpu);
    // Completes after the binding's own task.
    get_queue_affinity(BackgroundQueue::kLog);
    return binding;
  }

  const std::vector<int> allowed_cpus_ = get_thread_affinity();
  EpollLoop loop_;
};

TEST_F(CpuBindingTest, BindsOnlyLoopAndLogThread) {
  create_binding(allowed_cpus_.front()).reset();
  const std::vector expected_cpus{allowed_cpus_.front()};
  EXPECT_EQ(get_thread_affinity(), expected_cpus);
  EXPECT_EQ(get_queue_affinity(BackgroundQueue::kLog), expected_cpus);
  EXPECT_EQ(get_queue_affinity(BackgroundQueue::kStore), allowed_cpus_);
}

TEST_F(CpuBindingTest, UnbindsStalledLoopAndBindsItAgain) {
  if (allowed_cpus_.size() < 2) GTEST_SKIP() << "the test needs two CPUs";
  const auto binding = create_binding(allowed_cpus_[1]);
  wait_for_affinity(allowed_cpus_);
  wait_for_affinity({allowed_cpus_[1]});
}

}  // namespace
}  // namespace subspace
