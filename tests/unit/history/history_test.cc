#include <map>
#include <random>

#include <gtest/gtest.h>

#include "common/slot.h"
#include "history/records/vessel_record.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

constexpr VesselId kVessel{1};

class HistoryTest : public testing::Test {
 protected:
  ShardHistory& get_shard() { return *node.shards[0]; }

  void launch_vessel(VesselId vessel, UniverseTime stamp, const std::string& definition = {}) {
    v1::VesselAttributes attributes;
    if (!definition.empty()) {
      attributes.set_definition_hash(hash);
      get_shard().store_definition(hash, definition);
    }
    get_shard().append(std::make_shared<Version>(
        generator.make_launch(vessel, generator.generate_orbit(kEarth, stamp), attributes)));
  }

  void append_burn(VesselId vessel, int update_count) {
    for (; update_count > 0; --update_count) {
      const VersionPtr head = get_shard().find_head(vessel);
      get_shard().append(std::make_shared<Version>(generator.make_update(
          *head, generator.continue_motion(head->motion, head->stamp + 200ms, {0, 0, 1}))));
    }
  }

  void append_event(VesselId vessel, v1::WriteKind kind, UniverseTime stamp, uint64_t host_id = 0) {
    const VersionPtr head = get_shard().find_head(vessel);
    v1::VesselAttributes attributes = head->attributes->decode();
    attributes.set_host_id(host_id);
    get_shard().append(std::make_shared<Version>(
        VersionGenerator::make_event(*head, kind, stamp, {}, attributes)));
  }

  size_t count_contacts(const Motion& reference, int64_t time_ms) {
    const Tube scene{reference, 1000, {UniverseTime(time_ms), UniverseTime(time_ms + 1)}};
    return node.find_vessels(scene, node.shard_ids).value().size();
  }

  HistoryNode node{1, {.shard_count = 1}};
  VersionGenerator generator{1};
  const std::string hash = std::string(32, 'h');
};

TEST_F(HistoryTest, HostWithOneStoredVersionKeepsItsFormerVisitors) {
  constexpr VesselId kVisitor{2};
  v1::VesselAttributes attributes;
  attributes.add_occupied_ports()->set_visitor_id(kVisitor.value);
  get_shard().append(std::make_shared<Version>(generator.make_launch(
      kVessel, generator.generate_orbit(kEarth, UniverseTime(0)), attributes)));
  get_shard().record_detach(kVessel, kVisitor, UniverseTime(100));
  node.checkpoint_all();
  append_burn(kVessel, 1);
  node.checkpoint_all();
  const VesselRecord record =
      read_vessel_record(node.machine.get_store(), ShardId(0), kVessel).value();
  ASSERT_EQ(record.former_visitors.size(), 1);
  EXPECT_EQ(record.former_visitors.front().id, kVisitor);
}

// The last update repeats the motion of one that the reader does not index.
TEST_F(HistoryTest, IndexFindsTheLastOfSeveralUpdatesWithOneStamp) {
  launch_vessel(kVessel, UniverseTime(0));
  ASSERT_EQ(count_contacts(get_shard().find_head(kVessel)->motion, 1000), 1);
  const Motion overwritten_motion = generator.generate_orbit(kEarth, UniverseTime(500));
  const Motion last_motion = generator.generate_orbit(kEarth, UniverseTime(500));
  for (const Motion& motion : {overwritten_motion, last_motion, last_motion})
    get_shard().append_update({.vessel = kVessel, .motion = motion});
  EXPECT_EQ(count_contacts(last_motion, 1000), 1);
  EXPECT_EQ(count_contacts(overwritten_motion, 1000), 0);
}

