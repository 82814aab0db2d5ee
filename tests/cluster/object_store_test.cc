#include <random>

#include <absl/strings/str_join.h>
#include <zstd.h>

#include "harness/simulated_backup.h"
#include "simulated_fixture.h"
#include "tiering/segment_catalog.h"

namespace subspace {
namespace {

class ObjectStoreTest : public SimulatedClusterTest {
 protected:
  ObjectStoreTest() {
    options_.has_object_store = true;
    options_.settings.set_shard_count(2);
    options_.settings.set_exact_retention_ms(1000);
    options_.node.replication.checkpoint_interval = 1s;
    options_.node.history.tiering = {
        .upload_interval = 2s, .sweep_interval = 2s, .min_chat_age = 1s, .cache_bytes = 0};
  }

  SimulatedBucket& get_bucket() { return get_cluster().get_bucket(); }

  // In order.
  std::vector<std::string> list_segment_names() {
    std::vector<std::string> names;
    for (const auto& [name, content] : get_bucket().objects) {
      if (name.find("/shard-") != std::string::npos) names.push_back(name);
    }
    return names;
  }

  std::vector<std::string> list_segments() {
    std::vector<std::string> contents;
    for (const std::string& name : list_segment_names())
      contents.push_back(get_bucket().objects.at(name));
    return contents;
  }

  // Each update is a keyframe. The flight starts shortly after the start of day 1.
  VesselId record_burn(BlockingClient& pilot) {
    v1::NewVessel vessel;
    vessel.set_definition("craft file");
    const Motion orbit = make_motion(kEarth, pilot.get_time(), {{7e6, 0, 0}, {0, 7546, 0}});
    *vessel.mutable_state() = make_vessel_state(orbit);
    const VesselId ship = pilot.launch(vessel).value();
    run_for(5s);
    for (int index = 0; index < 22; ++index) {
      // A position for any other time than the stamp is a jump, which may leave a viewer's scene.
      const UniverseTime now = pilot.get_stamp();
      Motion motion = make_motion(kEarth, now, propagate(SolarSystem::get_built_in(), orbit, now));
      if (index < 20) motion.thrust_um_s2[index % 3] = 20'000'000;
      EXPECT_GRANTED(pilot.update(ship, make_vessel_state(motion), now));
      run_for(1s);
    }
    run_for(10s);
    return ship;
  }

  // Discards the chat and the definitions that nodes hold in memory.
  void restart_nodes() {
    for (const NodeId node : get_cluster().list_nodes()) {
      SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
      SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
    }
  }

  static uint64_t find_visible_sequence(const BlockingClient& player, VesselId vessel) {
    const v1::VesselVersion* version = player.get_view().find_vessel(vessel);
    return version == nullptr ? 0 : version->sequence();
  }

  static bool has_complete_view(const BlockingClient& player) {
    return player.get_view().get_status() == v1::VIEW_STATUS_COMPLETE;
  }

  // The contents of every zstd frame in `bucket`.
  static std::string decompress_objects(const SimulatedBucket& bucket) {
    std::string contents;
    std::string buffer(size_t{1} << 16, '\0');
    for (const auto& [name, content] : bucket.objects) {
      for (std::string_view rest = content; !rest.empty(); rest.remove_prefix(1)) {
        const size_t frame_size = ZSTD_findFrameCompressedSize(rest.data(), rest.size());
        if (ZSTD_isError(frame_size) != 0) continue;
        contents.append(buffer, 0,
                        ZSTD_decompress(buffer.data(), buffer.size(), rest.data(), frame_size));
      }
    }
    return contents;
  }

  std::vector<std::string> read_texts(BlockingClient& player) const {
    std::vector<std::string> texts;
    const v1::ChatResult page = player.read_chat(channel_).value();
    for (const v1::ChatMessage& message : page.messages()) texts.push_back(message.text());
    return texts;
  }

