#pragma once

#include <atomic>
#include <cstdint>

namespace subspace {

// On a background thread, the count of finished jobs that a watchdog reads. Otherwise null.
inline thread_local std::atomic<uint64_t>* thread_progress_counter = nullptr;

// Counts a blocking step as a finished job, so that a job of many slow steps is not taken for a
// hang.
inline void record_thread_progress() {
  if (thread_progress_counter != nullptr) ++*thread_progress_counter;
}

}  // namespace subspace
