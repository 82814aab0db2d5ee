#include <map>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/slot.h"
#include "index/head_index.h"
#include "index/past_index.h"
#include "index/query.h"
#include "index/scene_index.h"
#include "orbit/trajectory.h"
#include "support/simulated_machine.h"
#include "tube_generator.h"

namespace subspace {
namespace {

void search_heads(const HeadIndex& heads, IndexQuery& query,
                  absl::FunctionRef<bool(VesselId)> is_selected) {
  heads.start_search(query, is_selected).finish_search(query, is_selected);
}

constexpr uint16_t kSlotCount = 40;

// Each test applies random operations to an index and to `entries`, while merges are in progress.
class IndexTest : public testing::TestWithParam<uint64_t> {
 protected:
  IndexTest() {
    for (Tube& site : sites) site = generator.draw_query();
  }

  const Tube& draw_site() { return sites[generator.draw_integer(sites.size())]; }
  VesselId draw_vessel(Slot slot) { return make_vessel_id(slot, 1 + generator.draw_integer(200)); }
  Slot draw_slot() { return Slot(generator.draw_integer(kSlotCount)); }

  std::vector<IndexEntry> add_entries(Slot slot, size_t entry_count) {
    std::vector<IndexEntry> added(entry_count);
    for (IndexEntry& entry : added)
      entry = {draw_vessel(slot), generator.draw_neighbour(draw_site())};
    entries.insert(entries.end(), added.begin(), added.end());
    return added;
  }

  VesselRange erase_slot(Slot slot) {
    std::erase_if(entries, [&](const IndexEntry& entry) { return get_slot(entry.vessel) == slot; });
    return {make_vessel_id(slot, 1), make_vessel_id(slot, 200)};
  }

  void expect_full_scan_result(const auto& index, const Tube& query) {
    const std::vector<IndexMatch> expected = scan_entries(entries, query);
    match_count += expected.size();
    const StatusOr<std::vector<IndexMatch>> actual = index.find_matches(query);
    ASSERT_EQ(sort_matches(actual.value()), expected);
  }

  void finish_merges(const PastIndex& index) {
    ASSERT_TRUE(simulation.run_until([&] { return index.is_idle(); }, 600s));
  }

  PastIndex open_past_index() {
    FileSystem& files = machine.get_file_system();
    return {machine.get_loop(),
            system,
            files,
            read_saved_index(files).value(),
            {.tail_capacity = 16, .max_segment_entry_count = 2000}};
  }

