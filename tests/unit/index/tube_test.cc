#include "index/tube.h"

#include <map>

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "index/band_table.h"
#include "index/filter.h"
#include "index/tube_format.h"
#include "tube_generator.h"

namespace subspace {
namespace {

const SolarSystem& solar_system = SolarSystem::get_built_in();

double compute_gap(const Tube& first, const Tube& second, UniverseTime time) {
  return norm(propagate(solar_system, first.reference, time).position -
              propagate(solar_system, second.reference, time).position) -
         first.radius_m - second.radius_m;
}

TEST(TubeFormat, RoundTripsAgainstAnyBaseTime) {
  TubeGenerator generator(1);
  for (size_t index = 0; index < 1000; ++index) {
    Tube tube = generator.draw_neighbour(generator.draw_query());
    tube.reference.position_mm[index % 3] &= -kCoarseComponentUnit;
    if (index % 2 == 0) tube.radius_m = std::ceil(tube.radius_m);
    if (index % 5 == 0) tube.interval.end = kEndOfTime;
    const UniverseTime base_time = generator.draw_query().interval.start;
    std::string bytes;
    append_tube(bytes, tube, base_time);
    ByteReader reader(bytes);
    ASSERT_TRUE(read_tube(reader, base_time) == tube && reader.is_empty() && !reader.has_failed());
  }
}

TEST(Contact, FindsABriefHeadOnCrossingInALongWindow) {
  const UniverseTime crossing = UniverseTime() + 1'000'000 * kYear;
  const TimeInterval window{crossing - 17min, crossing + 5min};
  const Tube focus{make_motion(kEarth, crossing, {{7e6, 0, 0}, {0, 7546, 0}}), 25e3, window};
  // It is inside the radius for 94 ms.
  Tube debris{make_motion(kEarth, crossing, {{7e6 + 24'990, 0, 0}, {0, -7533, 0}}), 0, window};
  const auto contact = find_first_contact(solar_system, focus, debris);
  ASSERT_TRUE(contact);
  EXPECT_NEAR((crossing - *contact).count(), 48, 3);
  debris.reference.position_mm[0] += 20'000;
  EXPECT_FALSE(find_first_contact(solar_system, focus, debris));
}

TEST(Contact, RequiresACommonBodyAndTime) {
  const Tube first{
      make_landed_motion(kEarth, {}, {6371e3, 0, 0}), 10, {UniverseTime(0), UniverseTime(100)}};
  Tube second{first.reference, 0, {UniverseTime(99), kEndOfTime}};
  EXPECT_EQ(find_first_contact(solar_system, first, second), UniverseTime(99));
  second.interval.start = UniverseTime(100);
  EXPECT_FALSE(find_first_contact(solar_system, first, second));
  second = first;
  second.reference.body = kMoon;
  EXPECT_FALSE(find_first_contact(solar_system, first, second));
}

TEST(Contact, BoundsItsWorkOnOpenEndedIntervals) {
  const Tube low{make_motion(kEarth, {}, {{7e6, 0, 0}, {0, 7546, 0}}), 0, {{}, kEndOfTime}};
  const Tube high{make_motion(kEarth, {}, {{8e6, 0, 0}, {0, 7059, 0}}), 0, {{}, kEndOfTime}};
  EXPECT_GT(find_first_contact(solar_system, low, high), UniverseTime() + kDay);
}

TEST(Contact, AgreesWithDenseSampling) {
  TubeGenerator generator(1);
  int contact_count = 0;
  constexpr int kPairCount = 4000;
  for (int iteration = 0; iteration < kPairCount; ++iteration) {
    const Tube query = generator.draw_query();
    const Tube other = generator.draw_neighbour(query);
    const TimeInterval common = query.interval.intersect(other.interval);
    const auto contact = find_first_contact(solar_system, query, other);
    const Milliseconds step = (common.end - common.start) / 2000 + 1ms;
    for (UniverseTime time = contact.value_or(common.end) - 1ms; time >= common.start;
         time = time - step) {
      ASSERT_GT(compute_gap(query, other, time), 0) << iteration;
    }
    if (!contact) continue;
    ++contact_count;
    const double thrust_m =
        get_max_thrust_displacement(query.reference) + get_max_thrust_displacement(other.reference);
    ASSERT_TRUE(common.contains(*contact)) << iteration;
    ASSERT_LE(compute_gap(query, other, *contact), kContactToleranceM + 2 * thrust_m) << iteration;
  }
  EXPECT_GT(contact_count, kPairCount / 4);
  EXPECT_LT(contact_count, kPairCount * 3 / 4);
}

TEST(Tubes, FollowEscapesAndEndAtImpact) {
  const TimeInterval always{{}, kEndOfTime};
  const auto escaping =
      make_tubes(solar_system, make_motion(kMoon, {}, {{2e6, 0, 0}, {0, 0, 6000}}), 5, always);
  ASSERT_EQ(escaping.size(), 3);
  EXPECT_EQ(escaping[1].reference.body, kEarth);
  EXPECT_EQ(escaping[1].interval,
            (TimeInterval{escaping[0].interval.end, escaping[2].interval.start}));
  EXPECT_EQ(escaping[2].interval.end, kEndOfTime);

  const Motion falling = make_motion(kEarth, {}, {{6371e3 + 491, 0, 0}, {}});
  EXPECT_NEAR(make_tubes(solar_system, falling, 5, always).at(0).interval.end.value, 10'000, 10);
  EXPECT_TRUE(make_tubes(solar_system, falling, 5, {UniverseTime(20'000), kEndOfTime}).empty());
}

// One unbounded probe would turn the query into a full scan.
TEST(Probes, StayBoundedAtTheHighestValidSpeed) {
  const Motion motion = make_motion(kEarth, {}, {{7e6, -3e8, 0}, {0, kMaxSpeedMS, 0}});
  const Tube tube{motion, 30e3, {{}, UniverseTime() + 10min}};
  const std::vector<Probe> probes = make_probes(PreparedTube(solar_system, tube));
  EXPECT_GT(probes.size(), 1);
  EXPECT_LT(probes.size(), 64);
}

void expect_filters_pass_every_contact(uint64_t seed) {
  TubeGenerator generator(seed);
  int rejected_count = 0;
  int rejected_orbit_count = 0;
  int rejected_leaf_count = 0;
  int rejected_probe_count = 0;
  Probe previous_probe = make_shell_probe();
  for (int iteration = 0; iteration < 50'000; ++iteration) {
    const Tube query = generator.draw_query();
    const Tube other = generator.draw_neighbour(query);
    const size_t lane = iteration % kBlockRowCount;
    const OrbitKey key = make_orbit_key(solar_system, other);
    KeyBlock keys;
    keys.set_row(lane, key);
    const bool is_landed = other.reference.is_landed;
    // The other rows widen the steps of the leaf.
    std::vector<OrbitKey> leaf_keys(1 + iteration % kLeafRowCount, key);
    for (size_t count = generator.draw_integer(3); count > 0 && leaf_keys.size() > 1; --count) {
      leaf_keys[generator.draw_integer(leaf_keys.size() - 1)] =
          make_orbit_key(solar_system, generator.draw_neighbour(query));
    }
    const QuantizedLeaf leaf(leaf_keys, is_landed);
    const std::vector<PhaseKey> phase_keys(leaf_keys.begin(), leaf_keys.end());
    const AzimuthLeaf azimuths(leaf_keys);

    bool has_key_passed = false;
    bool has_orbit_passed = false;
    bool has_leaf_passed = false;
    bool has_probe_passed = false;
    for (const Probe& probe : make_probes(PreparedTube(solar_system, query))) {
      KeySelection selected_keys{{&keys, nullptr, 1U << lane}};
      filter_keys(selected_keys, is_landed, probe);
      has_key_passed |= !selected_keys.empty();
      has_orbit_passed |= may_meet_orbit(solar_system.get_body(other.reference.body), other, probe);

      RowIndexes rows;
      const LeafSelection selected_leaf{&leaf, 0, static_cast<uint32_t>(leaf_keys.size()),
                                        is_equatorial(probe) ? &azimuths : nullptr};
      filter_leaves({&selected_leaf, 1}, is_landed, probe, rows);
      if (!is_landed) filter_phases(phase_keys, probe, rows);
      has_leaf_passed |= std::ranges::count(rows, leaf_keys.size() - 1) == 1;

      // The node's other row is some other scene.
      std::array<BoundsBlock, 2> blocks;
      blocks[0].set_row(0, std::exchange(previous_probe, probe));
      blocks[0].set_row(1, probe);
      blocks[1].set_row(lane, blocks[0].enclose_rows());
      filter_bounds(BoundsQuery(solar_system, other), blocks, {0, 1}, rows);
      if (std::ranges::count(rows, 1) + std::ranges::count(rows, kBlockRowCount + lane) < 2)
        continue;
      rows = {0};
      const PhaseProbe phase_probe(probe);
      if (!is_landed) filter_phases(key, {&phase_probe, 1}, rows);
      has_probe_passed |= !rows.empty();
    }
    rejected_orbit_count += has_orbit_passed ? 0 : 1;
    rejected_leaf_count += has_leaf_passed ? 0 : 1;
    rejected_probe_count += has_probe_passed ? 0 : 1;
    if (has_key_passed && has_orbit_passed && has_leaf_passed && has_probe_passed) continue;
    ++rejected_count;
    ASSERT_FALSE(find_first_contact(solar_system, query, other)) << iteration;
  }
  EXPECT_GT(rejected_count, 1000);
  EXPECT_GT(rejected_orbit_count, 1000);
  EXPECT_GT(rejected_leaf_count, 1000);
  EXPECT_GT(rejected_probe_count, 1000);
}

TEST(Filters, AreConservativeWithEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    expect_filters_pass_every_contact(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(OrbitBandTest, QueryFindsEveryBandWithAMotionThatMeetsIt) {
  const SolarSystem& system = SolarSystem::get_built_in();
  TubeGenerator generator(11);
  size_t contact_count = 0;
  size_t excluded_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    const Tube query = generator.draw_query();
    BandTable bands(system);
    bool has_contact = false;
    for (uint64_t count = 1 + generator.draw_integer(2); count > 0; --count) {
      const Motion motion = generator.draw_neighbour(query).reference;
      const auto first_step = static_cast<int>(generator.draw_integer(2) * 16);
      for (int step = first_step; step < 32; ++step) {
        const UniverseTime time =
            query.interval.start + (query.interval.end - query.interval.start) * step / 32;
        if (step == first_step)
          bands.extend_band(VesselId(1), make_orbit_band(system, motion, time));
        has_contact |= motion.body == query.reference.body &&
                       norm(propagate(system, motion, time).position -
                            propagate(system, query.reference, time).position) <= query.radius_m;
      }
    }
    const bool is_found = !bands.find_vessels(query).empty();
    ASSERT_TRUE(is_found || !has_contact) << "trial " << trial;
    contact_count += has_contact;
    excluded_count += !is_found;
  }
  EXPECT_GT(contact_count, 500);
  EXPECT_GT(excluded_count, 10);
}

TEST(OrbitBandTest, PaddedBandIsFoundByTheQueriesOfEachBandThatItContains) {
  const SolarSystem& system = SolarSystem::get_built_in();
  TubeGenerator generator(13);
  size_t contained_count = 0;
  size_t rejected_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    const Motion motion = generator.draw_query().reference;
    const OrbitBand band = make_orbit_band(system, motion, motion.epoch);
    const OrbitBand padded_band = pad_orbit_band(band, motion);
    ASSERT_TRUE(padded_band.contains(band)) << "trial " << trial;

    // From 1 mm and 1 um/s to 1 km and 1 m/s along one axis.
    Motion changed_motion = motion;
    changed_motion.position_mm[generator.draw_integer(3)] += 1 << generator.draw_integer(21);
    if (!motion.is_landed)
      changed_motion.velocity_um_s[generator.draw_integer(3)] += 1 << generator.draw_integer(21);
    BandTable table(system);
    table.extend_band(VesselId(1), padded_band);
    if (!table.covers_band(VesselId(1), make_orbit_band(system, changed_motion, motion.epoch))) {
      ++rejected_count;
      continue;
    }
    ++contained_count;
    const UniverseTime time = motion.epoch + Milliseconds(generator.draw_integer(10'000'000));
    ASSERT_FALSE(table.find_vessels({changed_motion, 1, {time, time + 1ms}}).empty())
        << "trial " << trial;
  }
  EXPECT_GT(contained_count, 1000);
  EXPECT_GT(rejected_count, 200);
}

TEST(OrbitBandTest, TableKeepsEachBandThroughMovesAndErasures) {
  const SolarSystem& system = SolarSystem::get_built_in();
  TubeGenerator generator(12);
  BandTable table(system);
  std::map<VesselId, OrbitBand> bands;
  for (int trial = 0; trial < 500; ++trial) {
    const Tube query = generator.draw_query();
    const VesselId written(1 + generator.draw_integer(100));
    const OrbitBand new_band =
        make_orbit_band(system, generator.draw_neighbour(query).reference, query.interval.start);
    table.extend_band(written, new_band);
    bands[written].extend(new_band);
    if (trial % 3 == 2) {
      const VesselId erased = table.choose_next_vessel();
      table.erase_vessel(erased);
      ASSERT_EQ(bands.erase(erased), 1);
    } else if (trial % 7 == 0) {
      table.replace_band(written, new_band);
      bands[written] = new_band;
    }

    std::vector<VesselId> expected;
    for (const auto& [vessel, band] : bands) {
      BandTable single(system);
      single.extend_band(vessel, band);
      if (!single.find_vessels(query).empty()) expected.push_back(vessel);
    }
    std::vector<VesselId> found = table.find_vessels(query);
    std::ranges::sort(found);
    ASSERT_EQ(found, expected) << "trial " << trial;
    ASSERT_EQ(table.get_size(), bands.size());
  }
}

}  // namespace
}  // namespace subspace