TEST_F(HistoryTest, DetailIsExactUntilRetentionEndsAndThenLeavesTheDisk) {
  launch_vessel(kVessel, UniverseTime(0));
  append_burn(kVessel, 999);
  node.checkpoint_all();
  node.set_log_time(ClusterTime() + 10min - 1ms);
  node.simulation.run_for(1min);
  EXPECT_EQ(node.read_versions({kVessel}).value().versions.size(), 1000);
  EXPECT_GT(node.history->get_statistics().disk_bytes.detail, 0);

  node.set_log_time(ClusterTime() + 10min);
  const VersionRange thinned = node.read_versions({kVessel}).value();
  EXPECT_LT(thinned.versions.size(), 50);
  EXPECT_EQ(thinned.versions.back()->sequence, 1000);
  node.set_log_time(ClusterTime() + 11min);
  node.simulation.run_for(10min);
  EXPECT_EQ(node.history->get_statistics().disk_bytes.detail, 0);
}

TEST_F(HistoryTest, KeyframeChunksSpanCheckpointsAndRestarts) {
  node.options.exact_retention = -1ms;
  node.restart_process();
  launch_vessel(kVessel, UniverseTime());
  for (int round = 0; round < 100; ++round) {
    append_burn(kVessel, 10);
    node.checkpoint_all();
    if (round % 7 == 0) node.restart_process();
  }
  // About 20 KB, in chunks of 8 KiB.
  EXPECT_LE(std::ranges::count_if(node.list_keys(Table::kKeyframes), is_first_segment_key), 3);
  for (uint64_t sequence = 1; sequence <= 1001; ++sequence) {
    const UniverseTime stamp(200 * static_cast<int64_t>(sequence - 1));
    ASSERT_EQ(node.read_versions({kVessel, {stamp, stamp}})->versions.at(0)->sequence, sequence);
  }
}

TEST_F(HistoryTest, QueryIncludesABacklogOfUpdatedVessels) {
  constexpr uint64_t kVesselCount = 18'000;
  for (uint64_t id = 1; id <= kVesselCount; ++id) launch_vessel(VesselId(id), UniverseTime(0));
  EXPECT_EQ(count_contacts(get_shard().find_head(VesselId(kVesselCount))->motion, 0), 1);

  Motion last_motion;
  for (uint64_t id = 1; id <= kVesselCount; ++id) {
    last_motion = generator.generate_orbit(kEarth, UniverseTime(1000));
    get_shard().append(std::make_shared<Version>(
        generator.make_update(*get_shard().find_head(VesselId(id)), last_motion)));
  }
  EXPECT_EQ(count_contacts(last_motion, 1000), 1);
}

TEST_F(HistoryTest, MemoryAnswersFromTheStoredHeadOn) {
  launch_vessel(kVessel, UniverseTime(0));
  append_burn(kVessel, 10);
  node.checkpoint_all();
  append_burn(kVessel, 5);
  const auto find_from = [&](int64_t time_ms) {
    return node.get_reader().find_versions_in_memory(
        {kVessel, {UniverseTime(time_ms), kEndOfTime}});
  };
  EXPECT_EQ(find_from(2000).value().versions.size(), 6);
  EXPECT_FALSE(find_from(1999));
  EXPECT_TRUE(node.get_reader().find_versions_in_memory({VesselId(2)}).value().versions.empty());
}

TEST_F(HistoryTest, ReadExcludesVersionsStoredAfterTheCall) {
  launch_vessel(kVessel, UniverseTime(0));
  append_burn(kVessel, 9);
  node.checkpoint_all();
  append_burn(kVessel, 10);
  const auto ranges = node.wait_for_result<std::vector<VersionRange>>([&](auto on_done) {
    node.get_reader().read_versions({{kVessel}}, on_done);
    append_burn(kVessel, 10);
    Checkpoint checkpoint = get_shard().begin_checkpoint();
    WriteBatch batch;
    ASSERT_TRUE(checkpoint.encode(node.machine.get_store(), batch).ok());
    ASSERT_TRUE(node.machine.get_store().write(batch).ok());
    checkpoint.on_written();
  });
  EXPECT_EQ(ranges.value().at(0).versions.size(), 20);
  EXPECT_FALSE(ranges.value().at(0).has_next());
}