  const SolarSystem& system = SolarSystem::get_built_in();
  Simulation simulation{GetParam()};
  SimulatedMachine machine{simulation, "node1"};
  TubeGenerator generator{GetParam()};
  std::array<Tube, 40> sites;
  std::vector<IndexEntry> entries;
  size_t match_count = 0;
};

TEST_P(IndexTest, HeadIndexEqualsAFullScan) {
  HeadIndex index(machine.get_loop(), system, 64);
  for (int step = 0; step < 8000; ++step) {
    const Slot slot = draw_slot();
    if (const uint64_t choice = generator.draw_integer(400); choice == 0) {
      index.erase_range(erase_slot(slot));
    } else if (choice == 1) {
      const VesselRange range = erase_slot(slot);
      index.replace_range(range, HeadIndex::build_segment(system, add_entries(slot, 300)));
    } else if (choice < 40) {
      ASSERT_NO_FATAL_FAILURE(expect_full_scan_result(index, draw_site())) << step;
      simulation.run_for(20us);
    } else {
      const VesselId vessel = draw_vessel(slot);
      std::erase_if(entries, [&](const IndexEntry& entry) { return entry.vessel == vessel; });
      std::vector<Tube> tubes(generator.draw_integer(3));
      for (Tube& tube : tubes) {
        tube = generator.draw_neighbour(draw_site());
        entries.push_back({vessel, tube});
      }
      index.replace_vessel(vessel, tubes);
    }
  }
  EXPECT_GT(match_count, 10'000);
}

TEST_P(IndexTest, LimitedQueryEqualsAFullScanAtItsRadius) {
  HeadIndex heads(machine.get_loop(), system, 500);
  PastIndex past = open_past_index();
  for (uint64_t serial = 1; serial <= 8000; ++serial) {
    const IndexEntry& entry = entries.emplace_back(make_vessel_id(Slot(1), serial),
                                                   generator.draw_neighbour(draw_site()));
    serial % 2 == 0 ? heads.replace_vessel(entry.vessel, {&entry.tube, 1})
                    : past.append_entry(entry);
    if (serial == 6000) past.save({});
  }
  finish_merges(past);
  size_t shrunk_count = 0;
  for (Tube site : sites) {
    const size_t limit = 1 + generator.draw_integer(12);
    IndexQuery query(system, site, {limit, 0.5});
    const bool is_past_first = generator.draw_integer(2) == 0;
    if (!is_past_first) search_heads(heads, query, [](VesselId) { return true; });
    ASSERT_TRUE(past.get_snapshot().run_query(query, [](VesselId) { return true; }).ok());
    if (is_past_first) search_heads(heads, query, [](VesselId) { return true; });
    const bool has_shrunk = query.get_radius() < std::exchange(site.radius_m, query.get_radius());
    const std::vector<IndexMatch> matches = sort_matches(query.find_matches());
    ASSERT_EQ(matches, scan_entries(entries, site));
    EXPECT_TRUE(!has_shrunk || matches.size() >= limit);
    shrunk_count += has_shrunk ? 1 : 0;
  }
  EXPECT_GT(shrunk_count, 5);
}

TEST_P(IndexTest, QueryOfACrowdedSiteVisitsFewMoreEntriesThanItsLimit) {
  constexpr size_t kLimit = 500;
  const auto draw_landed_tube = [&](double radius_m) {
    Motion motion{.body = kMoon, .is_landed = true};
    motion.position_mm = {1'737'400'000, std::llround(generator.draw_uniform(-2e6, 2e6)),
                          std::llround(generator.draw_uniform(-2e6, 2e6))};
    return Tube{motion, radius_m, {UniverseTime(), UniverseTime(1'000'000)}};
  };
  for (uint64_t serial = 1; serial <= 40'000; ++serial)
    entries.push_back({make_vessel_id(Slot(1), serial), draw_landed_tube(0)});
  HeadIndex heads(machine.get_loop(), system);
  heads.replace_range({entries.front().vessel, entries.back().vessel},
                      HeadIndex::build_segment(system, entries));
  Tube site = draw_landed_tube(29'000);
  IndexQuery query(system, site, {kLimit});
  size_t visit_count = 0;
  search_heads(heads, query, [&](VesselId) { return ++visit_count > 0; });
  EXPECT_LT(visit_count, 3 * kLimit);
  site.radius_m = query.get_radius();
  const std::vector<IndexMatch> matches = sort_matches(query.find_matches());
  EXPECT_EQ(matches, scan_entries(entries, site));
  EXPECT_THAT(matches.size(), testing::AllOf(testing::Ge(kLimit), testing::Lt(kLimit * 11 / 10)));
}

// The leaves are narrow, and the equatorial trees of two bodies alternate with other trees.
TEST_P(IndexTest, DenseShellsEqualAFullScan) {
  for (uint64_t serial = 1; serial <= 8000; ++serial) {
    const Body& body = system.get_body(serial % 2 == 0 ? kEarth : kMoon);
    const UniverseTime epoch = UniverseTime() + generator.draw_duration(1h, kYear);
    const Motion motion = generator.draw_orbit(
        body.id, epoch, body.radius_m + generator.draw_uniform(200e3, 300e3),
        generator.draw_log_uniform(1e-5, 0.2), generator.draw_log_uniform(0.01, 180));
    entries.push_back({make_vessel_id(Slot(1), serial), {motion, 0, {epoch, kEndOfTime}}});
  }
  HeadIndex index(machine.get_loop(), system);
  index.replace_range({entries.front().vessel, entries.back().vessel},
                      HeadIndex::build_segment(system, entries));
  for (int step = 0; step < 250; ++step) {
    const UniverseTime start = UniverseTime() + generator.draw_duration(kYear, 100 * kYear);
    expect_full_scan_result(index, {entries[generator.draw_integer(entries.size())].tube.reference,
                                    29e3,
                                    {start, start + generator.draw_duration(40s, 10min)}});
  }
  // Each query finds the vessel that it follows.
  EXPECT_GT(match_count, 250 + 150);
}

TEST_P(IndexTest, LongWindowsEqualAFullScan) {
  HeadIndex index(machine.get_loop(), system);
  const VesselRange range = erase_slot(Slot(1));
  add_entries(Slot(1), 1000);
  // As in make_tubes(), a tube ends at impact. A day of passes through a body's centre would
  // exhaust the contact test's step limit.
  for (IndexEntry& entry : entries) {
    const TrajectoryEnd trajectory_end = predict_trajectory_end(system, entry.tube.reference);
    if (trajectory_end.kind != TrajectoryEnd::Kind::kImpact) continue;
    entry.tube.interval.end = std::min(entry.tube.interval.end, trajectory_end.time);
  }
  std::erase_if(entries, [](const IndexEntry& entry) {
    return entry.tube.interval.end <= entry.tube.interval.start;
  });
  index.replace_range(range, HeadIndex::build_segment(system, entries));
  for (const Tube& site : sites) {
    for (const Tube& query : make_tubes(system, site.reference, site.radius_m,
                                        {site.interval.start, site.interval.start + kDay})) {
      expect_full_scan_result(index, query);
    }
  }
  EXPECT_GT(match_count, 50);
}

TEST_P(IndexTest, PastIndexEqualsAFullScan) {
  PastIndex index = open_past_index();
  UniverseTime floor;
  for (int step = 0; step < 8000; ++step) {
    if (const uint64_t choice = generator.draw_integer(1000); choice == 0) {
      floor = std::max(floor, std::min(draw_site().interval.end, draw_site().interval.end));
      index.erase_before(floor);
    } else if (choice < 4) {
      index.erase_range(erase_slot(draw_slot()));
    } else if (choice < 7) {
      index.append_entries(add_entries(draw_slot(), 300));
    } else if (choice < 14) {
      index.save({});
    } else if (choice < 107) {
      std::erase_if(entries,
                    [&](const IndexEntry& entry) { return entry.tube.interval.end <= floor; });
      ASSERT_NO_FATAL_FAILURE(expect_full_scan_result(index.get_snapshot(), draw_site())) << step;
      simulation.run_for(500us);
    } else {
      index.append_entry(add_entries(draw_slot(), 1).front());
    }
  }
  EXPECT_GT(match_count, 10'000);
  finish_merges(index);
  EXPECT_GT(machine.get_file_system().list_files()->size(), 3);
}

TEST_P(IndexTest, SnapshotOutlivesErasureAndTheIndex) {
  PastSnapshot snapshot;
  {
    PastIndex index = open_past_index();
    for (const IndexEntry& entry : add_entries(Slot(1), 1001)) index.append_entry(entry);
    index.save({});
    finish_merges(index);
    for (const IndexEntry& entry : add_entries(Slot(1), 41)) index.append_entry(entry);
    snapshot = index.get_snapshot();
    index.append_entry({VesselId(1), sites.front()});
    index.erase_range({VesselId(0), VesselId(UINT64_MAX)});
    finish_merges(index);
  }
  EXPECT_THAT(*machine.get_file_system().list_files(), testing::ElementsAre("orbit-index"));
  for (const Tube& site : sites) expect_full_scan_result(snapshot, site);
}

TEST_P(IndexTest, PastIndexRemovesStaleAndExpiredFiles) {
  FileSystem& files = machine.get_file_system();
  ASSERT_TRUE(files.open_file("orbit-index-999").ok() && files.open_file("unrelated").ok());
  PastIndex index = open_past_index();
  index.append_entries(std::vector<IndexEntry>(500, {VesselId(1), sites.front()}));
  index.erase_before(sites.front().interval.end - 1ms);
  index.save({});
  finish_merges(index);
  EXPECT_THAT(
      *files.list_files(),
      testing::UnorderedElementsAre(
          "orbit-index", read_saved_index(files)->segments.at(0).file->get_name(), "unrelated"));
  index.erase_before(sites.front().interval.end);
  finish_merges(index);
  EXPECT_THAT(*files.list_files(), testing::ElementsAre("orbit-index", "unrelated"));
}

TEST_P(IndexTest, PastIndexWorksFromMemoryWhileTheDiskIsFull) {
  PastIndex index = open_past_index();
  const SourcePositions positions = {{erase_slot(Slot(1)), {.sequence = 7, .writer_id = 9}}};
  index.append_entries(add_entries(Slot(1), 1000));
  for (const bool is_full : {true, false}) {
    machine.get_disk().set_full(is_full);
    index.save(positions);
    finish_merges(index);
    EXPECT_EQ(index.get_saved_positions().empty(), is_full);
    for (const Tube& site : sites) expect_full_scan_result(index.get_snapshot(), site);
  }
  const PastIndex reopened = open_past_index();
  EXPECT_EQ(reopened.get_saved_positions(), positions);
  for (const Tube& site : sites) expect_full_scan_result(reopened.get_snapshot(), site);
  EXPECT_GT(match_count, 300);
}

TEST_P(IndexTest, CompactionLeavesFewFilesAtAnyTime) {
  constexpr int64_t kMaxEndMs = 1'000'000'000;
  FileSystem& files = machine.get_file_system();
  PastIndex index(machine.get_loop(), system, files, {}, {.max_segment_entry_count = 64});
  for (int round = 0; round < 200; ++round) {
    for (IndexEntry entry : add_entries(draw_slot(), 64)) {
      const UniverseTime end(static_cast<int64_t>(generator.draw_integer(kMaxEndMs)));
      entry.tube.interval = {end - 1s, end};
      index.append_entry(entry);
    }
    index.save({});
    finish_merges(index);
  }
  const SavedIndex saved = read_saved_index(files).value();
  EXPECT_EQ(saved.segments.size(), 200);
  for (UniverseTime time; time.value < kMaxEndMs; time.value += kMaxEndMs / 100) {
    const auto covers_time = [&](const SavedSegment& segment) {
      const auto samples = segment.file->get_samples();
      return samples.front().end <= time && time <= samples.back().end;
    };
    EXPECT_LE(std::ranges::count_if(saved.segments, covers_time), 10);
  }
}

TEST_P(IndexTest, DamagedSegmentFileNeverYieldsOtherEntries) {
  add_entries(Slot(1), 200);
  std::ranges::sort(entries, {}, [](const IndexEntry& entry) { return entry.tube.interval.end; });
  FileSystem& files = machine.get_file_system();
  for (uint64_t offset = GetParam();
       SegmentFile::create(files, "segment", system, entries).ok() &&
       offset < files.open_file("segment").value()->get_size().value();
       offset += 97) {
    machine.get_disk().corrupt_file("segment", offset);
    const auto segment = SegmentFile::open(files, "segment");
    std::vector<IndexEntry> actual;
    if (segment.ok()) (*segment)->append_all_entries(actual);
    ASSERT_TRUE(absl::IsDataLoss(segment.ok() ? (*segment)->get_status() : segment.status()))
        << "offset " << offset;
    for (const IndexEntry& entry : actual) ASSERT_EQ(std::ranges::count(entries, entry), 1);
  }
  EXPECT_GT(simulation.get_fault_count("file_corrupted"), 100);
}

TEST_P(IndexTest, SceneIndexEqualsAFullScan) {
  SceneIndex index(system);
  std::map<uint64_t, Tube> scenes;
  for (int step = 0; step < 4000; ++step) {
    const uint64_t key = generator.draw_integer(1000);
    if (generator.draw_integer(3) == 0) {
      scenes.erase(key);
      index.erase_scene(key);
    } else {
      const Tube& site = draw_site();
      scenes[key] = {generator.draw_neighbour(site).reference, site.radius_m, site.interval};
      index.insert_scene(key, scenes[key]);
    }
    const Tube vessel = generator.draw_neighbour(draw_site());
    std::vector<SceneMatch> expected;
    for (const auto& [scene_key, scene] : scenes) {
      if (const auto time = find_first_contact(system, scene, vessel))
        expected.push_back({scene_key, *time});
    }
    match_count += expected.size();
    ASSERT_EQ(index.find_matches(vessel), expected) << step;
    ASSERT_EQ(index.get_scene_count(), scenes.size());
  }
  EXPECT_GT(match_count, 4000);
}

// Thousands of scenes give a tree of three levels, whose nodes are narrow enough to exclude some.
TEST_P(IndexTest, LargeSceneIndexEqualsAFullScan) {
  SceneIndex index(system);
  std::vector<PreparedTube> scenes;
  const auto draw_scene = [&] {
    const UniverseTime start = UniverseTime() + generator.draw_duration(1h, 100 * kYear);
    const double radius_m = system.get_body(kEarth).radius_m;
    const Motion motion =
        generator.draw_integer(10) == 0
            ? make_landed_motion(kEarth, start, generator.draw_vector(radius_m))
            : generator.draw_orbit(kEarth, start, radius_m + generator.draw_uniform(1e4, 1e6),
                                   generator.draw_log_uniform(1e-5, 0.7),
                                   generator.draw_log_uniform(0.1, 180));
    return PreparedTube(system,
                        {motion, 29e3, {start, start + generator.draw_duration(40s, 10min)}});
  };
  for (uint64_t key = 0; key < 5000; ++key)
    index.insert_scene(key, scenes.emplace_back(draw_scene()).get_tube());
  for (int step = 0; step < 200; ++step) {
    for (int count = 0; count < 20; ++count) {
      const uint64_t key = generator.draw_integer(scenes.size());
      index.insert_scene(key, (scenes[key] = draw_scene()).get_tube());
    }
    const PreparedTube vessel(
        system, generator.draw_neighbour(scenes[generator.draw_integer(scenes.size())].get_tube()));
    std::vector<SceneMatch> expected;
    for (uint64_t key = 0; key < scenes.size(); ++key) {
      if (const auto time = find_first_contact(scenes[key], vessel))
        expected.push_back({key, *time});
    }
    match_count += expected.size();
    ASSERT_EQ(index.find_matches(vessel.get_tube()), expected) << step;
  }
  EXPECT_GT(match_count, 40);
}

TEST_P(IndexTest, SceneIndexFindsScenesInEveryTableOfABody) {
  SceneIndex index(system);
  const Tube scene{make_landed_motion(BodyId(1), UniverseTime(0), {1e7, 0, 0}),
                   1000,
                   {UniverseTime(0), UniverseTime(1000)}};
  std::set<uint64_t> keys;
  for (int step = 0; step < 120'000; ++step) {
    const uint64_t key = generator.draw_integer(80'000);
    if (step % 4 == 0) {
      keys.erase(key);
      index.erase_scene(key);
    } else {
      keys.insert(key);
      index.insert_scene(key, scene);
    }
  }
  ASSERT_GT(keys.size(), 40'000);
  EXPECT_TRUE(std::ranges::equal(index.find_matches(scene), keys, {}, &SceneMatch::key));
}

INSTANTIATE_TEST_SUITE_P(Seeds, IndexTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace subspace
