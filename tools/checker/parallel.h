#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace subspace::checker {

// Calls `function(index, thread_index)` for each index below `count`. The calling thread has
// thread_index 0.
template <typename Function>
void run_on_threads(size_t thread_count, size_t count, const Function& function) {
  // Batches keep millions of short calls from contending for `next_index`.
  const size_t batch_size = count / 65'536 + 1;
  std::atomic<size_t> next_index = 0;
  const auto run_batches = [&](size_t thread_index) {
    for (size_t first = next_index.fetch_add(batch_size); first < count;
         first = next_index.fetch_add(batch_size)) {
      const size_t end = std::min(first + batch_size, count);
      for (size_t index = first; index < end; ++index) function(index, thread_index);
    }
  };
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < std::min(thread_count, count); ++index) {
    threads.emplace_back(run_batches, index);
  }
  run_batches(0);
}

}  // namespace subspace::checker
