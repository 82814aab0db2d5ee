#pragma once

#include <span>
#include <vector>

#include "common/status.h"
#include "common/time.h"

// These functions concern the calling thread, and the threads that it starts later.

namespace subspace {

// In ascending order, and never empty.
std::vector<int> get_thread_affinity();
Status set_thread_affinity(std::span<const int> cpus);
// Concerns all threads of the process except the calling one.
void set_affinity_of_other_threads(std::span<const int> cpus);

// A thread that wakes preempts one with a longer time slice. Linux before 6.12 ignores the slice.
void set_thread_time_slice(Duration time_slice);
// For background work, which at a loop's priority takes half of that loop's CPU.
void lower_thread_priority();
// Uses only CPU time that no other thread wants, but counts toward a CPU quota. The thread keeps
// that priority.
void spin_at_idle_priority(MonotonicTime end_time);

}  // namespace subspace