TEST_F(HistoryTest, DockedAndRemovedVesselsMeetNoScene) {
  launch_vessel(kVessel, UniverseTime(1000));
  const Motion orbit = get_shard().find_head(kVessel)->motion;
  append_event(kVessel, v1::WRITE_KIND_DOCK, UniverseTime(2000), /*host_id=*/9);
  append_event(kVessel, v1::WRITE_KIND_UNDOCK, UniverseTime(3000));
  append_event(kVessel, v1::WRITE_KIND_REMOVE, UniverseTime(4000));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    for (const int64_t time_ms : {1000, 1999, 3000, 3999})
      EXPECT_EQ(count_contacts(orbit, time_ms), 1);
    for (const int64_t time_ms : {999, 2000, 2999, 4000})
      EXPECT_EQ(count_contacts(orbit, time_ms), 0);
    node.checkpoint_all();
    node.restart_process();
  }
}

TEST_F(HistoryTest, SharedDefinitionIsStoredOnceAndKeptUntilItsLastReference) {
  const std::string definition(100000, 'd');
  launch_vessel(kVessel, UniverseTime(0), definition);
  EXPECT_EQ(node.read_definition(kVessel, hash).value(), definition);
  node.checkpoint_all();
  launch_vessel(VesselId(2), UniverseTime(0), definition);
  append_event(kVessel, v1::WRITE_KIND_REMOVE, UniverseTime(10));
  append_event(VesselId(2), v1::WRITE_KIND_REMOVE, UniverseTime(20));
  node.checkpoint_all();
  EXPECT_EQ(node.list_keys(Table::kDefinitions).size(), 1);
  EXPECT_LT(node.machine.get_store().get_disk_bytes(Table::kDefinitions), 1000);

  get_shard().set_cleanup_floor(UniverseTime(15));
  node.checkpoint_all();
  EXPECT_EQ(node.read_definition(VesselId(2), hash).value(), definition);
  get_shard().set_cleanup_floor(UniverseTime(21));
  node.checkpoint_all();
  EXPECT_TRUE(absl::IsNotFound(node.read_definition(VesselId(2), hash).status()));
}

TEST_F(HistoryTest, CleanupKeepsTheVersionInEffectAtTheFloor) {
  launch_vessel(kVessel, UniverseTime(0));
  for (int64_t time_ms = 10; time_ms <= 10000; time_ms += 10) {
    append_event(kVessel, v1::WRITE_KIND_TRADE, UniverseTime(time_ms));
  }
  node.checkpoint_all();
  get_shard().set_cleanup_floor(UniverseTime(6005));
  node.checkpoint_all();
  const VersionRange range = node.read_versions({kVessel}).value();
  EXPECT_EQ(range.versions.size(), 401);
  EXPECT_EQ(range.versions.front()->stamp, UniverseTime(6000));
}

TEST_F(HistoryTest, ShortListingPageDoesNotNameAFutureVessel) {
  for (uint16_t slot = 0; slot < 10000; ++slot) {
    launch_vessel(make_vessel_id(Slot(slot), 1), UniverseTime(slot == 9999 ? 0 : 100));
  }
  node.checkpoint_all();
  const ListingPage first = node.list_vessels({kEarth, UniverseTime(50), {}, 10}).value();
  EXPECT_TRUE(first.versions.empty());
  ASSERT_NE(first.next_after_vessel, VesselId());
  EXPECT_EQ(node.get_reader().find_head(first.next_after_vessel), nullptr);
  const ListingPage second =
      node.list_vessels({kEarth, UniverseTime(50), first.next_after_vessel, 10}).value();
  EXPECT_EQ(second.versions.size(), 1);
  EXPECT_EQ(second.next_after_vessel, VesselId());
}

TEST_F(HistoryTest, RepeatedListingSkipsLaterVesselsWithinOnePage) {
  for (uint16_t slot = 0; slot < 20000; ++slot)
    launch_vessel(make_vessel_id(Slot(slot), 1), UniverseTime(100));
  node.checkpoint_all();
  const auto count_pages = [&] {
    int page_count = 0;
    for (VesselId after; page_count == 0 || after != VesselId(); ++page_count)
      after = node.list_vessels({kEarth, UniverseTime(50), after, 10}).value().next_after_vessel;
    return page_count;
  };
  EXPECT_EQ(count_pages(), 3);
  EXPECT_EQ(count_pages(), 1);
}

