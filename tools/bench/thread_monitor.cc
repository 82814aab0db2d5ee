#include "bench/thread_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "bench/random.h"
#include "net/socket.h"

namespace subspace::bench {
namespace {

// Empty if the thread has ended.
std::string read_proc_file(const std::string& path) {
  const UniqueDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> buffer;
  const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
  return size <= 0 ? std::string() : std::string(buffer.data(), size);
}

std::vector<absl::string_view> split_fields(std::string_view text) {
  return absl::StrSplit(absl::string_view(text.data(), text.size()), ' ', absl::SkipEmpty());
}

}  // namespace

std::optional<ThreadStat> parse_thread_stat(std::string_view text) {
  // Indexes among the fields after the name, which may itself contain spaces and parentheses.
  constexpr size_t kUserTicksIndex = 11;
  constexpr size_t kKernelTicksIndex = 12;
  const size_t name_start = text.find('(');
  const size_t name_end = text.rfind(')');
  if (name_end == std::string_view::npos || name_start > name_end) return std::nullopt;
  const auto fields = split_fields(text.substr(name_end + 1));
  ThreadStat stat{.name = std::string(text.substr(name_start + 1, name_end - name_start - 1))};
  if (fields.size() <= kKernelTicksIndex ||
      !absl::SimpleAtoi(fields[kUserTicksIndex], &stat.user_ticks) ||
      !absl::SimpleAtoi(fields[kKernelTicksIndex], &stat.kernel_ticks)) {
    return std::nullopt;
  }
  stat.state = fields.front().front();
  return stat;
}

void ThreadMonitor::poll_states() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  const double elapsed_s = (now - std::exchange(poll_time_, now)) / kSecond;
  for (auto& [directory, thread] : threads_by_directory_) {
    const auto stat = parse_thread_stat(read_proc_file(directory + "/stat"));
    if (stat && stat->state == 'D') thread.disk_s += elapsed_s;
  }
}

const ThreadUsage& ThreadMonitor::sample_usage(const std::vector<MonitoredProcess>& processes) {
  poll_states();
  const double elapsed_s = (poll_time_ - std::exchange(sample_time_, poll_time_)) / kSecond;
  const auto previous_threads = std::exchange(threads_by_directory_, {});
  for (const MonitoredProcess& process : processes) {
    const std::string main_name =
        read_thread(fmt::format("/proc/{}", process.pid)).value_or(Thread()).stat.name;
    std::error_code error;
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process.pid), error);
         !error && task != end(task); task.increment(error)) {
      const std::optional<Thread> thread = read_thread(task->path());
      if (!thread) continue;
      threads_by_directory_[task->path()] = *thread;
      const auto previous = previous_threads.find(task->path());
      if (previous == previous_threads.end()) continue;
      // A thread without a name of its own has inherited that of the main thread.
      const bool is_unnamed =
          thread->stat.name == main_name && task->path().filename() != std::to_string(process.pid);
      add_interval(previous->second, *thread, elapsed_s,
                   usage_[{process.node, process.is_gateway_only,
                           is_unnamed ? "unnamed" : thread->stat.name}]);
    }
  }
  return usage_;
}

std::optional<ThreadMonitor::Thread> ThreadMonitor::read_thread(const std::string& directory) {
  const auto stat = parse_thread_stat(read_proc_file(directory + "/stat"));
  const std::string schedstat = read_proc_file(directory + "/schedstat");
  const auto fields = split_fields(schedstat);
  double run_ns = 0;
  double runnable_ns = 0;
  if (!stat || fields.size() < 2 || !absl::SimpleAtod(fields[0], &run_ns) ||
      !absl::SimpleAtod(fields[1], &runnable_ns)) {
    return std::nullopt;
  }
  return Thread{.stat = *stat, .run_s = run_ns / 1e9, .runnable_s = runnable_ns / 1e9};
}

void ThreadMonitor::add_interval(const Thread& first, const Thread& last, double elapsed_s,
                                 ThreadTimes& times) {
  const double run_s = last.run_s - first.run_s;
  const double runnable_s = last.runnable_s - first.runnable_s;
  const auto kernel_ticks = static_cast<double>(last.stat.kernel_ticks - first.stat.kernel_ticks);
  const auto user_ticks = static_cast<double>(last.stat.user_ticks - first.stat.user_ticks);
  const double kernel_s = run_s * kernel_ticks / std::max(user_ticks + kernel_ticks, 1.0);
  times[ThreadState::kUser] += run_s - kernel_s;
  times[ThreadState::kKernel] += kernel_s;
  times[ThreadState::kRunnable] += runnable_s;
  times[ThreadState::kDisk] += first.disk_s;
  // It may be negative for one interval, since the disk time is an estimate.
  times[ThreadState::kIdle] += elapsed_s - run_s - runnable_s - first.disk_s;
}

}  // namespace subspace::bench
