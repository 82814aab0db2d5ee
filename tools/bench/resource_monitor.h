#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <vector>

#include "bench/thread_monitor.h"

namespace subspace::bench {

struct ProcessUsage {
  // User and system time of all threads, including that of processes which have ended.
  double cpu_s = 0;
  // Resident anonymous and shared memory, plus swap: everything but file-backed pages.
  uint64_t memory_bytes = 0;
  ThreadUsage threads;
};

// The CPU time per second of the process that used the most between two samples.
double find_busiest_process_cores(const ProcessUsage& first, const ProcessUsage& last,
                                  double elapsed_s);

// Sums the usage of a changing set of processes.
class ProcessMonitor {
 public:
  ProcessUsage sample_usage(const std::vector<MonitoredProcess>& processes);
  void poll_thread_states() { thread_monitor_.poll_states(); }

 private:
  std::map<pid_t, double> cpu_s_by_pid_;
  ThreadMonitor thread_monitor_;
};

// User and system time of all threads. Empty if the process has ended.
std::optional<double> read_cpu_time_s(pid_t pid);

// The time for which a hypervisor has withheld this machine's CPUs, summed over them.
double read_steal_time_s();

// The allocated size of the files under `directory`, which may change meanwhile.
uint64_t measure_disk_bytes(const std::filesystem::path& directory);

}  // namespace subspace::bench
