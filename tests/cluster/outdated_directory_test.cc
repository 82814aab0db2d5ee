#include "simulated_fixture.h"

namespace subspace {
namespace {

class OutdatedDirectoryTest : public SimulatedClusterTest {
 protected:
  static constexpr NodeId kGateway{4};

  OutdatedDirectoryTest() { options_.gateway_node_count = 1; }

  void SetUp() override { operator_client_ = &connect_to_node(Identity::make_operator(), 0); }

  void set_event(const std::string& fields) {
    EXPECT_GRANTED(operator_client_->call_operator(
        format_message<v1::OperatorRequest>("set_event <name: 'season' {}>", fields)));
  }

  void move_event(int64_t day) { set_event(fmt::format("subspace_id: {}", get_day_start(day))); }

  void create_account(uint64_t player_id, int64_t day) {
    EXPECT_GRANTED(operator_client_->call_operator(format_message<v1::OperatorRequest>(
        "create_accounts <accounts <player_id: {} subspace_id: {}>>", player_id,
        get_day_start(day))));
  }

  std::unique_ptr<RawClient> connect_to_gateway() {
    return std::make_unique<RawClient>(
        get_runtime(), make_client_options(Identity::make_operator()).addresses.back());
  }

  // The event starts on day 300. The sync to `target` reaches the gateway before `change` does.
  v1::Reply sync_after_change(Callback<void()> change, const std::string& target) {
    create_account(++last_player_id_, 1);
    move_event(300);
    const auto client = connect_to_gateway();
    EXPECT_TRUE(client->log_in(make_login(last_player_id_)).has_welcome());
    run_for(2s);
    simulation_.get_network().partition_one_way({"node1", "node2", "node3"}, {"node4"});
    change();
    client->send_requests({format_message("request_id: 1 sync <{}>", target)});
    run_for(50ms);
    simulation_.get_network().heal();
    if (!wait_until([&] { return client->get_received().replies_size() > 0; }))
      throw RequestError(client->get_received().disconnect());
    return client->get_received().replies(0);
  }

  static int64_t get_day(const v1::ClockResult& clock) { return clock.time() / kDay.count(); }

  BlockingClient* operator_client_ = nullptr;
  uint64_t last_player_id_ = 0;
};

TEST_F(OutdatedDirectoryTest, SyncByNameFollowsAnAcknowledgedMove) {
  const v1::Reply reply = sync_after_change([&] { move_event(30); }, "subspace_name: 'season'");
  EXPECT_EQ(get_day(reply.clock()), 30);
}

TEST_F(OutdatedDirectoryTest, SyncToADeletedEventIsRefused) {
  EXPECT_REFUSED(sync_after_change([&] { set_event(""); }, "subspace_name: 'season'"), NOT_FOUND);
}

TEST_F(OutdatedDirectoryTest, SyncToLatestFollowsAnAcknowledgedMove) {
  EXPECT_EQ(get_day(sync_after_change([&] { move_event(30); }, "latest: true").clock()), 30);
}

TEST_F(OutdatedDirectoryTest, SyncByTimeFindsANewlyPopulatedSubspace) {
  const auto populate_subspace = [&] {
    create_account(++last_player_id_, 30);
    connect_to_node({.player = PlayerId(last_player_id_)}, 0);
    // A leader publishes its populations every 250 ms.
    run_for(300ms);
  };
  const std::string target = fmt::format("at_or_after_time: {}", get_day_start(20));
  EXPECT_EQ(get_day(sync_after_change(populate_subspace, target).clock()), 30);
}

TEST_F(OutdatedDirectoryTest, FirstLoginOnARestartedNodeStartsInThePopulatedSubspace) {
  set_event(fmt::format("subspace_id: {} is_reference: true", get_day_start(300)));
  create_account(++last_player_id_, 1);
  BlockingClient& observer = connect_to_node({.player = PlayerId(last_player_id_)}, 0);
  for (int round = 0; round < 4; ++round) {
    get_cluster().kill_node(kGateway);
    run_for(1s);
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(kGateway));
    const v1::Login login = make_login(++last_player_id_);
    for (int attempt = 0; !connect_to_gateway()->log_in(login).has_welcome(); ++attempt) {
      ASSERT_LT(attempt, 100'000);
      run_for(100us);
    }
    EXPECT_EQ(get_day(observer.get_player_clock(PlayerId(last_player_id_)).value()), 1);
  }
}

}  // namespace
}  // namespace subspace
