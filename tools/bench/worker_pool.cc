#include "bench/worker_pool.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include <fmt/core.h>

#include "net/descriptor_limit.h"

namespace subspace::bench {
namespace {

Status prepare_worker_process(const std::vector<int>& cpus) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // An inherited socket would keep a proxied link open after the proxy has closed it.
  ::closefrom(STDERR_FILENO + 1);
  raise_descriptor_limit();

  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  if (cpus.empty() || ::sched_setaffinity(0, sizeof(cpu_set), &cpu_set) == 0) return {};
  return absl::ErrnoToStatus(errno, "cannot run on --bot-cpus");
}

}  // namespace

WorkerPool::~WorkerPool() {
  for (const pid_t pid : pids_) ::kill(pid, SIGKILL);
  for (const pid_t pid : pids_) ::waitpid(pid, nullptr, 0);
}

Status WorkerPool::start_workers(size_t worker_count, const std::vector<int>& cpus,
                                 const std::function<Status(size_t)>& run_worker) {
  for (size_t index = 0; index < worker_count; ++index) {
    const pid_t pid = ::fork();
    if (pid < 0) return absl::ErrnoToStatus(errno, "cannot fork a worker");
    if (pid == 0) {
      // Left to the scheduler, workers that sleep briefly end up sharing a CPU.
      const bool has_own_cpu = cpus.size() >= worker_count;
      Status status = prepare_worker_process(has_own_cpu ? std::vector{cpus[index]} : cpus);
      // A new thread has a new heap. Copy-on-write would split the huge pages of the inherited one.
      if (status.ok()) std::thread([&] { status = run_worker(index); }).join();
      if (!status.ok()) fmt::print(stderr, "worker {}: {}\n", index, std::string(status.message()));
      // The coordinator's destructors must not run in this process.
      ::_exit(status.ok() ? 0 : 1);
    }
    pids_.push_back(pid);
  }
  return absl::OkStatus();
}

Status WorkerPool::reap_workers() {
  Status status;
  std::erase_if(pids_, [&](pid_t pid) {
    int wait_status = 0;
    if (::waitpid(pid, &wait_status, WNOHANG) != pid) return false;
    if (WIFSIGNALED(wait_status)) {
      status = absl::InternalError(
          fmt::format("worker process {} ended with signal {}", pid, WTERMSIG(wait_status)));
    } else if (wait_status != 0) {
      status = absl::InternalError(fmt::format("worker process {} failed", pid));
    }
    return true;
  });
  return status;
}

}  // namespace subspace::bench
