#include "checker/findings.h"

#include "checker/parallel.h"

namespace subspace::checker {

void Findings::run_in_parallel(size_t count, const std::function<void(size_t, Findings&)>& check) {
  std::vector<Findings> others(std::max<size_t>(options_.thread_count, 1) - 1, Findings(options_));
  run_on_threads(options_.thread_count, count, [&](size_t index, size_t thread_index) {
    check(index, thread_index == 0 ? *this : others[thread_index - 1]);
  });
  for (const Findings& other : others) {
    result_.violation_count += other.result_.violation_count;
    for (const Violation& violation : other.result_.violations) keep_violation(violation);
    for (const auto& [name, other_count] : other.counts_) add_count(name, other_count);
  }
}

CheckResult Findings::get_result() const {
  CheckResult result = result_;
  for (const auto& [name, count] : counts_) result.counts.emplace(name, count);
  return result;
}

void Findings::keep_violation(const Violation& violation) {
  if (kept_counts_[violation.promise]++ < options_.max_violations_per_promise) {
    result_.violations.push_back(violation);
  }
}

}  // namespace subspace::checker
