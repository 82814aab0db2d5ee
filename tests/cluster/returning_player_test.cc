#include "common/slot.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using ReturningPlayerTest = SimulatedClusterTest;

TEST_F(ReturningPlayerTest, IsAdmittedAfterAColdStartWhileNewPlayersAreRefused) {
  const auto create_players = [this](uint64_t first_id, uint64_t last_id) {
    std::vector<BlockingClient*> players;
    for (uint64_t id = first_id; id <= last_id; ++id) {
      ClientOptions options = make_client_options({PlayerId(id)});
      options.focus = make_surface_focus();
      players.push_back(&create_client(std::move(options)));
    }
    return players;
  };
  const std::vector<BlockingClient*> returning_players = create_players(1, 20);
  run_for(5s);
  const std::vector<NodeId> nodes = get_cluster().list_nodes();
  for (const NodeId node : nodes) get_cluster().kill_node(node);
  const std::vector<BlockingClient*> new_players = create_players(21, 60);
  run_for(30s);

  get_cluster().set_overloaded(true);
  for (const NodeId node : nodes) SUBSPACE_EXPECT_OK(get_cluster().restart_node(node));
  const auto has_view = [](BlockingClient* player) {
    return player->get_client().is_connected() && player->get_view().is_complete();
  };
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(returning_players, has_view); }, 8s));
  EXPECT_TRUE(std::ranges::none_of(new_players, has_view));
  get_cluster().set_overloaded(false);
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(new_players, has_view); }));
}

TEST_F(ReturningPlayerTest, WaitsAtAStartingNodeThatRefusesNewLogins) {
  v1::Login login = make_login(1);
  login.set_previous_login_id(connect_raw_player(1)->get_received().welcome().login_id());
  for (const NodeId node : get_cluster().list_nodes()) get_cluster().kill_node(node);
  SUBSPACE_EXPECT_OK(get_cluster().restart_node(NodeId(1)));
  // They load no replica, and `duration` is too short for the disk watchdog to close their links.
  const auto run_with_loading_peers = [this](Duration duration) {
    for (const NodeId node : {NodeId(2), NodeId(3)}) {
      SUBSPACE_EXPECT_OK(get_cluster().restart_node(node));
      get_cluster().get_machine(node).get_loop().hang_queue(BackgroundQueue::kRead);
    }
    run_for(duration);
  };
  run_with_loading_peers(2s);
  EXPECT_EQ(open_raw_connection()->log_in(make_login(2)).disconnect().code(), v1::UNAVAILABLE);
  const auto player = open_raw_connection();
  v1::ClientFrame frame;
  *frame.mutable_login() = login;
  player->get_connection().send(frame.SerializeAsString());
  for (int count = 0; count < 4; ++count) run_with_loading_peers(3500ms);
  for (const NodeId node : {NodeId(2), NodeId(3)})
    SUBSPACE_EXPECT_OK(get_cluster().restart_node(node));
  EXPECT_TRUE(wait_until([&] { return player->get_received().welcome().is_resumed(); }));
}

TEST_F(ReturningPlayerTest, LeavesAStartingNodeThatIsPartitionedFromItsPeers) {
  std::vector<BlockingClient*> players;
  for (uint64_t id = 1; id <= 20; ++id) players.push_back(&create_player(id));
  simulation_.get_network().partition({"node1"}, {"node2", "node3"});
  SUBSPACE_EXPECT_OK(get_cluster().restart_node(NodeId(1)));
  v1::Login login = make_login(21);
  login.set_previous_login_id(1);
  v1::ClientFrame frame;
  *frame.mutable_login() = login;
  const auto player = open_raw_connection();
  player->get_connection().send(frame.SerializeAsString());
  run_for(3500ms);
  EXPECT_EQ(player->get_received().disconnect().code(), v1::UNAVAILABLE);
  const auto is_connected = [](BlockingClient* client) {
    return client->get_client().is_connected();
  };
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(players, is_connected); }, 5s));
}

// Each other node takes a player from node 1 every 36 ms, so 200 players each need 7.2 s.
TEST_F(ReturningPlayerTest, MovesToOneNodeDoNotDelayThoseToAnother) {
  options_.settings.set_login_timeout_ms(60'000);
  const Router& router = get_cluster().find_node(NodeId(1))->get_context().router;
  run_for(20s);
  std::vector<std::unique_ptr<RawClient>> players;
  for (const NodeId leader : {NodeId(2), NodeId(3)}) {
    const size_t end_index = players.size() + 200;
    for (PlayerId id(1); players.size() < end_index; ++id.value) {
      if (router.find_leader(get_shard(get_slot(id), options_.settings.shard_count())) != leader)
        continue;
      v1::ClientFrame frame;
      *frame.mutable_login() = make_login(id.value);
      players.emplace_back(open_raw_connection())->get_connection().send(frame.SerializeAsString());
      run_for(1ms);
    }
  }
  const auto is_redirected = [](const std::unique_ptr<RawClient>& player) {
    return !player->get_received().redirect_address().empty();
  };
  ASSERT_TRUE(wait_until([&] { return std::ranges::any_of(players, is_redirected); }));
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(players, is_redirected); }, 11s));
}

}  // namespace
}  // namespace subspace
