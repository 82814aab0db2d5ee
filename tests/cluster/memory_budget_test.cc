// Loads within the limits whose buffers would exceed the nodes' memory cap of 1 GiB.

#include <algorithm>
#include <list>

#include "process_fixture.h"
#include "throttling_relay.h"

namespace subspace {
namespace {

class MemoryBudgetTest : public ProcessClusterTest {
 protected:
  static constexpr size_t kLargestCraftBytes = 4'000'000;
  static constexpr NodeId kGateway{1};

  void adjust_options(LocalClusterOptions& options) override {
    options.settings.clear_shard_count();
    // A RawClient sends no keepalives.
    options.settings.set_login_timeout_ms(300'000);
    // A busy machine must not make the nodes refuse the logins.
    options.config_overrides = {"client.overload_utilization=1"};
  }

  // Each has a definition of its own.
  v1::NewVessel make_craft(size_t definition_bytes) {
    v1::NewVessel vessel = make_landed_vessel();
    vessel.set_definition(std::to_string(++craft_count_));
    vessel.mutable_definition()->resize(definition_bytes, 'x');
    return vessel;
  }

  // All stay on kGateway.
  std::vector<BlockingClient*> connect_players(uint64_t count) {
    std::vector<BlockingClient*> players;
    while (players.size() < count) {
      ClientOptions options = make_client_options({PlayerId(++player_count_)});
      options.addresses.resize(1);
      options.follows_redirects = false;
      options.uses_advertised_addresses = false;
      players.push_back(&create_client(std::move(options)));
    }
    for (BlockingClient* player : players) player->log_in().value();
    return players;
  }

  // Every player launches one at the same moment.
  std::vector<VesselId> launch_crafts(const std::vector<BlockingClient*>& players,
                                      size_t definition_bytes) {
    const auto vessels = std::make_shared<std::vector<VesselId>>();
    for (BlockingClient* player : players) {
      v1::Launch launch;
      launch.set_stamp(player->get_stamp().value);
      *launch.mutable_vessel() = make_craft(definition_bytes);
      player->get_client().send(std::move(launch), [vessels](const v1::Reply& reply) {
        EXPECT_GRANTED(reply);
        vessels->emplace_back(reply.write().vessel_id());
      });
    }
    EXPECT_TRUE(wait_until([&] { return vessels->size() == players.size(); }, 150s));
    return *vessels;
  }

  std::unique_ptr<RawClient> connect_raw_client(const std::string& address) {
    auto client = std::make_unique<RawClient>(get_runtime(), address);
    EXPECT_TRUE(client->log_in(make_login(++player_count_)).has_welcome());
    return client;
  }

 private:
  uint64_t player_count_ = 0;
  uint64_t craft_count_ = 0;
};

TEST_F(MemoryBudgetTest, HundredLargestLaunchesAtOnceSucceedAndSurviveARestart) {
  const std::vector<BlockingClient*> players = connect_players(100);
  const std::vector<VesselId> vessels = launch_crafts(players, kLargestCraftBytes);
  ASSERT_EQ(vessels.size(), 100);
  EXPECT_GT(get_metric(kGateway, R"(memory_budget_waits_total{budget="input"})"), 0);
  for (const NodeId node : cluster_->list_nodes()) restart_node(node);
  SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  for (const VesselId vessel : {vessels.front(), vessels.back()}) {
    EXPECT_EQ(players[0]->get_definition(vessel).value().content().size(), kLargestCraftBytes);
  }
}

TEST_F(MemoryBudgetTest, ReconnectingAfterEachFourUploadsEndsAtTheAccountsBudget) {
  int granted_count = 0;
  for (size_t login = 0; login < 8; ++login) {
    ClientOptions options = make_client_options({PlayerId(1)});
    options.addresses = {options.addresses[login % 3]};
    options.follows_redirects = false;
    BlockingClient& player = create_client(std::move(options));
    for (int count = 0; count < 4; ++count) {
      const Result<VesselId> result = player.launch(make_craft(4 << 20));
      granted_count += result.ok();
      EXPECT_TRUE(result.ok() || has_error_code(result.error(), v1::RATE_LIMITED));
    }
  }
  // On a busy machine, retries are charged too, and the budget refills meanwhile.
  EXPECT_GE(granted_count, 12);
  EXPECT_LE(granted_count, 17);
}

TEST_F(MemoryBudgetTest, LogsThatWaitForAnAbsentNodeShareOneBound) {
  const std::vector<BlockingClient*> players = connect_players(66);
  cluster_->kill_node(NodeId(3));
  for (int round = 0; round < 36 && !HasFailure(); ++round) launch_crafts(players, 300'000);
  EXPECT_GT(get_metric(kGateway, R"(rare_paths_total{path="retained_log_evicted_for_budget"})"), 0);
  restart_node(NodeId(3));
  SUBSPACE_EXPECT_OK(cluster_->wait_until_ready());
}

TEST_F(MemoryBudgetTest, UnfinishedUploadsYieldToOthers) {
  BlockingClient& bystander = *connect_players(1)[0];
  v1::ClientFrame frame;
  *frame.add_requests()->mutable_launch()->mutable_vessel() = make_craft(4 << 20);
  const std::string bytes = frame.SerializeAsString();
  const std::string address = cluster_->get_directory().list_client_addresses().front();
  std::list<ThrottlingRelay> relays;
  std::vector<std::unique_ptr<RawClient>> uploaders;
  while (uploaders.size() < 128) {
    relays.emplace_back(address, RelayOptions{.max_upload_bytes = kLargestCraftBytes});
    uploaders.push_back(connect_raw_client(relays.back().get_address()));
  }
  for (const auto& uploader : uploaders) uploader->get_connection().send(bytes);

  const auto find_closed = [&] { return std::ranges::find_if(uploaders, &RawClient::is_closed); };
  ASSERT_TRUE(wait_until([&] { return find_closed() != uploaders.end(); }));
  EXPECT_THAT((*find_closed())->get_received().disconnect().message(),
              testing::HasSubstr("sent less than 65536 bytes in 2000 ms"));
  EXPECT_GRANTED(bystander.launch(make_craft(1'000'000)));
  EXPECT_LT(std::ranges::count_if(uploaders, &RawClient::is_closed), 128);
}

TEST_F(MemoryBudgetTest, ClientsThatStopReadingYieldToOthers) {
  BlockingClient& bystander = *connect_players(1)[0];
  const VesselId small_craft = bystander.launch(make_craft(1'000'000)).value();
  const VesselId large_craft = bystander.launch(make_craft(kLargestCraftBytes)).value();
  for (BlockingClient* sender : connect_players(4)) {
    for (int count = 0; count < 250; ++count) {
      sender->get_client().send(
          format_message("send_chat <channel <name: 'a'> text: '{}'>", std::string(2048, 'x')));
    }
    ASSERT_TRUE(wait_until([&] { return sender->get_client().get_unanswered_count() == 0; }));
  }
  std::vector requests(8, format_message("request_id: 1 read_chat <channel <name: 'a'>>"));
  requests.resize(16, format_message("request_id: 2 get_definition <vessel_id: {}>", large_craft));
  std::vector<std::unique_ptr<RawClient>> readers;
  while (readers.size() < 80) {
    readers.push_back(connect_raw_client(cluster_->get_directory().list_client_addresses()[0]));
    readers.back()->get_connection().set_reading_paused(true);
  }
  for (const auto& reader : readers) reader->send_requests(requests);

  EXPECT_TRUE(poll_until(
      [&] { return get_metric(kGateway, R"(disconnects_total{code="SLOW_READER"})") > 0; }));
  EXPECT_GT(get_metric(kGateway, R"(memory_budget_waits_total{budget="output"})"), 0);
  EXPECT_EQ(bystander.get_definition(small_craft).value().content().size(), 1'000'000);
}

TEST_F(MemoryBudgetTest, CrowdSharesOneReadOfAStationsDefinition) {
  const v1::NewVessel station = make_craft(1'000'000);
  const v1::Request request =
      format_message("get_definition <vessel_id: {}>", import_vessels({station})[0]);
  size_t received_count = 0;
  for (BlockingClient* player : connect_players(200)) {
    player->get_client().send(request, [&](const v1::Reply& reply) {
      EXPECT_TRUE(reply.definition().content() == station.definition());
      ++received_count;
    });
  }
  ASSERT_TRUE(wait_until([&] { return received_count == 200; }, 150s));
  EXPECT_EQ(get_metric(kGateway, "definition_cache_misses_total"), 1);
}

}  // namespace
}  // namespace subspace
