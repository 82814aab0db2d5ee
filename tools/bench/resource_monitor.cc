#include "bench/resource_monitor.h"

#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include <fmt/core.h>

namespace subspace::bench {
namespace {

uint64_t read_memory_bytes(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  uint64_t total_kib = 0;
  for (std::string word; status >> word;) {
    uint64_t kib = 0;
    if (word == "RssAnon:" || word == "RssShmem:" || word == "VmSwap:") status >> kib;
    total_kib += kib;
  }
  return total_kib << 10;
}

}  // namespace

double find_busiest_process_cores(const ProcessUsage& first, const ProcessUsage& last,
                                  double elapsed_s) {
  std::map<uint32_t, double> cpu_s_by_node;
  for (const auto& [usage, sign] : {std::pair{&first, -1}, {&last, 1}}) {
    for (const auto& [key, times] : usage->threads)
      cpu_s_by_node[key.node] += sign * (times[ThreadState::kUser] + times[ThreadState::kKernel]);
  }
  double max_cpu_s = 0;
  for (const auto& [node, cpu_s] : cpu_s_by_node) max_cpu_s = std::max(max_cpu_s, cpu_s);
  return max_cpu_s / elapsed_s;
}

ProcessUsage ProcessMonitor::sample_usage(const std::vector<MonitoredProcess>& processes) {
  ProcessUsage usage{.threads = thread_monitor_.sample_usage(processes)};
  for (const MonitoredProcess& process : processes) {
    if (const auto cpu_s = read_cpu_time_s(process.pid)) cpu_s_by_pid_[process.pid] = *cpu_s;
    usage.memory_bytes += read_memory_bytes(process.pid);
  }
  for (const auto& [pid, cpu_s] : cpu_s_by_pid_) usage.cpu_s += cpu_s;
  return usage;
}

std::optional<double> read_cpu_time_s(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  // Zero would select this process.
  if (pid == 0 || ::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

double read_steal_time_s() {
  constexpr int kStealColumn = 8;
  std::ifstream statistics("/proc/stat");
  std::string label;
  double tick_count = 0;
  statistics >> label;
  for (int column = 1; column <= kStealColumn; ++column) statistics >> tick_count;
  return tick_count / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

uint64_t measure_disk_bytes(const std::filesystem::path& directory) {
  uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error);
       !error && entry != end(entry); entry.increment(error)) {
    struct stat status{};
    if (::stat(entry->path().c_str(), &status) == 0) bytes += status.st_blocks * S_BLKSIZE;
  }
  return bytes;
}

}  // namespace subspace::bench
