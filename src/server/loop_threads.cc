#include "server/loop_threads.h"

#include <pthread.h>

#include <fmt/core.h>

namespace subspace {

std::vector<EpollLoop*> LoopThreads::add_loops(std::string_view role, size_t loop_count) {
  std::vector<EpollLoop*> loops;
  for (size_t index = 0; index < loop_count; ++index) {
    loops.push_back(&main_loop_.add_sibling());
    threads_.push_back({fmt::format("{}-{}", role, index), *loops.back(), {}});
  }
  return loops;
}

void LoopThreads::start_threads() {
  for (LoopThread& entry : threads_) {
    entry.thread = std::thread([&loop = entry.loop] { loop.run(); });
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
