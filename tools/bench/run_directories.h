#pragma once

#include "bench/run_options.h"
#include "common/status.h"

namespace subspace::bench {

// In $TMPDIR or /var/tmp. The caller removes it.
StatusOr<std::string> create_temporary_directory();

// Creates the directories for the nodes' data and the record, by default in `temporary_directory`.
// It leaves record_directory empty if nothing is to be recorded.
Status prepare_directories(const std::string& temporary_directory, RunOptions& options);

}  // namespace subspace::bench
