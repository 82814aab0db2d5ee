#include "net/thread_scheduling.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <string>

#include "common/check.h"

namespace subspace {
namespace {

// The argument of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

bool try_set_affinity(pid_t thread, std::span<const int> cpus) {
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  return ::sched_setaffinity(thread, sizeof(cpu_set), &cpu_set) == 0;
}

}  // namespace

std::vector<int> get_thread_affinity() {
  cpu_set_t cpu_set;
  SUBSPACE_CHECK(::sched_getaffinity(0, sizeof(cpu_set), &cpu_set) == 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) cpus.push_back(cpu);
  }
  return cpus;
}

Status set_thread_affinity(std::span<const int> cpus) {
  if (try_set_affinity(::gettid(), cpus)) return {};
  return absl::ErrnoToStatus(errno, "cannot run on the configured CPUs");
}

void set_affinity_of_other_threads(std::span<const int> cpus) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", error)) {
    const pid_t thread = std::stoi(entry.path().filename());
    // It fails for a thread that has just ended.
    if (thread != ::gettid()) try_set_affinity(thread, cpus);
  }
}

void set_thread_time_slice(Duration time_slice) {
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_ns = time_slice / 1ns;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void lower_thread_priority() {
  constexpr int kNiceIncrement = 5;
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
}

void spin_at_idle_priority(MonotonicTime end_time) {
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_IDLE, &parameters);
  while (std::chrono::steady_clock::now() < end_time) continue;
}

}  // namespace subspace
