#include "server/cpu_binding.h"

#include <pthread.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <thread>

#include "common/check.h"
#include "net/thread_scheduling.h"

namespace subspace {
namespace {

constexpr Duration kHeartbeatInterval = 4ms;
constexpr Duration kHeartbeatTimeout = 6ms;
// Longer than a scheduler tick, for which any thread may keep the CPU.
constexpr Duration kProbeDuration = 5ms;
constexpr Duration kMinProbeCpuTime = kProbeDuration / 10;
constexpr Duration kUnboundDuration = 100ms;
constexpr Duration kWatchdogTimeSlice = 100us;

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

CpuBinding::CpuBinding(EventLoop& loop, std::vector<int> allowed_cpus, int bound_cpu)
    : allowed_cpus_(std::move(allowed_cpus)),
      bound_cpu_(bound_cpu),
      loop_thread_(::gettid()),
      watchdog_timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      heartbeat_timer_(loop,
                       [this] {
                         ++heartbeat_count_;
                         arm_watchdog(kHeartbeatTimeout);
                       }),
      scope_(loop) {
  SUBSPACE_CHECK(watchdog_timer_.is_open());
  SUBSPACE_CHECK(::pthread_getcpuclockid(::pthread_self(), &loop_cpu_clock_) == 0);
  scope_.run_in_background(
      BackgroundQueue::kLog, [] { return ::gettid(); },
      [this](pid_t log_thread) { bind_threads(log_thread); });
}

CpuBinding::~CpuBinding() {
  is_stopping_ = true;
  arm_watchdog(1ms);
}

// All nodes sync at the same time, so log threads that migrate would queue behind each other.
void CpuBinding::bind_threads(pid_t log_thread) {
  log_thread_ = log_thread;
  move_threads({&bound_cpu_, 1});
  if (allowed_cpus_.size() == 1) return;
  watchdog_.submit([this] { run_watchdog(); });
  heartbeat_timer_.start_periodic(kHeartbeatInterval);
  arm_watchdog(kHeartbeatTimeout);
}

// The timer repeats, because a loop that was running at one probe may stall before its heartbeat.
void CpuBinding::arm_watchdog(Duration delay) {
  const timespec period{.tv_nsec = delay / 1ns};
  const itimerspec schedule{.it_interval = period, .it_value = period};
  SUBSPACE_CHECK(::timerfd_settime(watchdog_timer_.get(), 0, &schedule, nullptr) == 0);
}

void CpuBinding::run_watchdog() {
  std::vector<int> other_cpus = allowed_cpus_;
  std::erase(other_cpus, bound_cpu_);
  set_thread_affinity(other_cpus).IgnoreError();
  set_thread_time_slice(kWatchdogTimeSlice);
  while (!is_stopping_) {
    uint64_t expiry_count = 0;
    if (::read(watchdog_timer_.get(), &expiry_count, sizeof(expiry_count)) < 0) continue;
    if (is_stopping_ || !probe_for_stall()) continue;
    // The first call migrates the threads. The second lets them return once their CPU is free.
    move_threads(other_cpus);
    move_threads(allowed_cpus_);
    std::this_thread::sleep_for(kUnboundDuration);
    move_threads({&bound_cpu_, 1});
  }
}

// An idle loop has heartbeats, and one in a long iteration uses CPU time.
bool CpuBinding::probe_for_stall() const {
  const uint64_t initial_heartbeat_count = heartbeat_count_;
  const Duration initial_cpu_time = read_clock(loop_cpu_clock_);
  std::this_thread::sleep_for(kProbeDuration);
  return heartbeat_count_ == initial_heartbeat_count &&
         read_clock(loop_cpu_clock_) - initial_cpu_time < kMinProbeCpuTime;
}

// This fails only if the CPUs have since been taken from the process.
void CpuBinding::move_threads(std::span<const int> cpus) const {
  for (const pid_t thread : {loop_thread_, log_thread_}) {
    set_thread_affinity(cpus, thread).IgnoreError();
  }
}

}  // namespace subspace
