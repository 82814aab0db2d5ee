#include "simulated_fixture.h"

namespace subspace {
namespace {

// Two of six data nodes are down. The shard of player_ has a quorum, and that of
// unavailable_vessel_ has none.
class LostQuorumTest : public SimulatedClusterTest {
 protected:
  void SetUp() override {
    options_.data_node_count = 6;
    options_.settings.set_shard_count(12);
    options_.node.gateway.input_budget_bytes = size_t{1} << 20;
    std::vector<std::pair<BlockingClient*, VesselId>> pilots;
    for (uint64_t id = 1; id <= 24; ++id) {
      BlockingClient& pilot = connect_to_node({PlayerId(id)}, 0);
      pilots.emplace_back(&pilot, pilot.launch(make_station()).value());
    }
    // A first login needs all shards, so the accounts for logins during the outage precede it.
    v1::CreateAccounts request;
    for (uint64_t id = 100; id < 300; ++id) {
      v1::NewAccount& account = *request.add_accounts();
      account.set_player_id(id);
      account.set_time(pilots.front().first->get_time().value);
    }
    EXPECT_GRANTED(get_operator().call_operator(request));
    kill_two_nodes();
    for (const auto& [pilot, vessel] : pilots) {
      if (pilot->get_client().is_connected()) {
        player_ = pilot;
        station_ = vessel;
      } else {
        unavailable_vessel_ = vessel;
      }
    }
    ASSERT_TRUE(player_ != nullptr && unavailable_vessel_ != VesselId());
  }

  void kill_two_nodes() {
    for (const NodeId node : {NodeId(5), NodeId(6)}) get_cluster().kill_node(node);
    run_for(5s);
  }

  // Sends `request` 200 times, and returns how many of those wait in the player's shard.
  size_t count_waiting_requests(const v1::Request& request) {
    for (int index = 0; index < 200; ++index) player_->get_client().send(request);
    run_for(2s);
    return player_->get_client().get_unanswered_count();
  }

  BlockingClient* player_ = nullptr;
  VesselId station_;
  VesselId unavailable_vessel_;
};

TEST_F(LostQuorumTest, DetachesThatAwaitTheShardBlockNoOtherDetach) {
  const VesselId ship = player_->launch(make_landed_vessel()).value();
  EXPECT_GRANTED(player_->dock(ship, station_));
  for (uint64_t index = 0; index < 8; ++index) {
    player_->get_client().send(
        format_message("detach <visitor_id: {}>", unavailable_vessel_.value + index));
  }
  EXPECT_GRANTED(player_->detach(ship));
}

TEST_F(LostQuorumTest, DetachesThatAwaitAnEarlierWriteBlockNoOtherDetach) {
  const VesselId ship = player_->launch(make_landed_vessel()).value();
  const VesselId blocked_ship = player_->launch(make_landed_vessel()).value();
  Client& client = player_->get_client();
  client.send(
      format_message("dock <visitor_id: {} host_id: {}>", blocked_ship, unavailable_vessel_));
  for (int index = 0; index < 8; ++index)
    client.send(format_message("detach <visitor_id: {}>", blocked_ship));
  client.send(format_message("dock <visitor_id: {} host_id: {}>", ship, station_));
  EXPECT_GRANTED(player_->detach(ship));
}

TEST_F(LostQuorumTest, WaitingCommandsAreBoundedPerGatewayAndOutage) {
  const v1::Request request = format_message("take_control <vessel_id: {}>", unavailable_vessel_);
  const size_t waiting_count = count_waiting_requests(request);
  EXPECT_THAT(waiting_count, testing::AllOf(testing::Gt(10), testing::Lt(100)));
  EXPECT_GRANTED(player_->rename(station_, "depot"));

  for (const NodeId node : {NodeId(5), NodeId(6)})
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
  ASSERT_TRUE(wait_until([&] { return player_->get_client().get_unanswered_count() == 0; }));
  run_for(10s);
  kill_two_nodes();
  EXPECT_NEAR(count_waiting_requests(request), waiting_count, 1);
}

TEST_F(LostQuorumTest, WaitingUpdatesAreBoundedPerGateway) {
  v1::Request request =
      format_message("update <vessel_id: {} stamp: {}>", unavailable_vessel_, player_->get_stamp());
  *request.mutable_update()->mutable_state() = make_landed_state();
  EXPECT_LT(count_waiting_requests(request), 100);
  EXPECT_REFUSED(player_->update(unavailable_vessel_, make_landed_state()), UNAVAILABLE);
  EXPECT_GRANTED(player_->update(station_, make_landed_state()));
}

TEST_F(LostQuorumTest, DefinitionDoesNotWaitBehindAStalledDock) {
  const VesselId ship = player_->launch(make_landed_vessel()).value();
  player_->get_client().send(
      format_message("dock <visitor_id: {} host_id: {}>", ship, unavailable_vessel_));
  const auto get_player_shard = [](PlayerId player) { return get_shard(get_slot(player), 12); };
  PlayerId neighbour(100);
  while (get_player_shard(neighbour) != get_player_shard(player_->get_player_id()))
    ++neighbour.value;
  BlockingClient& other = connect_to_node({neighbour}, 0);
  run_for(3s);
  EXPECT_REFUSED(other.change_definition(ship, std::string(30'000, 'x')), UNAVAILABLE);
}

TEST_F(LostQuorumTest, StalledPageReadsDoNotBlockAnOperatorsConnection) {
  BlockingClient& client = connect_to_node(Identity::make_operator(), 0);
  const auto send_stalled_reads = [&](int count) {
    for (int index = 0; index < count; ++index) {
      client.get_client().send(format_message<v1::Request>(
          "operator_request <list_versions <vessel_id: {}>>", unavailable_vessel_));
    }
  };
  send_stalled_reads(8);
  EXPECT_GRANTED(client.call_operator(format_message<v1::OperatorRequest>(
      "read_chat <channel <player_id: {}>>", player_->get_client().get_player_id())));
  EXPECT_EQ(client.get_client().get_unanswered_count(), 8U);

  send_stalled_reads(200);
  run_for(15s);
  EXPECT_LT(client.get_client().get_unanswered_count(), 50U);
}

TEST_F(LostQuorumTest, InvalidSettingIsRefused) {
  EXPECT_REFUSED(connect_to_node(Identity::make_operator(), 0)
                     .call_operator(format_message<v1::OperatorRequest>(
                         "change_settings <settings <max_warp_rate: 0>>")),
                 INVALID_ARGUMENT);
}

}  // namespace
}  // namespace subspace
