#pragma once

#include "bench/report_json.h"
#include "bench/thread_monitor.h"

namespace subspace::bench {

// Where the threads' time went between two samples that are `elapsed_s` apart. It has an entry for
// each kind of thread, in descending order of CPU time. "gateway-2" is of the kind "gateway".
Json describe_threads(const ThreadUsage& first, const ThreadUsage& last, double elapsed_s);

// A row for each kind in `threads` that used at least a hundredth of a core or waited for the disk.
std::string format_thread_table(const Json& threads);

}  // namespace subspace::bench
