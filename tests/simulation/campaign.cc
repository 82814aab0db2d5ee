#include "simulation/campaign.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include <fmt/format.h>

#include "common/check.h"

namespace subspace {
namespace {

// A child writes one tagged line per count and failure. An untagged line is its stderr output.
constexpr std::string_view kCountTag = "@count ";
constexpr std::string_view kFailureTag = "@failure ";

struct Child {
  uint64_t seed = 0;
  int output_descriptor = -1;
};

[[noreturn]] void run_child(const Child& child, uint64_t max_cpu_seconds,
                            const std::function<RunResult(uint64_t)>& run) {
  const rlimit cpu_limit{max_cpu_seconds, max_cpu_seconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  dup2(child.output_descriptor, STDERR_FILENO);
  RunResult result = run(child.seed);
  std::string text;
  for (const auto& [name, count] : result.counts)
    text += fmt::format("{}{} {}\n", kCountTag, name, count);
  for (std::string& failure : result.failures) {
    std::ranges::replace(failure, '\n', ' ');
    text += fmt::format("{}{}\n", kFailureTag, failure);
  }
  fmt::print(stderr, "{}", text);
  _exit(0);
}

RunResult collect_result(const Child& child, int wait_status) {
  std::string output(lseek(child.output_descriptor, 0, SEEK_END), '\0');
  SUBSPACE_CHECK(pread(child.output_descriptor, output.data(), output.size(), 0) ==
                 std::ssize(output));
  close(child.output_descriptor);

  RunResult result;
  std::string error_output;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kCountTag)) {
      const size_t separator = line.rfind(' ');
      result.counts[line.substr(kCountTag.size(), separator - kCountTag.size())] =
          std::stoull(line.substr(separator));
    } else if (line.starts_with(kFailureTag)) {
      result.failures.push_back(line.substr(kFailureTag.size()));
    } else {
      error_output += " " + line;
    }
  }
  if (WIFSIGNALED(wait_status)) {
    result.failures.push_back(
        fmt::format("crash: {}:{}", strsignal(WTERMSIG(wait_status)), error_output));
  } else if (WEXITSTATUS(wait_status) != 0) {
    result.failures.push_back(
        fmt::format("crash: exit status {}:{}", WEXITSTATUS(wait_status), error_output));
  }
  return result;
}

}  // namespace

void run_campaign(const CampaignOptions& options, const std::function<RunResult(uint64_t)>& run,
                  const std::function<void(uint64_t, const RunResult&)>& on_result) {
  std::map<pid_t, Child> children;
  const auto wait_for_child = [&] {
    int wait_status = 0;
    const auto entry = children.extract(wait(&wait_status));
    SUBSPACE_CHECK(!entry.empty());
    on_result(entry.mapped().seed, collect_result(entry.mapped(), wait_status));
  };
  for (uint64_t index = 0; index <= options.last_seed - options.first_seed; ++index) {
    if (children.size() == options.job_count) wait_for_child();
    const Child child{options.first_seed + index, memfd_create("seed-output", 0)};
    const pid_t process_id = fork();
    SUBSPACE_CHECK(child.output_descriptor >= 0 && process_id >= 0);
    if (process_id == 0) run_child(child, options.max_cpu_seconds, run);
    children[process_id] = child;
  }
  while (!children.empty()) wait_for_child();
}

void CampaignSummary::add_result(uint64_t seed, const RunResult& result) {
  ++seed_count_;
  if (!result.failures.empty()) failed_seeds_.insert(seed);
  for (const auto& [name, count] : result.counts) {
    totals_[name] += count;
    if (count > 0) ++reaching_seed_counts_[name];
  }
}

std::string CampaignSummary::format_report() const {
  std::string report = fmt::format("{:<56}{:>14}{:>8}\n", "counter", "total", "seeds");
  std::vector<std::string_view> unreached_names;
  for (const auto& [name, total] : totals_) {
    if (total == 0) {
      unreached_names.push_back(name);
    } else {
      report += fmt::format("{:<56}{:>14}{:>8}\n", name, total, reaching_seed_counts_.at(name));
    }
  }
  if (!unreached_names.empty())
    report += fmt::format("unreached: {}\n", fmt::join(unreached_names, " "));
  if (has_failures()) report += fmt::format("failed seeds: {}\n", fmt::join(failed_seeds_, " "));
  return report +
         fmt::format("{} of {} seeds passed\n", seed_count_ - failed_seeds_.size(), seed_count_);
}

}  // namespace subspace
