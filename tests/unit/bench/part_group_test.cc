#include "bench/part_group.h"

#include <gtest/gtest.h>

#include "bench/update_tag.h"
#include "bench/vessels.h"

namespace subspace::bench {
namespace {

TEST(OffsetBoundsTest, TrueOffsetIsWithinTheUncertainty) {
  constexpr Duration kOffset = -7654321us;
  Random random(3);
  OffsetBounds bounds;
  MonotonicTime now(1h);
  for (int index = 0; index < 40; ++index) {
    const MonotonicTime start = now;
    now += to_duration(random.draw_uniform({0.001, 0.01}));
    const auto remote_time = std::chrono::floor<Milliseconds>(now.time_since_epoch() + kOffset);
    now += to_duration(random.draw_uniform({0.003, 0.05}));
    bounds.add_reading(start, now, remote_time);
    const PartClock clock = bounds.get_estimate();
    ASSERT_LE(std::chrono::abs(clock.offset - kOffset), clock.uncertainty);
  }
  EXPECT_LT(bounds.get_estimate().uncertainty, 5ms);
}

TEST(PartTest, TagFromAClockThatIsAheadHasANegativeAge) {
  const MonotonicTime now(1h);
  EXPECT_NEAR(UpdateTag(now + 2ms, 0s, SubspaceId(1), 0).get_age(now) / 1.0ms, -2, 0.1);
}

TEST(PartTest, EachVesselHasOneImporterWhichAlsoRunsItsOwner) {
  Scenario scenario = read_scenario("scenarios/steady.toml").value();
  scale_scenario(0.005, scenario);
  Plan plan = make_plan(scenario, 1);
  std::vector<int> importer_counts(scenario.universe.vessel_count);
  size_t bot_count = 0;
  for (plan.part = {0, 3}; plan.part.number <= 3; ++plan.part.number) {
    const auto count_importers = [&](size_t index) {
      return (is_imported_by(plan, {0, 2}, index) ? 1 : 0) +
             (is_imported_by(plan, {1, 2}, index) ? 1 : 0);
    };
    for (size_t index = 0; index < importer_counts.size(); ++index)
      importer_counts[index] += count_importers(index);
    for (size_t index = 0; index < plan.accounts.size(); ++index) {
      const AccountPlan& account = plan.accounts[index];
      const int expected_count = plan.is_local_bot(plan.bots[account.bot_index]) ? 1 : 0;
      ASSERT_EQ(count_importers(plan.sites.size() + index), expected_count);
      ASSERT_EQ(count_importers(plan.sites.size() + plan.accounts.size() +
                                account.first_owned_vessel_index + 2),
                expected_count);
    }
    bot_count += plan.count_local_bots();
  }
  EXPECT_EQ(importer_counts, std::vector(importer_counts.size(), 1));
  EXPECT_EQ(bot_count, plan.bots.size());
}

TEST(PartTest, GlobalChannelKeepsItsRateInALargerUniverse) {
  Scenario scenario = read_scenario("scenarios/steady.toml").value();
  scale_scenario(10, scenario);
  EXPECT_NEAR(scenario.chat.shares[ChannelKind::kGlobal], 0.2, 1e-9);
  EXPECT_NEAR(scenario.chat.shares[ChannelKind::kRegional], 9.8, 1e-9);
  EXPECT_EQ(scenario.chat.regional_channel_count, 200);
}

}  // namespace
}  // namespace subspace::bench
