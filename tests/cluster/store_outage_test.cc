#include "simulated_fixture.h"

namespace subspace {
namespace {

// The guest stays on day 0, and the pilot records flights on day 1.
class StoreOutageTest : public SimulatedClusterTest {
 protected:
  StoreOutageTest() {
    options_.has_object_store = true;
    options_.settings.set_shard_count(2);
    options_.settings.set_exact_retention_ms(1000);
    options_.node.replication.checkpoint_interval = 1s;
    options_.node.history.tiering = {.upload_interval = 2s, .cache_bytes = 0};
  }

  // Ten keyframes, a second apart, of which the last is still under thrust. Returns its stamp.
  UniverseTime record_burn(BlockingClient& pilot, VesselId vessel) {
    UniverseTime stamp;
    for (int index = 0; index < 10; ++index) {
      run_for(1s);
      stamp = pilot.get_time();
      Motion motion = make_motion(kEarth, stamp, {{7e6, 0, 0}, {0, 7546, 0}});
      motion.thrust_um_s2[index % 3] = 20'000'000;
      EXPECT_GRANTED(pilot.update(vessel, make_vessel_state(motion), stamp));
    }
    return stamp;
  }

  // The updates seal the burn into keyframes.
  void fail_store_after_upload(BlockingClient& pilot, VesselId vessel) {
    for (int index = 0; index < 2; ++index) {
      run_for(1min);
      EXPECT_GRANTED(pilot.update(vessel, make_landed_state(index * 100)));
    }
    run_for(20s);
    get_cluster().get_bucket().faults = {.failure_probability = 1};
  }