TEST_F(HistoryTest, ListingsAtRandomTimesMissNoVesselAcrossCheckpoints) {
  std::mt19937_64 random(1);
  std::map<VesselId, TimeInterval> lifetimes;
  for (uint64_t serial = 1; serial <= 3000; ++serial) {
    const VesselId vessel = make_vessel_id(Slot(random() % 50), serial);
    const UniverseTime stamp(static_cast<int64_t>(random() % 1000));
    launch_vessel(vessel, stamp);
    lifetimes[vessel] = {stamp, kEndOfTime};
    if (auto& [id, lifetime] = *std::next(lifetimes.begin(), random() % lifetimes.size());
        serial % 5 == 0 && lifetime.end == kEndOfTime) {
      lifetime.end = lifetime.start + Milliseconds(random() % 300);
      append_event(id, v1::WRITE_KIND_REMOVE, lifetime.end);
    }
    if (serial % 400 == 0) node.start_checkpoint(0);
    if (serial % 20 != 0) continue;

    ListingQuery query{kEarth, UniverseTime(static_cast<int64_t>(random() % 300)),
                       make_vessel_id(Slot(random() % 25), 0), 1 + random() % 60};
    std::vector<VesselId> expected;
    for (const auto& [id, lifetime] : lifetimes) {
      if (id > query.after_vessel && lifetime.contains(query.time)) expected.push_back(id);
    }
    std::vector<VesselId> listed;
    do {
      const ListingPage page = node.list_vessels(query).value();
      for (const VersionPtr& version : page.versions) listed.push_back(version->vessel);
      query.after_vessel = page.next_after_vessel;
    } while (query.after_vessel != VesselId());
    ASSERT_EQ(listed, expected) << serial;
  }
}

