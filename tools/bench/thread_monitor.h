#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/enum_array.h"
#include "common/time.h"

namespace subspace::bench {

enum class ThreadState { kUser, kKernel, kDisk, kRunnable, kIdle, kCount };
inline constexpr EnumNames<ThreadState> kThreadStateNames{"user", "kernel", "disk", "runnable",
                                                          "idle"};
// Seconds in each state. Their sum is the observed lifetime.
using ThreadTimes = EnumArray<ThreadState, double>;

// All threads of one name in one node or bot worker, across its restarts.
struct ThreadKey {
  auto operator<=>(const ThreadKey&) const = default;

  uint32_t node = 0;
  bool is_gateway_only = false;
  std::string name;
};
using ThreadUsage = std::map<ThreadKey, ThreadTimes>;

struct MonitoredProcess {
  pid_t pid = 0;
  uint32_t node = 0;
  bool is_gateway_only = false;
};

// The fields of /proc/PID/task/TID/stat that the monitor uses.
struct ThreadStat {
  std::string name;
  char state = 0;
  uint64_t user_ticks = 0;
  uint64_t kernel_ticks = 0;
};
std::optional<ThreadStat> parse_thread_stat(std::string_view text);

// Accounts for the time of other processes' threads, from /proc alone. Run time and run-queue time
// are exact. The kernel's tick counts divide the run time, and polls estimate the disk time.
class ThreadMonitor {
 public:
  // Charges the time since the previous poll as disk time to each thread in uninterruptible sleep.
  void poll_states();
  // Totals since each thread was first seen, including threads that have ended.
  const ThreadUsage& sample_usage(const std::vector<MonitoredProcess>& processes);

 private:
  struct Thread {
    ThreadStat stat;
    double run_s = 0;
    double runnable_s = 0;
    // Since the previous sample.
    double disk_s = 0;
  };

  static std::optional<Thread> read_thread(const std::string& directory);
  static void add_interval(const Thread& first, const Thread& last, double elapsed_s,
                           ThreadTimes& times);

  std::map<std::string, Thread> threads_by_directory_;
  ThreadUsage usage_;
  MonotonicTime sample_time_;
  MonotonicTime poll_time_;
};

}  // namespace subspace::bench