  // Syncs into a moved burn take all permits of node 1, and another sync needs no store.
  void expect_sync_to_overtake_stalled_syncs(const ObjectStoreFaults& faults) {
    constexpr uint64_t kPermitCount = 4;
    options_.node.view.max_active_landing_count = kPermitCount;
    BlockingClient& target = create_player(2);
    BlockingClient& bystander = connect_to_node({PlayerId(3)}, 0);
    std::vector<BlockingClient*> guests;
    while (guests.size() < kPermitCount)
      guests.push_back(&connect_to_node({PlayerId(4 + guests.size())}, 0));
    BlockingClient& pilot = create_player(1, 1);
    const VesselId ship = pilot.launch(make_landed_vessel()).value();
    const UniverseTime last_stamp = record_burn(pilot, ship);
    fail_store_after_upload(pilot, ship);
    get_cluster().get_bucket().faults = faults;
    EXPECT_GRANTED(target.warp_to(last_stamp - 8s));

    for (BlockingClient* guest : guests)
      guest->get_client().send(format_message("sync <player_id: 2 focus <vessel_id: {}>>", ship));
    run_for(100ms);
    EXPECT_GRANTED(
        bystander.sync(format_message<v1::Sync>("player_id: 1 focus <vessel_id: {}>", ship)));
    run_for(1s);
    for (BlockingClient* guest : guests) EXPECT_EQ(guest->get_client().get_unanswered_count(), 1);
  }
};

TEST_F(StoreOutageTest, SyncsThatAwaitAFailingStoreBlockNoOtherSync) {
  expect_sync_to_overtake_stalled_syncs({.failure_probability = 1});
}

TEST_F(StoreOutageTest, SyncsThatAwaitAnUnresponsiveStoreBlockNoOtherSync) {
  expect_sync_to_overtake_stalled_syncs({.latency = {1min, 1min}});
}

TEST_F(StoreOutageTest, DetachInsideABurnOfTheHostNeedsNoStore) {
  BlockingClient& pilot = create_player(1);
  BlockingClient& guest = create_player(2);
  const VesselId station = pilot.launch(make_station()).value();
  const VesselId ship = guest.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(guest.dock(ship, station));
  EXPECT_GRANTED(pilot.warp_to(get_day_start(1)));
  const UniverseTime last_stamp = record_burn(pilot, station);
  fail_store_after_upload(pilot, station);
  EXPECT_GRANTED(guest.warp_to(last_stamp - 8s));
  EXPECT_GRANTED(guest.detach(ship));
}

TEST_F(StoreOutageTest, RecordedBurnMovesOnceAllVisitorsHaveDetachedBeforeIt) {
  BlockingClient& pilot = create_player(1);
  BlockingClient& guest = create_player(2);
  const VesselId station = pilot.launch(make_station()).value();
  std::array<VesselId, 2> ships;
  for (VesselId& ship : ships) {
    ship = guest.launch(make_landed_vessel()).value();
    EXPECT_GRANTED(guest.dock(ship, station));
  }
  EXPECT_GRANTED(pilot.warp_to(get_day_start(1)));
  const UniverseTime burn_time = record_burn(pilot, station) - 5s;
  fail_store_after_upload(pilot, station);
  const auto read_burn = [&] {
    return call_operator("get_vessel <vessel_id: {} time: {}>", station, burn_time.value);
  };
  for (const VesselId ship : ships) {
    EXPECT_GRANTED(read_burn());
    get_cluster().get_bucket().faults = {};
    EXPECT_GRANTED(guest.detach(ship));
    run_for(30s);
    get_cluster().get_bucket().faults = {.failure_probability = 1};
  }
  EXPECT_REFUSED(read_burn(), UNAVAILABLE);
  get_cluster().get_bucket().faults = {};
  EXPECT_GRANTED(read_burn());
}

TEST_F(StoreOutageTest, OnlyTheBurnBetweenADetachAndTheNextDockMoves) {
  BlockingClient& pilot = create_player(1);
  const VesselId station = pilot.launch(make_station()).value();
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  // Nothing moves before the second dock.
  get_cluster().get_bucket().faults = {.failure_probability = 1};
  EXPECT_GRANTED(pilot.dock(ship, station));
  EXPECT_GRANTED(pilot.detach(ship));
  const UniverseTime detached_time = record_burn(pilot, station) - 5s;
  EXPECT_GRANTED(pilot.update(station, make_landed_state()));
  EXPECT_GRANTED(pilot.dock(ship, station));
  const UniverseTime docked_time = record_burn(pilot, station) - 5s;
  get_cluster().get_bucket().faults = {};
  fail_store_after_upload(pilot, station);
  EXPECT_REFUSED(call_operator("get_vessel <vessel_id: {} time: {}>", station, detached_time.value),
                 UNAVAILABLE);
  EXPECT_GRANTED(call_operator("get_vessel <vessel_id: {} time: {}>", station, docked_time.value));
}

TEST_F(StoreOutageTest, CoastAfterAnUnfinishedBurnNeedsNoStore) {
  BlockingClient& pilot = create_player(1, 1);
  BlockingClient& guest = create_player(2);
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  const UniverseTime last_stamp = record_burn(pilot, ship);
  fail_store_after_upload(pilot, ship);
  EXPECT_GRANTED(guest.warp_to(last_stamp - 8s));
  EXPECT_REFUSED(guest.get_vessel(ship), UNAVAILABLE);
  EXPECT_GRANTED(guest.warp_to(last_stamp + 30s));
  EXPECT_GRANTED(guest.get_vessel(ship));
}

TEST_F(StoreOutageTest, PastOutageDoesNotFailASlowRead) {
  options_.node.gateway.definition_cache_bytes = 0;
  BlockingClient& player = connect_to_node({PlayerId(1)}, 0);
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_definition(std::string(300'000, 'a'));
  const VesselId ship = player.launch(vessel).value();
  run_for(30s);
  get_cluster().get_bucket().faults = {.failure_probability = 1};
  EXPECT_REFUSED(player.get_definition(ship), UNAVAILABLE);
  get_cluster().get_bucket().faults = {};
  run_for(20s);
  get_cluster().get_bucket().faults = {.latency = {1500ms, 1500ms}};
  EXPECT_GRANTED(player.get_definition(ship));
}

// The store fails at once, or is slow. Every reader asks for a page, a definition and a backlog.
TEST_F(StoreOutageTest, ReadsOfMovedDataDoNotDelayOtherReads) {
  options_.node.gateway.output_budget_bytes = size_t{1} << 20;
  options_.node.gateway.definition_cache_bytes = 0;
  options_.node.history.tiering.min_chat_age = 1s;
  options_.settings.set_max_chat_bytes(4096);
  const auto old_channel = format_message<v1::Channel>("name: 'old'");
  const auto new_channel = format_message<v1::Channel>("name: 'new'");
  BlockingClient& player = connect_to_node({PlayerId(1)}, 0);
  const auto launch_vessel = [&](char content) {
    v1::NewVessel vessel = make_landed_vessel();
    vessel.set_definition(std::string(300'000, content));
    return player.launch(vessel).value();
  };
  const VesselId old_vessel = launch_vessel('a');
  for (int index = 0; index < 64; ++index) {
    EXPECT_GRANTED(player.send_chat(old_channel, "text"));
    run_for(1s);
  }
  run_for(10s);
  // Replicas hold recent chat in memory.
  for (const NodeId node : get_cluster().list_nodes()) {
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
    SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  }
  uint64_t reader_id = 1;
  for (const ObjectStoreFaults& faults :
       {ObjectStoreFaults{.failure_probability = 1}, ObjectStoreFaults{.latency = {3s, 3s}}}) {
    get_cluster().get_bucket().faults = faults;
    const VesselId new_vessel = launch_vessel(static_cast<char>(reader_id));
    EXPECT_GRANTED(player.send_chat(new_channel, "text"));
    std::vector<BlockingClient*> readers(4);
    for (BlockingClient*& reader : readers) reader = &connect_to_node({PlayerId(++reader_id)}, 0);
    size_t reply_count = 0;
    const auto count_reply = [&](const v1::Reply& reply) {
      EXPECT_GRANTED(reply);
      ++reply_count;
    };
    for (BlockingClient* reader : readers) {
      reader->get_client().send(
          format_message<v1::JoinChannel>("channel <name: 'old'> after_sequence: 0"), count_reply);
      reader->get_client().send(format_message<v1::ReadChat>("channel <name: 'old'>"), count_reply);
      reader->get_client().send(format_message<v1::GetDefinition>("vessel_id: {}", old_vessel),
                                count_reply);
    }
    run_for(100ms);
    EXPECT_GRANTED(player.read_chat(new_channel));
    EXPECT_GRANTED(player.get_definition(new_vessel));
    EXPECT_GRANTED(player.list_vessels(format_message<v1::ListVessels>("owner_id: 1")));
    EXPECT_EQ(reply_count, 0);

    get_cluster().get_bucket().faults = {};
    run_for(2min);
    ASSERT_EQ(reply_count, 3 * readers.size());
    for (BlockingClient* reader : readers) EXPECT_EQ(reader->get_chat_messages().size(), 64);
  }
}

// Both backlogs are loaded by the gateway's feed, which has many readers.
TEST_F(StoreOutageTest, BacklogOfMovedChatDoesNotDelayThatOfAnotherReader) {
  options_.node.history.tiering.min_chat_age = 1min;
  const auto channel = format_message<v1::Channel>("name: 'all'");
  BlockingClient& sender = connect_to_node({PlayerId(1)}, 0);
  EXPECT_GRANTED(sender.send_chat(channel, "moved"));
  run_for(2min);
  // Replicas hold recent chat in memory.
  for (const NodeId node : get_cluster().list_nodes()) {
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
    SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  }
  for (const char* text : {"second", "third"}) EXPECT_GRANTED(sender.send_chat(channel, text));
  for (uint64_t id = 2; id < 10; ++id)
    EXPECT_GRANTED(connect_to_node({PlayerId(id)}, 0).join_channel(channel));
  BlockingClient& stalled_reader = connect_to_node({PlayerId(10)}, 0);
  BlockingClient& reader = connect_to_node({PlayerId(11)}, 0);

  // The store fails after the read of the join, and before that of the backlog.
  get_cluster().get_bucket().faults = {.latency = {500ms, 500ms}};
  stalled_reader.get_client().send(
      format_message<v1::JoinChannel>("channel <name: 'all'> after_sequence: 0"));
  run_for(100ms);
  get_cluster().get_bucket().faults = {.latency = {20s, 20s}, .failure_probability = 1};
  run_for(1s);
  ASSERT_EQ(stalled_reader.get_client().get_unanswered_count(), 0);

  EXPECT_GRANTED(reader.join_channel(channel, 2));
  EXPECT_GRANTED(sender.send_chat(channel, "fourth"));
  run_for(1s);
  EXPECT_EQ(reader.get_chat_messages().size(), 2);
  EXPECT_TRUE(stalled_reader.get_chat_messages().empty());
  get_cluster().get_bucket().faults = {};
  run_for(1min);
  EXPECT_EQ(stalled_reader.get_chat_messages().size(), 4);
}

// The store fails at once, or hangs. No stalled read gives up its share of the output budget.
TEST_F(StoreOutageTest, ReadsOfMovedDataFreeTheOutputBudgetBeforeTheirTimeout) {
  options_.node.gateway.output_budget_bytes = size_t{1} << 20;
  options_.node.gateway.max_stalled_read_bytes = 0;
  options_.node.gateway.definition_cache_bytes = 0;
  options_.node.history.tiering.min_chat_age = 1s;
  options_.settings.set_shard_count(1);
  const auto channel = format_message<v1::Channel>("name: 'old'");
  BlockingClient& player = connect_to_node({PlayerId(1)}, 0);
  v1::NewVessel vessel = make_landed_vessel();
  vessel.set_definition(std::string(300'000, 'a'));
  const VesselId ship = player.launch(vessel).value();
  EXPECT_GRANTED(player.send_chat(channel, "text"));
  run_for(30s);
  for (const NodeId node : get_cluster().list_nodes()) {
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
    SUBSPACE_ASSERT_OK(get_cluster().wait_until_ready());
  }
  std::vector<BlockingClient*> readers(20);
  for (uint64_t id = 1; BlockingClient * &reader : readers)
    reader = &connect_to_node({PlayerId(++id)}, 0);
  for (const Duration latency : {Duration(1ms), Duration(20s)}) {
    get_cluster().get_bucket().faults = {.latency = {latency, latency}, .failure_probability = 1};
    size_t reply_count = 0;
    const auto count_reply = [&](const v1::Reply& reply) {
      EXPECT_REFUSED(reply, UNAVAILABLE);
      ++reply_count;
    };
    for (BlockingClient* reader : readers) {
      reader->get_client().send(format_message<v1::ReadChat>("channel <name: 'old'>"), count_reply);
      reader->get_client().send(format_message<v1::GetDefinition>("vessel_id: {}", ship),
                                count_reply);
    }
    run_for(6s);
    EXPECT_EQ(reply_count, 2 * readers.size());
    EXPECT_GRANTED(player.read_chat(format_message<v1::Channel>("name: 'new'")));

    get_cluster().get_bucket().faults = {};
    run_for(2min);
    EXPECT_GRANTED(player.read_chat(channel));
    EXPECT_GRANTED(player.get_definition(ship));
  }
}

}  // namespace
}  // namespace subspace
