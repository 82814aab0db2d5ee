// Compares two replicas that move history to an object store with one that keeps all of it.

#include <map>

#include <gtest/gtest.h>

#include "common/slot.h"
#include "history/codec/chunk.h"
#include "history/cold/block_copier.h"
#include "history/cold/cold_run.h"
#include "history/definitions/dictionary_training.h"
#include "tiering/cold_tier.h"
#include "tiering/local_blocks.h"
#include "tiering/object_names.h"
#include "tiering/segment_planner.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

class TieredHistoryTest : public testing::TestWithParam<uint64_t> {
 protected:
  static HistoryOptions make_options() {
    constexpr std::array<Milliseconds, 3> kRetentions = {-1ms, 0ms, 20s};
    return {.shard_count = 1,
            .exact_retention = kRetentions[GetParam() % kRetentions.size()],
            .cleanup_record_limit = 16,
            .tiering = {.cache_bytes = GetParam() % 2 * 20'000}};
  }

  void apply_to_all(const auto& apply) {
    for (HistoryNode* node : {&first, &second, &untiered}) apply(*node->shards[0]);
  }

  void append_version(const Version& version) {
    const VersionPtr& head =
        vessels[version.vessel].emplace_back(std::make_shared<Version>(version));
    apply_to_all([&](ShardHistory& shard) { shard.append(head); });
  }

  VesselId launch_vessel() {
    const VesselId vessel = make_vessel_id(Slot(), vessels.size() + 1);
    append_version(random.make_launch(vessel, random.generate_orbit(kEarth, floor), {}));
    return vessel;
  }

  void change_definition(VesselId vessel, const std::string& hash, const std::string& content) {
    const Version& head = *vessels[vessel].back();
    v1::VesselAttributes attributes;
    attributes.set_definition_hash(hash);
    definitions[hash] = content;
    apply_to_all([&](ShardHistory& shard) { shard.store_definition(hash, content); });
    append_version(VersionGenerator::make_event(head, v1::WRITE_KIND_CHANGE_DEFINITION, head.stamp,
                                                log_time, attributes));
  }

  void write_randomly() {
    log_time = log_time + 200ms;
    apply_to_all([&](ShardHistory& shard) { shard.set_log_time(log_time); });
    const auto& [vessel, versions] = random.choose_element(vessels);
    if (random.generate_bool(0.2)) {
      const std::string hash(32, static_cast<char>(random.generate_below(12)));
      return change_definition(vessel, hash, hash + "craft");
    }
    for (uint64_t count = 1 << random.generate_below(9); count > 0; --count) {
      const Version& head = *versions.back();
      append_version(random.make_update(head, random.generate_next_motion(head)));
    }
  }

  // Calls `plan(SegmentPlanner)` as the uploader of `leader` would.
  static auto run_planner(HistoryNode& leader, const auto& plan) {
    leader.checkpoint_all();
    const ShardHistory& shard = *leader.shards[0];
    return plan(SegmentPlanner{ShardId(), leader.machine.get_store(), shard.create_cold_sources(),
                               shard.get_catalog_revision() + 1, /*segment_bytes=*/20'000});
  }

  static std::optional<SegmentUpload> build_move(HistoryNode& leader, ColdKind kind) {
    return run_planner(
        leader, [&](const auto& planner) { return planner.build_new_segment(kind).value(); });
  }

  std::optional<SegmentUpload> build_rewrite(HistoryNode& leader, uint64_t first_id) {
    return run_planner(leader, [&](const SegmentPlanner& planner) -> std::optional<SegmentUpload> {
      const auto rewrite = planner.audit_segments(first_id).value().rewrite;
      if (!rewrite) return std::nullopt;
      const std::string& content = bucket.objects.at(get_object_name(rewrite->segment));
      return planner.build_rewrite(*rewrite, content).value();
    });
  }

  static std::string get_object_name(const ColdSegment& segment) {
    return make_cluster_prefix(0) + make_segment_name(ShardId(), segment);
  }

  bool commit_upload(const std::optional<SegmentUpload>& upload) {
    if (!upload) return false;
    bucket.objects[get_object_name(upload->change.segment)] = *upload->content;
    for (HistoryNode* replica : {&first, &second})
      replica->shards[0]->apply_segment_change(upload->change);
    return true;
  }

  void move_everything(HistoryNode& leader) {
    for (const ColdKind kind : {ColdKind::kKeyframes, ColdKind::kDefinitions}) {
      for (int count = 0; commit_upload(build_move(leader, kind)); ++count) ASSERT_LT(count, 500);
    }
  }

  HistoryNode& choose_replica() { return random.generate_bool(0.5) ? first : second; }

  static std::vector<std::string> describe_range(const VersionRange& range) {
    std::vector descriptions{std::to_string(range.next_stamp.value)};
    for (const VersionPtr& version : range.versions)
      descriptions.push_back(serialize_version(*version));
    return descriptions;
  }

  void check_random_read() {
    HistoryNode& replica = choose_replica();
    const auto& [vessel, versions] = random.choose_element(vessels);
    const auto generate_time = [&, &all_versions = versions] {
      const Milliseconds offset(random.generate_below(3));
      return std::max(floor, random.choose_element(all_versions)->stamp + offset - 1ms);
    };
    const UniverseTime time = generate_time();
    const Version& expected =
        **std::prev(std::ranges::upper_bound(versions, time, {}, &Version::stamp));
    const VersionRange state = replica.read_versions({vessel, {time, time}}).value();
    ASSERT_EQ(state.versions.size(), 1);
    const StateVector exact = locate(replica.system, expected.motion, time).state;
    const StateVector thinned = locate(replica.system, state.versions[0]->motion, time).state;
    ASSERT_LE(norm(exact.position - thinned.position), 25);
    ASSERT_LE(norm(exact.velocity - thinned.velocity), 1);
    if (const std::string hash = expected.attributes->decode().definition_hash(); !hash.empty()) {
      ASSERT_EQ(replica.read_definition(vessel, hash).value(), definitions.at(hash));
    }

    // Otherwise, what a replica retains depends on when it checkpoints.
    if (!replica.options.is_exact_for_ever() &&
        (floor != UniverseTime() || replica.options.exact_retention > 0ms)) {
      return;
    }
    VersionQuery query{vessel, {time, random.generate_bool(0.2) ? kEndOfTime : generate_time()}};
    if (random.generate_bool(0.4)) query.after_sequence = random.generate_below(versions.size());
    if (random.generate_bool(0.9)) query.limit = 1 + random.generate_below(100);
    query.events_only = random.generate_bool(0.1);
    if (!replica.options.is_exact_for_ever()) replica.checkpoint_all();
    untiered.checkpoint_all();
    ASSERT_TRUE(describe_range(replica.read_versions(query).value()) ==
                describe_range(untiered.read_versions(query).value()));
  }

  void run_random_step(bool raises_floor) {
    write_randomly();
    if (random.generate_bool(0.1)) choose_replica().start_checkpoint(0);
    // Some of these are repeated or stale by the time that they commit.
    if (random.generate_bool(0.3)) commit_upload(pending_upload);
    if (random.generate_bool(0.1)) {
      pending_upload =
          build_move(choose_replica(), static_cast<ColdKind>(random.generate_below(2)));
    } else if (random.generate_bool(0.05)) {
      pending_upload = build_rewrite(choose_replica(), random.generate_below(20));
    }
    if (!raises_floor || !random.generate_bool(0.03)) return;
    floor = std::max(floor, random.choose_element(random.choose_element(vessels).second)->stamp);
    apply_to_all([&](ShardHistory& shard) { shard.set_cleanup_floor(floor); });
  }

  SimulatedBucket bucket;
  HistoryNode first{GetParam(), make_options(), nullptr, &bucket};
  HistoryNode second{GetParam() + 1, make_options(), nullptr, &bucket};
  HistoryNode untiered{GetParam() + 2, make_options()};
  VersionGenerator random{GetParam()};
  std::map<VesselId, std::vector<VersionPtr>> vessels;
  std::map<std::string, std::string> definitions;
  std::optional<SegmentUpload> pending_upload;
  ClusterTime log_time;
  UniverseTime floor;
};

// The versions of the steps with an unlimited retention are read from keyframes, between detail.
TEST_P(TieredHistoryTest, ReadsAreUnchangedWhileTheRetentionChanges) {
  untiered.set_exact_retention(-1ms);
  for (int count = 0; count < 4; ++count) launch_vessel();
  for (int step = 0; step < 200; ++step) {
    for (HistoryNode* replica : {&first, &second})
      replica->set_exact_retention(step / 20 % 2 == 0 ? Milliseconds(1h) : -1ms);
    run_random_step(/*raises_floor=*/step >= 150);
    // Neither retention drops a version in this test, so check_random_read() compares all.
    first.options.exact_retention = second.options.exact_retention = -1ms;
    ASSERT_NO_FATAL_FAILURE(check_random_read()) << "step " << step;
  }
}

TEST_P(TieredHistoryTest, ReadsAreUnchangedAndCleanupLeavesNothing) {
  for (int count = 0; count < 4; ++count) launch_vessel();
  for (int step = 0; step < 500; ++step) {
    run_random_step(/*raises_floor=*/step >= 250);
    ASSERT_NO_FATAL_FAILURE(check_random_read()) << "step " << step;
  }
  for (HistoryNode* replica : {&first, &second}) {
    EXPECT_GT(replica->history->get_cold_tier().get_statistics().block_fetch_count, 10);
    ASSERT_NO_FATAL_FAILURE(move_everything(*replica));
  }

  for (const auto& [vessel, versions] : vessels) {
    const Version& head = *versions.back();
    append_version(
        VersionGenerator::make_event(head, v1::WRITE_KIND_REMOVE, head.stamp, log_time, {}));
  }
  apply_to_all([&](ShardHistory& shard) { shard.set_cleanup_floor(kMaxUniverseTime); });
  for (int round = 0; round < 300; ++round) {
    commit_upload(build_rewrite(first, 0));
    second.checkpoint_all();
  }
  for (HistoryNode* replica : {&first, &second}) {
    replica->simulation.run_for(2min);  // saves the orbit index
    replica->checkpoint_all();
    EXPECT_EQ(replica->list_keys(Table::kKeyframes).size(), 0);
    EXPECT_EQ(replica->list_keys(Table::kDefinitions).size(), 0);
    // The catalog's revision, and the positions of two backfills.
    // The revision record, and the tag of each revision.
    EXPECT_EQ(replica->list_keys(Table::kTubes).size(),
              1 + replica->shards[0]->get_catalog_revision());
    EXPECT_EQ(replica->list_keys(Table::kQueues).size(), 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TieredHistoryTest, testing::Range<uint64_t>(0, 12));
// With GCC, it reads only events, from a time inside a moved run.
INSTANTIATE_TEST_SUITE_P(EventsOnlySeed, TieredHistoryTest, testing::Values(48));

using ThinnedTieredHistoryTest = TieredHistoryTest;
INSTANTIATE_TEST_SUITE_P(Seeds, ThinnedTieredHistoryTest, testing::Values(4));

TEST_P(ThinnedTieredHistoryTest, OnlyTimesInsideABurnNeedTheObjectStore) {
  const VesselId vessel = launch_vessel();
  for (int second_count = 10; second_count < 40; ++second_count) {
    const Version& head = *vessels[vessel].back();
    const Vector3 thrust{second_count < 30 ? second_count * 3.0 : 0, 0, 0};
    const UniverseTime stamp(second_count * int64_t{1000});
    append_version(random.make_update(head, random.continue_motion(head.motion, stamp, thrust)));
  }
  move_everything(first);
  second.checkpoint_all();  // It has the burn and its move in one checkpoint.

  for (const ObjectStoreFaults& faults :
       {ObjectStoreFaults{.failure_probability = 1}, {.corruption_probability = 1}}) {
    bucket.faults = faults;
    const auto read_state = [&](int64_t time) {
      return second.read_versions({vessel, {UniverseTime(time), UniverseTime(time)}});
    };
    EXPECT_EQ(read_state(9'999).value().next_stamp, UniverseTime(10'000));
    EXPECT_TRUE(absl::IsUnavailable(read_state(10'000).status()));
    EXPECT_TRUE(absl::IsUnavailable(read_state(29'999).status()));
    EXPECT_EQ(read_state(30'000).value().versions.at(0)->stamp, UniverseTime(30'000));
    EXPECT_EQ(second.read_versions({.vessel = vessel, .events_only = true})->versions.size(), 1);
  }
}

TEST_P(ThinnedTieredHistoryTest, BurnsOfHostsThatAnEarlierReleaseMovedGetLocalCopies) {
  // So many that the scan takes several checkpoints. Every second host's stub is in a closed chunk.
  constexpr int kHostCount = 200;
  ColdSegmentBuilder builder(ShardId(), {.id = 1, .revision = 1}, SIZE_MAX);
  v1::VesselAttributes attributes;
  attributes.add_occupied_ports();
  for (int index = 0; index < kHostCount; ++index) {
    const VesselId host = launch_vessel();
    const auto append_event = [&] {
      const Version& head = *vessels[host].back();
      attributes.set_definition_hash(random.generate_bytes(200));
      append_version(VersionGenerator::make_event(head, v1::WRITE_KIND_DOCK, head.stamp, log_time,
                                                  attributes));
    };
    append_event();
    for (const auto& [stamp, thrust] : {std::pair(10'000, 30.0), std::pair(12'000, 0.0)}) {
      const Version& head = *vessels[host].back();
      append_version(random.make_update(
          head, random.continue_motion(head.motion, UniverseTime(stamp), {thrust, 0, 0})));
    }
    for (int count = 0; count < (index % 2 == 0 ? 60 : 1); ++count) append_event();
    const Version& burn = *vessels[host][2];
    ChunkEncoder encoder(first.system, ChunkEncoder::Lifetime::kPermanent);
    encoder.append(burn);
    const std::array runs = {ColdRun{{burn.stamp, burn.sequence}, burn.sequence + 1}};
    builder.add_block(encoder.finish(), /*tag=*/12'000, encode_cold_runs(host, runs));
  }
  commit_upload(std::move(builder).finish());
  first.checkpoint_all();
  const auto count_unreadable_burns = [&] {
    bucket.faults.failure_probability = 1;
    const UniverseTime time(11'000);
    const auto count = std::ranges::count_if(vessels, [&](const auto& entry) {
      return !first.read_versions({entry.first, {time, time}}).ok();
    });
    bucket.faults.failure_probability = 0;
    return count;
  };
  ASSERT_EQ(count_unreadable_burns(), kHostCount);

  KeyValueStore& store = first.machine.get_store();
  WriteBatch batch;
  batch.put(kTieringTable, make_tiering_prefix(ShardId(), TieringRecordKind::kRevision), "\1\1");
  ASSERT_EQ(store.write(batch), absl::OkStatus());
  const auto has_record = [&](TieringRecordKind kind) {
    return std::ranges::any_of(first.list_keys(kTieringTable), [&](const std::string& key) {
      return key.starts_with(make_tiering_prefix(ShardId(), kind));
    });
  };
  first.checkpoint_all();
  ASSERT_TRUE(has_record(TieringRecordKind::kMigration));
  for (int count = 0; count < 10; ++count) first.checkpoint_all();
  EXPECT_FALSE(has_record(TieringRecordKind::kMigration));
  BlockCopier copier(first.machine.get_loop(), store, first.history->get_cold_tier(), 1);
  first.simulation.run_for(15min);
  EXPECT_EQ(count_unreadable_burns(), 0);

  apply_to_all([&](ShardHistory& shard) { shard.set_cleanup_floor(UniverseTime(20'000)); });
  ASSERT_TRUE(commit_upload(build_rewrite(first, 0)));
  first.checkpoint_all();
  EXPECT_FALSE(has_record(TieringRecordKind::kLocalBlock));
}

TEST_P(ThinnedTieredHistoryTest, CoastsThatAnEarlierReleaseMovedGetLocalCopies) {
  // The last stamp of each ends a moved run. A gap of more than 5 s includes a coast.
  const std::vector<std::vector<int64_t>> run_stamps = {
      {10'000, 14'000, 90'000}, {10'000, 20'001, 21'000}, {10'000, 15'000, 20'000, 25'000}};
  ColdSegmentBuilder builder(ShardId(), {.id = 1, .revision = 1}, SIZE_MAX);
  for (const std::vector<int64_t>& stamps : run_stamps) {
    const VesselId vessel = launch_vessel();
    ChunkEncoder encoder(first.system, ChunkEncoder::Lifetime::kPermanent);
    std::vector<ColdRun> runs;
    // The coast between the block's two runs has a local keyframe.
    for (const std::vector<int64_t>& run : {stamps, {100'000, 101'000}}) {
      const uint64_t sequence = vessels[vessel].back()->sequence + 1;
      runs.push_back({{UniverseTime(run.front()), sequence}, sequence + run.size() - 1});
      for (const int64_t stamp : run) {
        const Version& head = *vessels[vessel].back();
        const Vector3 thrust{stamp == run.back() ? 0.0 : 30.0, 0, 0};
        append_version(random.make_update(
            head, random.continue_motion(head.motion, UniverseTime(stamp), thrust)));
        if (stamp != run.back()) encoder.append(*vessels[vessel].back());
      }
    }
    builder.add_block(encoder.finish(), /*tag=*/101'000, encode_cold_runs(vessel, runs));
  }
  commit_upload(std::move(builder).finish());
  first.checkpoint_all();
  const auto list_readability = [&] {
    bucket.faults.failure_probability = 1;
    const UniverseTime time(20'000);
    std::vector<bool> results;
    results.reserve(vessels.size());
    for (const auto& [vessel, versions] : vessels)
      results.push_back(first.read_versions({vessel, {time, time}}).ok());
    bucket.faults.failure_probability = 0;
    return results;
  };
  ASSERT_EQ(list_readability(), (std::vector{false, false, false}));

  KeyValueStore& store = first.machine.get_store();
  WriteBatch batch;
  batch.put(kTieringTable, make_tiering_prefix(ShardId(), TieringRecordKind::kRevision), "\1\1");
  ASSERT_EQ(store.write(batch), absl::OkStatus());
  first.checkpoint_all();
  BlockCopier copier(first.machine.get_loop(), store, first.history->get_cold_tier(), 1);
  first.simulation.run_for(15min);
  EXPECT_EQ(list_readability(), (std::vector{true, true, false}));
  EXPECT_TRUE(LocalBlocks(ShardId(), store).list_requests(1).value().empty());
}

TEST_P(ThinnedTieredHistoryTest, DefinitionStoredAgainOutlivesItsDeletedBlock) {
  const VesselId vessel = launch_vessel();
  const std::string hash(32, 'h');
  change_definition(vessel, hash, "craft");
  second.checkpoint_all();
  move_everything(first);
  change_definition(launch_vessel(), hash, "craft");
  ASSERT_TRUE(commit_upload(build_rewrite(first, 0)));
  second.checkpoint_all();
  bucket.objects.clear();
  EXPECT_EQ(second.read_definition(vessel, hash).value(), "craft");
}

TEST_P(ThinnedTieredHistoryTest, DictionaryShrinksDefinitionsThatShareParts) {
  std::vector<std::string> parts(40);
  for (std::string& part : parts) part = random.generate_bytes(100);
  const VesselId vessel = launch_vessel();
  const auto store_definitions = [&] {
    for (int count = 0; count < 400; ++count) {
      std::string content;
      while (content.size() < 500) content += random.choose_element(parts);
      change_definition(vessel, random.generate_bytes(32), content);
    }
    first.checkpoint_all();
    const auto blocks = first.history->get_cold_tier().create_block_set();
    return sample_definitions(first.machine.get_store(), *blocks, ShardId()).value();
  };
  const auto count_blocks_per_segment = [&] {
    return build_move(first, ColdKind::kDefinitions)->change.segment.blocks.size();
  };
  const std::vector<std::string> samples = store_definitions();
  const size_t plain_block_count = count_blocks_per_segment();
  move_everything(first);

  // Replicas agree on the first of two dictionaries, wherever their checkpoints fall.
  for (const size_t sample_count : {400, 200}) {
    const std::string dictionary = train_dictionary(std::span(samples).first(sample_count)).value();
    apply_to_all([&](ShardHistory& shard) { shard.offer_dictionary(dictionary); });
    first.checkpoint_all();
  }
  EXPECT_TRUE(store_definitions().empty());
  EXPECT_GT(count_blocks_per_segment(), 4 * plain_block_count);
  move_everything(first);
  second.checkpoint_all();
  for (const auto& [hash, content] : definitions) {
    ASSERT_EQ(second.read_definition(vessel, hash).value(), content);
  }
}

}  // namespace
}  // namespace subspace
