#pragma once

#include "bench/plan.h"
#include "bench/run_result.h"
#include "bench/shared_state.h"

namespace subspace::bench {

struct Report {
  std::string json;
  // A short form for the terminal.
  std::string summary;
  // An error if a guarantee was violated or the bots did not offer the load.
  Status verdict;
};

// Reads a report, and returns format_digest() of it.
StatusOr<std::string> read_digest(const std::string& report_file);
// The JSON for a run that ended without a result.
std::string format_failure_report(const Status& failure);
// Requires that the workers have exited.
Report make_report(const Plan& plan, const SharedState& shared, const RunResult& result);

}  // namespace subspace::bench
