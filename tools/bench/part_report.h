#pragma once

#include "bench/report.h"
#include "bench/report_json.h"

namespace subspace::bench {

// Adds "parts" to the report of a partitioned run. One part's also gets "raw", which holds the
// histograms and samples that merge_reports() needs, since quantiles cannot be combined.
void add_part_sections(const Scenario& scenario, const SharedState& shared, const RunResult& result,
                       Json& report);

// Combines the reports of all parts of one run, and of any observers. If `record_directories` is
// not empty, it checks those records together, and requires one per part unless `is_sample`.
// Otherwise it adds up the parts' own checks, which are samples.
StatusOr<Report> merge_reports(const std::vector<std::string>& report_files,
                               const std::vector<std::string>& record_directories, bool is_sample);

}  // namespace subspace::bench
