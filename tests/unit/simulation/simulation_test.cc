#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/check.h"
#include "simulation/campaign.h"
#include "simulation/seed_run.h"

namespace subspace {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;

// The runs in between leave the heap in another state, which exposes a dependence on addresses.
TEST(SeedRunTest, ReplaysExactly) {
  const std::vector<RunResult> results = {run_seed(101), run_seed(102), run_seed(103)};
  EXPECT_NE(results[0].trace_hash, results[1].trace_hash);
  for (size_t index = 0; index < results.size(); ++index) {
    const RunResult replay = run_seed(101 + index);
    EXPECT_EQ(replay.trace_hash, results[index].trace_hash) << "seed " << 101 + index;
    EXPECT_EQ(replay.counts, results[index].counts) << "seed " << 101 + index;
  }
}

TEST(CampaignTest, ReportsCrashAndFailureAndContinues) {
  const auto run_fake_seed = [](uint64_t seed) {
    SUBSPACE_CHECK(seed != 2);
    RunResult result{.counts = {{"path.common", seed}, {"path.rare", 0}}};
    if (seed == 3) result.failures.emplace_back("first line\nsecond line");
    return result;
  };
  CampaignSummary summary;
  std::map<uint64_t, RunResult> results;
  run_campaign({.first_seed = 1, .last_seed = 5, .job_count = 2}, run_fake_seed,
               [&](uint64_t seed, const RunResult& result) {
                 results[seed] = result;
                 summary.add_result(seed, result);
               });

  EXPECT_THAT(results[2].failures, ElementsAre(HasSubstr("seed != 2")));
  EXPECT_THAT(results[3].failures, ElementsAre("first line second line"));
  EXPECT_THAT(summary.format_report(), ContainsRegex("path.common +13 +4\n"));
  EXPECT_THAT(summary.format_report(),
              HasSubstr("unreached: path.rare\nfailed seeds: 2 3\n3 of 5 seeds passed\n"));
}

}  // namespace
}  // namespace subspace
