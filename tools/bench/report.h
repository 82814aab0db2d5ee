#pragma once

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
// Requires that the workers have exited.
Report make_report(const Scenario& scenario, uint64_t seed, const SharedState& shared,
                   const RunResult& result);
// Prints the summary, and writes the report or the error unless `report_file` is empty. Returns the
// error or the verdict.
Status publish_report(const StatusOr<Report>& report, const std::string& report_file);

}  // namespace subspace::bench
