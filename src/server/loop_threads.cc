#include "server/loop_threads.h"

#include <pthread.h>

#include <fmt/core.h>

#include "net/thread_scheduling.h"

namespace subspace {

std::vector<EpollLoop*> LoopThreads::add_loops(std::string_view role, size_t loop_count) {
  std::vector<EpollLoop*> loops;
  for (size_t index = 0; index < loop_count; ++index) {
    loops.push_back(&main_loop_.add_sibling());
    threads_.push_back({fmt::format("{}-{}", role, index), *loops.back(), {}});
  }
  return loops;
}

void LoopThreads::start_threads(const std::function<std::vector<int>(size_t)>& get_cpus) {
  for (size_t index = 0; index < threads_.size(); ++index) {
    LoopThread& entry = threads_[index];
    entry.thread = std::thread([&loop = entry.loop, cpus = get_cpus(index)] {
      // It fails only if the cpuset has shrunk since the start, and the kernel then chooses a CPU.
      set_thread_affinity(cpus).IgnoreError();
      loop.run();
    });
    pthread_setname_np(entry.thread.native_handle(), entry.name.c_str());
  }
}

void LoopThreads::stop_threads() {
  for (LoopThread& entry : threads_) entry.loop.stop();
  for (LoopThread& entry : threads_) {
    if (entry.thread.joinable()) entry.thread.join();
  }
}

}  // namespace subspace
