#include "simulated_fixture.h"

namespace subspace {
namespace {

using CallWindowTest = SimulatedClusterTest;

TEST_F(CallWindowTest, QueuedLargeRequestDoesNotBlockOtherPlayers) {
  options_.settings.set_shard_count(2);
  const auto get_player_shard = [](uint64_t id) { return get_shard(get_slot(PlayerId(id)), 2); };
  uint64_t bystander_id = 2;
  while (get_player_shard(bystander_id) != get_player_shard(1)) ++bystander_id;
  uint64_t owner_id = 2;
  while (get_player_shard(owner_id) == get_player_shard(1)) ++owner_id;
  const VesselId station = create_player(owner_id).launch(make_station()).value();
  const VesselId ship = create_player(1).launch(make_landed_vessel()).value();
  const auto bystander = connect_raw_player(bystander_id);
  const auto player = connect_raw_player(1);
  EXPECT_GRANTED(player->call(format_message("request_id: 1 take_control <vessel_id: {}>", ship)));

  std::vector<v1::Request> requests;
  for (int index = 0; index < 100; ++index) {
    requests.push_back(format_message("request_id: {} {} <visitor_id: {} host_id: {}>", index + 2,
                                      index % 2 == 0 ? "dock" : "undock", ship, station));
  }
  requests.push_back(format_message("request_id: 200 change_definition <vessel_id: {}>", ship));
  requests.back().mutable_change_definition()->mutable_definition()->resize(2'200'000, 'x');
  player->send_requests(requests);
  ASSERT_TRUE(wait_until([&] { return player->get_received().replies_size() > 2; }));
  EXPECT_GRANTED(bystander->call(format_message("request_id: 1 warp <rate: 2>")));
  EXPECT_LT(player->get_received().replies_size(), 50);
  ASSERT_TRUE(wait_until([&] { return player->get_received().replies_size() == 102; }));
  for (const v1::Reply& reply : player->get_received().replies()) EXPECT_GRANTED(reply);
}

}  // namespace
}  // namespace subspace
