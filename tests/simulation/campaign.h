#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "simulation/run_result.h"

namespace subspace {

struct CampaignOptions {
  // Both are inclusive.
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  size_t job_count = 1;
  // A seed that uses more CPU time fails, which catches endless loops.
  uint64_t max_cpu_seconds = 120;
};

// Runs each seed in a child process, so that a crash fails that seed only. `on_result` runs in the
// calling process, in order of completion.
void run_campaign(const CampaignOptions& options, const std::function<RunResult(uint64_t)>& run,
                  const std::function<void(uint64_t, const RunResult&)>& on_result);

// The sums of many results.
class CampaignSummary {
 public:
  void add_result(uint64_t seed, const RunResult& result);
  bool has_failures() const { return !failed_seeds_.empty(); }
  // Each count with the number of seeds that reached it, then the unreached ones and the failures.
  std::string format_report() const;

 private:
  uint64_t seed_count_ = 0;
  Counts totals_;
  Counts reaching_seed_counts_;
  std::set<uint64_t> failed_seeds_;
};

}  // namespace subspace