  const v1::Channel channel_ = parse_message<v1::Channel>("name: 'all'");
};

TEST_F(ObjectStoreTest, ColdBurnReplaysWithoutAGap) {
  const VesselId ship = record_burn(create_player(1, 1));
  const std::vector<v1::VesselVersion> versions = list_versions(ship);
  ASSERT_EQ(versions.size(), 23);
  get_bucket().faults.latency = {100ms, 200ms};

  BlockingClient& viewer = create_player(2);
  EXPECT_GRANTED(viewer.warp_to(UniverseTime(versions[0].stamp())));
  EXPECT_GRANTED(viewer.set_focus(make_focus(ship)));
  for (const v1::VesselVersion& version : std::span(versions).subspan(1)) {
    ASSERT_TRUE(wait_until([&] {
      return !has_complete_view(viewer) ||
             find_visible_sequence(viewer, ship) == version.sequence();
    }));
    ASSERT_TRUE(has_complete_view(viewer));
    EXPECT_LE(viewer.get_time().value - version.stamp(), 250);
  }
}

TEST_F(ObjectStoreTest, LandingWaitsForOneRequestOnlyInsideABurn) {
  const VesselId ship = record_burn(create_player(1, 1));
  const UniverseTime burn_start(list_versions(ship)[1].stamp());
  get_bucket().faults.latency = {250ms, 250ms};
  for (uint64_t player_id = 1;
       const auto& [offset, request_count] : {std::pair(-2s, 0), {10s, 1}, {21s, 0}}) {
    run_for(40s);  // Gateways evict what the previous viewer has fetched.
    BlockingClient& viewer = create_player(++player_id);
    EXPECT_GRANTED(viewer.warp_to(burn_start + offset));
    const Duration start_time = simulation_.get_time();
    EXPECT_GRANTED(viewer.set_focus(make_focus(ship)));
    EXPECT_TRUE(has_complete_view(viewer));
    EXPECT_EQ((simulation_.get_time() - start_time) / 500ms, request_count);
  }
}

TEST_F(ObjectStoreTest, FailingStoreAffectsOnlyViewsOfABurn) {
  BlockingClient& pilot = create_player(1, 1);
  const VesselId ship = record_burn(pilot);
  const std::vector<v1::VesselVersion> versions = list_versions(ship);
  const UniverseTime burn_start(versions[1].stamp());
  uint64_t player_id = 1;
  for (const ObjectStoreFaults& faults : {ObjectStoreFaults{.latency = {4s, 4s}},
                                          {.failure_probability = 1},
                                          {.corruption_probability = 1}}) {
    run_for(40s);  // Gateways evict what the previous viewer has fetched.
    get_bucket().faults = faults;
    BlockingClient& viewer = create_player(++player_id);
    EXPECT_GRANTED(viewer.warp_to(burn_start - 1s));
    EXPECT_GRANTED(viewer.set_focus(make_focus(ship)));
    EXPECT_TRUE(has_complete_view(viewer) && viewer.get_time() < burn_start);
    ASSERT_TRUE(wait_until([&] { return viewer.get_time() > burn_start + 1s; }));
    EXPECT_FALSE(has_complete_view(viewer));

    const Duration start_time = simulation_.get_time();
    EXPECT_TRUE(has_complete_view(create_player(++player_id, 1, make_focus(ship))));
    const std::string definition = fmt::format("craft file {}", player_id);
    EXPECT_GRANTED(pilot.change_definition(ship, definition));
    EXPECT_EQ(pilot.get_definition(ship)->content(), definition);
    EXPECT_LT(simulation_.get_time() - start_time, 1s);
    EXPECT_FALSE(has_complete_view(viewer));

    get_bucket().faults = {};
    ASSERT_TRUE(wait_until([&] { return has_complete_view(viewer); }, 8s));
    EXPECT_LT(viewer.get_time().value - viewer.get_view().find_vessel(ship)->stamp(), 1500);
  }
}

TEST_F(ObjectStoreTest, StoreIsAddedToALiveUniverseOneNodeAtATime) {
  options_.has_object_store = false;
  BlockingClient& pilot = create_player(1, 1);
  EXPECT_GRANTED(pilot.send_chat(channel_, "old text"));
  const VesselId ship = record_burn(pilot);
  get_cluster().add_object_store();
  for (const NodeId node : get_cluster().list_nodes()) {
    EXPECT_THAT(list_segments(), testing::IsEmpty());
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
    run_for(20s);
  }
  EXPECT_EQ(list_segments().size(), 3);
  EXPECT_EQ(list_versions(ship).size(), 23);
  EXPECT_EQ(pilot.get_definition(ship)->content(), "craft file");
  EXPECT_THAT(read_texts(pilot), testing::ElementsAre("old text"));

  // No replica has kept a copy.
  restart_nodes();
  get_bucket().faults.failure_probability = 1;
  EXPECT_FALSE(call_operator("list_versions <vessel_id: {}>", ship).ok());
  EXPECT_FALSE(pilot.get_definition(ship).ok());
  EXPECT_FALSE(pilot.read_chat(channel_).ok());
}

TEST_F(ObjectStoreTest, LeaderTrainsADictionaryOnDefinitionsThatHaveMoved) {
  std::mt19937 random(1);
  std::vector<std::string> parts(40, std::string(100, '\0'));
  for (std::string& part : parts) std::ranges::generate(part, std::ref(random));
  BlockingClient& pilot = create_player(1, 1);
  const VesselId ship = record_burn(pilot);
  create_player(2);  // pins the definitions
  std::string definition;
  // Returns the bytes that each definition adds to the bucket.
  const auto store_definitions = [&](size_t definition_count) {
    const size_t old_bytes = absl::StrJoin(list_segments(), "").size();
    for (size_t index = 0; index < definition_count; ++index) {
      std::ranges::shuffle(parts, random);
      definition = absl::StrJoin(std::span(parts).first(10), "");
      EXPECT_GRANTED(pilot.change_definition(ship, definition));
      run_for(50ms);
    }
    run_for(10s);
    return (absl::StrJoin(list_segments(), "").size() - old_bytes) / definition_count;
  };
  EXPECT_GT(store_definitions(400), 1000);

  run_for(15min);
  // Whichever replica leads then has the dictionary on its disk.
  restart_nodes();
  EXPECT_LT(store_definitions(10), 200);
  restart_nodes();
  EXPECT_EQ(pilot.get_definition(ship)->content(), definition);
}

TEST_F(ObjectStoreTest, CleanupAndExpiryEmptyTheBucket) {
  options_.settings.set_chat_retention_ms(60'000);
  options_.node.shard_server.floor_delay = 60s;
  options_.node.shard_server.floor_interval = 2s;
  BlockingClient& pilot = create_player(1, 1);
  EXPECT_GRANTED(pilot.send_chat(channel_, "old text"));
  EXPECT_GRANTED(pilot.remove(record_burn(pilot)));
  EXPECT_GE(list_segments().size(), 3);
  run_for(100s);
  EXPECT_THAT(list_segments(), testing::IsEmpty());
}

TEST_F(ObjectStoreTest, RedactedTextLeavesTheBucketAndLaterBackups) {
  BlockingClient& player = create_player(1);
  for (const char* text : {"redacted text", "retained text"}) {
    EXPECT_GRANTED(player.send_chat(channel_, text));
  }
  EXPECT_GRANTED(create_player(2).send_chat(channel_, "erased text"));
  run_for(10s);
  restart_nodes();
  EXPECT_THAT(decompress_objects(get_bucket()), testing::HasSubstr("redacted text"));

  // No rewrite can commit before the backup.
  get_bucket().faults.bad_put_probability = 1;
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 1>"));
  EXPECT_GRANTED(call_operator("erase_account <player_id: 2>"));
  EXPECT_THAT(read_texts(player), testing::ElementsAre("", "retained text", ""));
  const BackupBlocks backup =
      download_backup(simulation_, get_cluster(), start_backup(get_cluster()).value()).value();
  Simulation other_simulation;
  SimulatedCluster restored(other_simulation, options_);
  SUBSPACE_ASSERT_OK(restore_backup(other_simulation, restored, backup));

  get_bucket().faults = {};
  run_for(100s);
  for (const SimulatedBucket* bucket : {&get_bucket(), &restored.get_bucket()}) {
    EXPECT_THAT(decompress_objects(*bucket),
                testing::AllOf(testing::HasSubstr("retained text"),
                               testing::Not(testing::HasSubstr("redacted text")),
                               testing::Not(testing::HasSubstr("erased text"))));
  }
  EXPECT_THAT(read_texts(player), testing::ElementsAre("", "retained text", ""));
  SUBSPACE_ASSERT_OK(restored.wait_until_ready());
  EXPECT_EQ(read_texts(*restored.connect_player(PlayerId(3))), read_texts(player));
}

TEST_F(ObjectStoreTest, TextThatIsRedactedDuringAPurgeLeavesTheBucket) {
  options_.node.replication.checkpoint_interval = 5s;
  BlockingClient& player = create_player(1);
  const auto make_text = [](int sequence) { return fmt::format("text number {}", sequence); };
  for (int sequence = 1; sequence <= 5; ++sequence) {
    EXPECT_GRANTED(player.send_chat(channel_, make_text(sequence)));
  }
  run_for(30s);
  get_bucket().faults.latency = {100ms, 100ms};

  // A purge may rewrite its segment twice. The next redaction precedes the commit of either
  // rewrite, in the same checkpoint.
  for (const int rewrite_count : {1, 2}) {
    const int sequence = 2 * rewrite_count;
    EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: {}>", sequence - 1));
    for (int index = 0; index < rewrite_count; ++index) {
      ASSERT_TRUE(wait_until([&, old_names = list_segment_names()] {
        return !std::ranges::includes(old_names, list_segment_names());
      }));
    }
    EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: {}>", sequence));
    run_for(100s);
    EXPECT_THAT(decompress_objects(get_bucket()),
                testing::AllOf(testing::HasSubstr(make_text(5)),
                               testing::Not(testing::HasSubstr(make_text(sequence)))));
  }
}

TEST_F(ObjectStoreTest, TextThatIsRedactedWhileAllReplicasMoveLeavesTheBucket) {
  constexpr int kRedactionCount = 40;
  BlockingClient& player = create_player(1);
  // One segment for each, so that no purge stands in for another.
  for (int index = 0; index <= kRedactionCount; ++index) {
    EXPECT_GRANTED(
        player.send_chat(channel_, index < kRedactionCount ? "redacted text" : "retained text"));
    run_for(5s);
  }
  const std::vector<NodeId> old_nodes = get_cluster().list_nodes();
  SUBSPACE_ASSERT_OK(get_cluster().add_nodes(
      {get_cluster().create_node(), get_cluster().create_node(), get_cluster().create_node()}));
  for (int sequence = 1; sequence <= kRedactionCount; ++sequence) {
    if (sequence == kRedactionCount / 2) {
      SUBSPACE_ASSERT_OK(get_cluster().drain_nodes(old_nodes));
    }
    EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: {}>", sequence));
    run_for(100ms);
  }
  run_for(100s);
  for (const NodeId node : old_nodes) {
    EXPECT_THAT(get_cluster().find_node(node)->find_data_services()->replicas->list_groups(),
                testing::IsEmpty());
  }
  EXPECT_THAT(decompress_objects(get_bucket()),
              testing::AllOf(testing::HasSubstr("retained text"),
                             testing::Not(testing::HasSubstr("redacted text"))));
}

TEST_F(ObjectStoreTest, OutdatedCopyOfTheBucketFailsReadsAndBackupsUntilItIsCompleted) {
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.send_chat(channel_, "redacted text"));
  run_for(20s);
  auto other_objects = get_bucket().objects;
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 1>"));
  EXPECT_GRANTED(player.send_chat(channel_, "in the original"));
  run_for(100s);
  std::swap(get_bucket().objects, other_objects);
  restart_nodes();
  EXPECT_GRANTED(player.send_chat(channel_, "in the copy"));
  run_for(100s);
  restart_nodes();
  EXPECT_REFUSED(player.read_chat(channel_), UNAVAILABLE);
  EXPECT_FALSE(
      download_backup(simulation_, get_cluster(), start_backup(get_cluster()).value()).ok());

  get_bucket().objects.merge(other_objects);
  EXPECT_THAT(read_texts(player), testing::ElementsAre("", "in the original", "in the copy"));
  EXPECT_THAT(decompress_objects(get_bucket()), testing::Not(testing::HasSubstr("redacted text")));
}

TEST_F(ObjectStoreTest, TextThatAnEarlierReleaseFailedToPurgeLeavesTheBucket) {
  options_.settings.set_shard_count(1);
  BlockingClient& player = create_player(1);
  for (const char* text : {"redacted text", "retained text"}) {
    EXPECT_GRANTED(player.send_chat(channel_, text));
  }
  run_for(10s);
  const auto write_to_replicas = [&](const WriteBatch& batch) {
    for (const NodeId node : get_cluster().list_nodes()) {
      SUBSPACE_ASSERT_OK(get_cluster().get_machine(node).get_store().write(batch));
    }
  };
  get_bucket().faults.failure_probability = 1;
  EXPECT_GRANTED(call_operator("redact_chat <channel <name: 'all'> sequence: 1>"));
  run_for(5s);
  const std::string request_prefix =
      make_tiering_prefix(ShardId(), TieringRecordKind::kPurgeRequest);
  WriteBatch batch;
  batch.erase_range(kTieringTable, request_prefix, request_prefix + "\xff");
  write_to_replicas(batch);
  get_bucket().faults.failure_probability = 0;
  run_for(30s);
  ASSERT_THAT(decompress_objects(get_bucket()), testing::HasSubstr("redacted text"));

  const std::string key = make_tiering_prefix(ShardId(), TieringRecordKind::kRevision);
  std::string old_record =
      **get_cluster().get_machine(NodeId(1)).get_store().get(kTieringTable, key);
  old_record.pop_back();
  batch.put(kTieringTable, key, old_record);
  write_to_replicas(batch);
  run_for(30s);
  EXPECT_THAT(decompress_objects(get_bucket()),
              testing::AllOf(testing::HasSubstr("retained text"),
                             testing::Not(testing::HasSubstr("redacted text"))));
}

TEST_F(ObjectStoreTest, NodeThatCannotReachTheStoreReadsThroughAPeer) {
  options_.settings.set_shard_count(1);
  BlockingClient& pilot = create_player(1, 1);
  BlockingClient& guest = create_player(2);
  const VesselId ship = record_burn(pilot);
  EXPECT_GRANTED(pilot.send_chat(channel_, "text"));
  run_for(10s);
  const UniverseTime burn_time = pilot.get_time() - 30s;
  SimulatedBucket unreachable_bucket;
  for (const Duration latency : {Duration(1ms), Duration(20s)}) {
    unreachable_bucket.faults = {.latency = {latency, latency}, .failure_probability = 1};
    for (const NodeId node : get_cluster().list_nodes()) {
      get_cluster().set_bucket(node, unreachable_bucket);
      restart_nodes();
      run_for(30s);
      EXPECT_GRANTED(call_operator("get_vessel <vessel_id: {} time: {}>", ship, burn_time.value));
      EXPECT_GRANTED(pilot.get_definition(ship));
      EXPECT_GRANTED(guest.read_chat(channel_));
      get_cluster().set_bucket(node, get_bucket());
    }
  }
  restart_nodes();
  run_for(1min);
}

TEST_F(ObjectStoreTest, SlowBackupKeepsWhatTheClusterDeletesMeanwhile) {
  options_.node.shard_server.floor_delay = 10s;
  options_.node.shard_server.floor_interval = 1s;
  BlockingClient& pilot = create_player(1);
  const VesselId ship = pilot.launch(make_landed_vessel(0, "definition: 'craft file'")).value();
  run_for(10s);
  const BackupRequests requests = start_backup(get_cluster()).value();
  run_for(1s);
  EXPECT_GRANTED(pilot.remove(ship));
  run_for(50s);
  const BackupBlocks backup = download_backup(simulation_, get_cluster(), requests).value();
  run_for(20s);
  EXPECT_EQ(get_bucket().objects.size(), 4)
      << "only the nodes' registrations and the shard's marker remain";

  for (const bool has_object_store : {false, true}) {
    options_.has_object_store = has_object_store;
    Simulation other_simulation;
    SimulatedCluster restored(other_simulation, options_);
    const Status status = restore_backup(other_simulation, restored, backup);
    if (!has_object_store) {
      EXPECT_THAT(status, FailsWith("object_store.url"));
      continue;
    }
    SUBSPACE_ASSERT_OK(restored.wait_until_ready());
    EXPECT_EQ(restored.connect_player(PlayerId(1))->get_definition(ship)->content(), "craft file");
  }
}

}  // namespace
}  // namespace subspace
