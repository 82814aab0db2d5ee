#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "net/epoll_loop.h"

namespace subspace {

// The threads of a process's secondary loops.
class LoopThreads {
 public:
  explicit LoopThreads(EpollLoop& main_loop) : main_loop_(main_loop) {}
  ~LoopThreads() { stop_threads(); }

  // The threads will be named "<role>-0", "<role>-1" and so on.
  std::vector<EpollLoop*> add_loops(std::string_view role, size_t loop_count);
  // They inherit the caller's signal mask and time slice. Thread `index`, in the order of
  // add_loops(), runs on `get_cpus(index)`.
  void start_threads(const std::function<std::vector<int>(size_t index)>& get_cpus);
  // Returns once no secondary loop runs.
  void stop_threads();

 private:
  struct LoopThread {
    std::string name;
    EpollLoop& loop;
    std::thread thread;
  };

  EpollLoop& main_loop_;
  std::vector<LoopThread> threads_;
};

}  // namespace subspace
