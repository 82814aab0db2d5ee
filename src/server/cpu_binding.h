#pragma once

#include <sys/types.h>

#include <atomic>
#include <span>
#include <vector>

#include "common/task_scope.h"
#include "common/timer.h"
#include "net/background_thread.h"
#include "net/epoll_loop.h"

namespace subspace {

// Binds an event loop and its log thread to one CPU. The kernel cannot move a bound thread away
// from a process of higher priority, so a watchdog thread does that when the loop stalls, and binds
// both again shortly after (journal/background-scheduling.md).
class CpuBinding {
 public:
  // Call on the loop's thread. `bound_cpu` is one of `allowed_cpus`.
  CpuBinding(EventLoop& loop, std::vector<int> allowed_cpus, int bound_cpu);
  ~CpuBinding();

 private:
  void bind_threads(pid_t log_thread);
  void arm_watchdog(Duration delay);
  void run_watchdog();
  bool probe_for_stall() const;
  void move_threads(std::span<const int> cpus) const;

  const std::vector<int> allowed_cpus_;
  const int bound_cpu_;
  const pid_t loop_thread_;
  pid_t log_thread_ = 0;
  clockid_t loop_cpu_clock_ = 0;
  // A timerfd, which expires only if a heartbeat is late.
  UniqueDescriptor watchdog_timer_;
  Timer heartbeat_timer_;
  std::atomic<uint64_t> heartbeat_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  BackgroundThread watchdog_{"watchdog"};
  TaskScope scope_;
};

}  // namespace subspace
