#include "bench/scenario.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include <gmock/gmock.h>

#include "bench/timeline.h"

namespace subspace::bench {
namespace {

using testing::HasSubstr;

constexpr char kMinimalScenario[] = R"([[regions]]
name = "orbit"
share = 1
bodies = ["Earth"]
[[cohorts]]
name = "pilots"
count = 40
actions_per_hour = { chat = 6, launch = 2 }
)";

class ScenarioTest : public testing::Test {
 protected:
  ScenarioTest() { std::filesystem::create_directories(directory_); }
  ~ScenarioTest() override { std::filesystem::remove_all(directory_); }

  StatusOr<Scenario> read_text(const std::string& text, const std::string& name = "test.toml") {
    std::ofstream(directory_ / name) << text;
    return read_scenario(directory_ / name);
  }
  std::string read_error(const std::string& text) {
    return std::string(read_text(text).status().message());
  }

 private:
  std::filesystem::path directory_ =
      fmt::format("{}scenario_test_{}", testing::TempDir(), ::getpid());
};

TEST_F(ScenarioTest, ReadsEveryShippedScenario) {
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("scenarios")) {
    EXPECT_EQ(read_scenario(entry.path()).status(), absl::OkStatus());
    ++file_count;
  }
  EXPECT_GE(file_count, 10);
}

TEST_F(ScenarioTest, ErrorsNameFileLineAndCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"crew_sise = 3", "crew_sise"},
      {"crew_size = 0", "crew_size"},
      {"region = \"mars\"", "\"mars\" is not defined"},
      {"activity = { idle = 0 }", "must have a positive share"},
      {"activity = { idle = 1, sleeping = 1 }", "sleeping"},
      {"warp_rate = { min = 100, max = 10 }", "max"},
      {"steps = [{ at_s = 1, kind = \"dance\" }]", "\"dance\" is not one of"}};
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(read_error(kMinimalScenario + line),
                AllOf(HasSubstr("test.toml:9:"), HasSubstr(cause)));
  }
}

TEST_F(ScenarioTest, RefusesEmptyFileAndBaseCycle) {
  EXPECT_THAT(read_error(""), HasSubstr("regions"));
  EXPECT_THAT(read_error("base = \"test.toml\""), HasSubstr("cycle"));
}

TEST_F(ScenarioTest, MergesCohortsWithBaseByNameDespiteBomAndCrlf) {
  ASSERT_TRUE(read_text(kMinimalScenario, "base.toml").ok());
  const auto scenario = read_text(
      "\xef\xbb\xbf"
      "base = \"base.toml\"\r\n\r\n"
      "cohorts = [{ name = \"pilots\", actions_per_hour = { chat = 9 } },\r\n"
      "           { name = \"others\", is_new = true, count = 2 }]\r\n");
  ASSERT_EQ(scenario.status(), absl::OkStatus());
  ASSERT_EQ(scenario->cohorts.size(), 2);
  EXPECT_EQ(scenario->cohorts[0].count, 40);
  EXPECT_EQ(scenario->cohorts[0].actions_per_hour[Action::kChat], 9);
  EXPECT_EQ(scenario->cohorts[0].actions_per_hour[Action::kLaunch], 2);
}

TEST_F(ScenarioTest, RefusesMisspelledRepeatedAndRedefinedNames) {
  ASSERT_TRUE(read_text(kMinimalScenario, "base.toml").ok());
  const std::pair<std::string, std::string> cases[] = {
      {R"(cohorts = [{ name = "pilot", count = 5 }])", "not one of the base's (pilots)"},
      {R"(regions = [{ name = "orbits", share = 1, bodies = ["Mars"] }])",
       "not one of the base's (orbit)"},
      {R"(cohorts = [{ name = "pilots", is_new = true }])", "the base defines it"},
      {R"(cohorts = [{ name = "", is_new = true, count = 1 }])", "must not be empty"},
      {R"(cohorts = [{ name = "pilots" }, { name = "pilots" }])", "occurs twice"}};
  for (const auto& [line, cause] : cases) {
    EXPECT_THAT(read_error("base = \"base.toml\"\n" + line),
                AllOf(HasSubstr("test.toml:2:"), HasSubstr(cause)));
  }
}

TEST_F(ScenarioTest, ScalingChangesOnlyPopulations) {
  Scenario scenario = read_scenario("scenarios/sleeper.toml").value();
  scale_scenario(0.05, scenario);
  EXPECT_EQ(scenario.universe.vessel_count, 100'000);
  EXPECT_EQ(scenario.cohorts[1].count, 2100);
  EXPECT_EQ(scenario.cohorts[1].subspace_count, 100);
  EXPECT_EQ(scenario.cohorts[1].crew_size, 7);
  EXPECT_EQ(scenario.cohorts[1].actions_per_hour[Action::kChat], 6);
  EXPECT_EQ(scenario.cohorts.back().count, 1);
}

TEST(TimelineTest, SplitsAtWindowsPhasesAndFaults) {
  const Scenario scenario{.duration_s = 50,
                          .phases = {{"late", 40}},
                          .faults = {{.at_s = 28}, {.kind = FaultKind::kAddMachine, .at_s = 45}}};
  using Row = std::tuple<int, int, bool>;
  std::vector<Row> rows;
  for (const Segment& segment : make_segments(scenario))
    rows.emplace_back(segment.start_s, segment.end_s, segment.is_after_fault);
  const std::vector<Row> expected{{0, 28, false},  {28, 30, true},  {30, 33, true},
                                  {33, 40, false}, {40, 45, false}, {45, 50, false}};
  EXPECT_EQ(rows, expected);
}

}  // namespace
}  // namespace subspace::bench
