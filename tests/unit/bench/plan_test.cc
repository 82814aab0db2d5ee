#include "bench/plan.h"

#include <numeric>
#include <set>

#include <gtest/gtest.h>

#include "bench/outage_cohorts.h"
#include "bench/vessels.h"
#include "bench/worker_assignment.h"
#include "model/version.h"
#include "orbit/trajectory.h"

namespace subspace::bench {
namespace {

constexpr double kViewRadiusM = 25'000;

Plan make_steady_plan(double scale, uint64_t seed = 1) {
  Scenario scenario = read_scenario("scenarios/steady.toml").value();
  scale_scenario(scale, scenario);
  return make_plan(std::move(scenario), seed);
}

double get_distance_m(const Site& site, const Motion& motion, UniverseTime time) {
  return norm(propagate(SolarSystem::get_built_in(), motion, time).position -
              site.get_state(time).position);
}

TEST(PlanTest, WorkersGetEqualPartsOfEachCohort) {
  constexpr size_t kWorkerCount = 11;
  for (const double scale : {0.0002, 0.003, 0.2}) {
    Scenario scenario = read_scenario("scenarios/storm.toml").value();
    scale_scenario(scale, scenario);
    const Plan plan = make_plan(std::move(scenario), 1);
    std::set<const BotPlan*> assigned_bots;
    for (size_t worker_index = 0; worker_index < kWorkerCount; ++worker_index) {
      const std::vector<const BotPlan*> bots = list_worker_bots(plan, worker_index, kWorkerCount);
      EXPECT_FALSE(bots.empty());
      for (const BotPlan* bot : bots) EXPECT_TRUE(assigned_bots.insert(bot).second);
      for (size_t index = 0; index < plan.scenario.cohorts.size(); ++index) {
        const auto share =
            std::ranges::count(plan.bots, index, &BotPlan::cohort_index) / double{kWorkerCount};
        EXPECT_NEAR(std::ranges::count(bots, index, &BotPlan::cohort_index), share, 1);
      }
    }
    EXPECT_EQ(assigned_bots.size(), plan.bots.size());
  }
}

TEST(PlanTest, SteadyHasTheReferencePopulationAndUpdateRate) {
  const Plan plan = make_steady_plan(1);
  std::set<SubspaceId> subspaces;
  double update_rate = 0;
  double delivery_rate = 0;
  std::map<std::pair<SubspaceId, uint32_t>, int> crew_sizes;
  for (const BotPlan& bot : plan.bots) ++crew_sizes[{bot.subspace, bot.site_index}];
  for (const BotPlan& bot : plan.bots) {
    const Cohort& cohort = plan.scenario.cohorts[bot.cohort_index];
    const auto& shares = cohort.activity.values;
    const double rate = std::inner_product(shares.begin(), shares.end(),
                                           cohort.updates_per_second.values.begin(), 0.0) /
                        std::reduce(shares.begin(), shares.end());
    subspaces.insert(bot.subspace);
    update_rate += rate;
    delivery_rate += rate * (crew_sizes[{bot.subspace, bot.site_index}] - 1);
  }
  EXPECT_EQ(plan.bots.size(), 60'000);
  EXPECT_NEAR(subspaces.size(), 20'000, 5);
  EXPECT_NEAR(update_rate, 110'000, 2000);
  EXPECT_NEAR(delivery_rate / update_rate, 5, 0.3);
}

TEST(PlanTest, SeedDeterminesTheVessels) {
  const auto serialize_vessels = [](uint64_t seed) {
    std::string bytes;
    generate_vessels(make_steady_plan(0.001, seed), {},
                     [&](const v1::ImportedVessel& vessel) { vessel.AppendToString(&bytes); });
    return bytes;
  };
  EXPECT_TRUE(serialize_vessels(7) == serialize_vessels(7));
  EXPECT_FALSE(serialize_vessels(7) == serialize_vessels(8));
}

TEST(PlanTest, OnlyBotsOfStoppedSlotsLeaveTheMeasuredCohorts) {
  Plan plan = make_steady_plan(0.001);
  plan.scenario.faults.push_back({.kind = FaultKind::kLoseQuorum});
  add_outage_cohorts(plan);
  const Plan original = plan;
  const Slot stopped_slot = get_slot(plan.get_player_id(3));
  ImportedIds ids{.ships = std::vector(plan.bots.size(), VesselId(1))};
  ids.ships[40] = VesselId(uint64_t{stopped_slot.value} << kVesselSerialBits);
  move_bots_to_outage_cohorts(ids, [&](Slot slot) { return slot == stopped_slot; }, plan);
  for (const BotPlan& bot : plan.bots) {
    const Cohort& cohort = plan.scenario.cohorts[bot.cohort_index];
    const std::string& name = plan.scenario.cohorts[original.bots[bot.index].cohort_index].name;
    const bool is_stopped =
        bot.index == 40 || get_slot(plan.get_player_id(bot.index)) == stopped_slot;
    EXPECT_EQ(cohort.name, is_stopped ? name + "_in_outage" : name);
    EXPECT_EQ(cohort.is_measured, !is_stopped);
  }
}

TEST(PlanTest, ImportPartsInterleaveToTheWhole) {
  const Plan plan = make_steady_plan(0.001);
  const auto serialize_part = [&](ImportPart part) {
    std::map<size_t, std::string> vessels;
    generate_vessels(plan, part, [&](const v1::ImportedVessel& vessel) {
      vessels.emplace(part.index + part.count * vessels.size(), vessel.SerializeAsString());
    });
    return vessels;
  };
  std::map<size_t, std::string> vessels;
  for (size_t index = 0; index < 3; ++index) vessels.merge(serialize_part({index, 3}));
  EXPECT_TRUE(vessels == serialize_part({}));
}

TEST(PlanTest, EachBotCyclesThroughItsOwnAccounts) {
  const Plan plan = make_steady_plan(0.01);
  std::set<uint32_t> account_indexes;
  for (const BotPlan& bot : plan.bots) {
    uint32_t index = bot.index;
    for (int login = 0; login < 3; ++login) {
      ASSERT_TRUE(account_indexes.insert(index).second);
      ASSERT_EQ(plan.accounts[index].bot_index, bot.index);
      index = plan.accounts[index].next_account_index;
    }
    ASSERT_EQ(index, bot.index);
  }
  EXPECT_EQ(plan.get_account_count(), 5000);
}

TEST(PlanTest, VesselsAreValidAndHaveTheStatedShares) {
  const SolarSystem& system = SolarSystem::get_built_in();
  int vessel_count = 0;
  int debris_count = 0;
  int landed_count = 0;
  size_t definition_bytes = 0;
  generate_vessels(make_steady_plan(0.02), {}, [&](const v1::ImportedVessel& imported) {
    const Motion motion =
        decode_motion(imported.vessel().state().motion(), UniverseTime(imported.stamp()));
    ASSERT_EQ(validate_motion(system, motion), absl::OkStatus());
    ASSERT_EQ(predict_trajectory_end(system, motion).kind, TrajectoryEnd::Kind::kStable);
    ASSERT_EQ(imported.vessel().definition().empty(),
              imported.vessel().kind() == v1::VESSEL_KIND_DEBRIS);
    definition_bytes += imported.vessel().definition().size();
    ++vessel_count;
    debris_count += imported.vessel().kind() == v1::VESSEL_KIND_DEBRIS;
    landed_count += motion.is_landed;
  });
  EXPECT_EQ(vessel_count, 40'000);
  EXPECT_NEAR(debris_count, 30'000, 100);
  EXPECT_EQ(landed_count, 4000);
  EXPECT_NEAR(static_cast<double>(definition_bytes) / (vessel_count - debris_count), 9000, 1000);
}

TEST(SiteTest, FormationStaysInViewAndCrossingVesselPassesAfterDecades) {
  Random random(3);
  const Region region{.bodies = {kEarth, kMoon}, .periapsis_altitude_km = {200, 400}};
  const UniverseTime start = UniverseTime() + 50 * 365 * kDay;
  for (int trial = 0; trial < 20; ++trial) {
    const Site site = Site::draw_site(region, random);
    const Motion formation = site.draw_formation_motion(15'000, random);
    const Motion crossing = site.draw_crossing_motion(random);
    Milliseconds visible_duration{};
    for (UniverseTime time = start; time < start + 80min; time = time + 1s) {
      ASSERT_LT(get_distance_m(site, formation, time), kViewRadiusM);
      if (get_distance_m(site, crossing, time) < kViewRadiusM) visible_duration += 1s;
    }
    EXPECT_GT(visible_duration, 0s);
    EXPECT_LT(visible_duration, 7min);
  }
}

TEST(FlightTest, BurnsAreContinuousAndEndInViewOfTheSite) {
  const Plan plan = make_steady_plan(0.02);
  for (const Site& site : plan.sites) {
    if (site.is_landed()) continue;
    UniverseTime time = UniverseTime() + 1000 * kDay;
    Flight flight(site, time, Random(5));
    for (int remaining_count = 180; remaining_count > 0; --remaining_count) {
      time = time + 200ms;
      const Motion expected = advance_motion(flight.get_motion(), time);
      flight.apply_thrust(time, 5, 0.1, remaining_count * 0.2);
      ASSERT_EQ(flight.get_motion().position_mm, expected.position_mm);
      ASSERT_NE(flight.get_motion().thrust_um_s2, expected.thrust_um_s2);
    }
    EXPECT_FALSE(flight.has_left_site(time));
    flight.cut_engine(time);
    EXPECT_LT(get_distance_m(site, flight.get_motion(), time + kDay), kViewRadiusM);
  }
}

}  // namespace
}  // namespace subspace::bench