TEST_F(HistoryTest, CachedVersionAnswersOnlyQueriesWithinItsInterval) {
  launch_vessel(kVessel, UniverseTime(1000));
  append_event(kVessel, v1::WRITE_KIND_RENAME, UniverseTime(100'000));
  append_event(kVessel, v1::WRITE_KIND_REMOVE, UniverseTime(200'000));
  node.checkpoint_all();
  const auto make_query = [](int64_t start_ms, int64_t end_ms) {
    return VersionQuery{kVessel, {UniverseTime(start_ms), UniverseTime(end_ms)}};
  };
  const auto is_cached = [&](int64_t start_ms, int64_t end_ms) {
    return node.get_reader().find_cached_versions(make_query(start_ms, end_ms)).has_value();
  };
  EXPECT_FALSE(is_cached(5000, 6000));
  ASSERT_TRUE(node.wait_for_result<std::vector<VersionRange>>([&](auto on_done) {
                    node.get_reader().read_local_versions({make_query(5000, 6000)}, on_done);
                  })
                  .ok());
  const VersionRange range =
      node.get_reader().find_cached_versions(make_query(1000, 100'000)).value();
  ASSERT_EQ(range.versions.size(), 1);
  EXPECT_EQ(range.versions[0]->sequence, 1);
  EXPECT_EQ(range.next_stamp, UniverseTime(100'000));
  EXPECT_FALSE(is_cached(999, 2000));
  EXPECT_FALSE(is_cached(99'999, 100'001));
  EXPECT_FALSE(is_cached(100'000, 100'000));
  node.simulation.run_for(61s);
  EXPECT_FALSE(is_cached(5000, 6000));
}

TEST_F(HistoryTest, SceneFindsNoVesselThatWasParkedOutsideItAndMovedLater) {
  const auto make_parked_motion = [](int64_t offset_m, Milliseconds time) {
    Motion motion{.body = kMoon, .is_landed = true};
    motion.epoch = UniverseTime() + time;
    motion.position_mm = {1'737'400'000, 1000 * offset_m, 0};
    return motion;
  };
  get_shard().append(
      std::make_shared<Version>(generator.make_launch(kVessel, make_parked_motion(1040, 0h), {})));
  for (const Motion& motion : {make_parked_motion(0, 1h), make_parked_motion(-1040, 1h + 1min)}) {
    get_shard().append(
        std::make_shared<Version>(generator.make_update(*get_shard().find_head(kVessel), motion)));
  }
  append_event(kVessel, v1::WRITE_KIND_REMOVE, UniverseTime() + 2h);
  node.checkpoint_all();
  node.simulation.run_for(1s);
  const Motion centre = make_parked_motion(0, 0h);
  EXPECT_EQ(count_contacts(centre, 30min / 1ms), 0);
  EXPECT_EQ(count_contacts(centre, (1h + 1s) / 1ms), 1);
  EXPECT_EQ(count_contacts(centre, 90min / 1ms), 0);
}

TEST_F(HistoryTest, CorruptRecordsAreReported) {
  launch_vessel(kVessel, UniverseTime(0), "definition");
  // Enough for a stored segment of keyframes.
  append_burn(kVessel, 1000);
  node.checkpoint_all();
  const auto corrupt_table = [&](Table table) {
    for (const std::string& key : node.list_keys(table)) {
      node.machine.get_disk().corrupt_record(table, key);
    }
  };
  corrupt_table(Table::kDetail);
  EXPECT_TRUE(absl::IsDataLoss(node.read_versions({kVessel}).status()));
  corrupt_table(Table::kKeyframes);
  node.set_log_time(ClusterTime() + 1h);
  EXPECT_TRUE(absl::IsDataLoss(node.read_versions({kVessel}).status()));
  corrupt_table(Table::kDefinitions);
  EXPECT_TRUE(absl::IsDataLoss(node.read_definition(kVessel, hash).status()));
  corrupt_table(Table::kHeads);
  EXPECT_TRUE(absl::IsDataLoss(
      ShardHistory::load(node.system, node.options, ShardId(), node.machine.get_store()).status()));
  corrupt_table(Table::kTubes);
  EXPECT_TRUE(absl::IsDataLoss(node.list_vessels({kEarth, kMaxUniverseTime}).status()));
}

TEST_F(HistoryTest, ReadAfterARestartNeedsNoVesselRecord) {
  launch_vessel(kVessel, UniverseTime(0));
  append_burn(kVessel, 1000);
  node.checkpoint_all();
  node.restart_process();
  node.machine.get_disk().corrupt_record(Table::kHeads, make_vessel_key(ShardId(), kVessel));
  const VersionQuery query{kVessel, {UniverseTime(2000), UniverseTime(2000)}};
  EXPECT_EQ(node.read_versions(query).value().versions.at(0)->sequence, 11);
  node.set_log_time(ClusterTime() + 1h);
  EXPECT_LT(node.read_versions(query).value().versions.at(0)->sequence, 11);
}

TEST_F(HistoryTest, ReadOfADetachedShardIsUnavailable) {
  launch_vessel(kVessel, UniverseTime(0));
  append_burn(kVessel, 10);
  node.checkpoint_all();
  const auto in_flight = node.wait_for_result<std::vector<VersionRange>>([&](auto on_done) {
    node.get_reader().read_versions({{kVessel}}, on_done);
    node.shards.clear();
  });
  EXPECT_TRUE(absl::IsUnavailable(in_flight.status()));
  EXPECT_TRUE(absl::IsUnavailable(node.read_versions({kVessel}).status()));
  EXPECT_TRUE(absl::IsUnavailable(node.list_vessels({kEarth}).status()));
  EXPECT_TRUE(absl::IsUnavailable(node.find_vessels({}, {ShardId(7)}).status()));
  EXPECT_FALSE(node.get_reader().find_versions_in_memory({kVessel}));
}

}  // namespace
}  // namespace subspace
