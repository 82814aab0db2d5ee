#include <optional>

#include <gtest/gtest.h>

#include "support/simulated_machine.h"

namespace subspace {
namespace {

using Frames = std::vector<std::string>;
constexpr size_t kMaxFrameBytes = 10'000;

struct Endpoint : ConnectionHandler {
  void attach_connection(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->set_handler(*this, kMaxFrameBytes);
    close_reason.reset();
  }
  void on_frame(std::string_view frame) override {
    EXPECT_FALSE(close_reason);
    frames.emplace_back(frame);
    if (after_frame) after_frame();
  }
  void on_close(const Status& reason) override {
    EXPECT_FALSE(close_reason);
    close_reason = reason;
  }

  std::unique_ptr<Connection> connection;
  Frames frames;
  std::optional<Status> close_reason;
  Task after_frame;
};

struct ConnectedPair {
  explicit ConnectedPair(uint64_t seed = 1) : simulation(seed) {
    const auto on_accept = [this](auto accepted) { server.attach_connection(std::move(accepted)); };
    listener = server_machine.get_network().listen("0.0.0.0:0", on_accept).value();
    connect_client();
    simulation.run_for(1s);
  }

  void connect_client() {
    client.attach_connection(client_machine.get_network().connect(listener->get_address()));
  }

  Frames send_frames(int frame_count, size_t frame_bytes = 10) {
    Frames frames;
    for (int index = 0; index < frame_count; ++index) {
      client.connection->send(frames.emplace_back(fmt::format("{:{}}", index, frame_bytes)));
    }
    return frames;
  }

  Simulation simulation;
  NetworkFabric& fabric = simulation.get_network();
  SimulatedMachine client_machine{simulation, "client"};
  SimulatedMachine server_machine{simulation, "server"};
  Endpoint client;
  Endpoint server;
  std::unique_ptr<Listener> listener;
};

struct SimulatedNetworkTest : testing::Test, ConnectedPair {};

TEST_F(SimulatedNetworkTest, DeliversQueuedFramesInOrderBeforeClose) {
  connect_client();
  const Frames expected = send_frames(100, kMaxFrameBytes);
  client.connection.reset();
  simulation.run_for(1s);
  EXPECT_EQ(server.frames, expected);
  EXPECT_TRUE(server.close_reason);
  EXPECT_FALSE(client.close_reason);
  EXPECT_EQ(fabric.get_traffic().frame_count, 100);
  EXPECT_EQ(fabric.get_traffic("client").byte_count, 100 * kMaxFrameBytes);
  EXPECT_EQ(fabric.get_traffic().connection_count, 2);
  EXPECT_EQ(fabric.get_open_connection_count("client"), 0);
}

TEST_F(SimulatedNetworkTest, RejectsBadAddresses) {
  Network& network = server_machine.get_network();
  EXPECT_FALSE(network.listen(listener->get_address(), [](auto) {}).ok());
  EXPECT_FALSE(network.listen("client:1", [](auto) {}).ok());
  EXPECT_FALSE(network.listen("server:65536", [](auto) {}).ok());
  for (const char* address : {"server:1", "unknown:1", "server"}) {
    client.attach_connection(client_machine.get_network().connect(address));
    send_frames(1);
    EXPECT_FALSE(client.close_reason);
    simulation.run_for(1s);
    EXPECT_TRUE(client.close_reason) << address;
  }
}

TEST_F(SimulatedNetworkTest, KillResetsConnectionsAndRefusesNewOnes) {
  server_machine.kill_process();
  server.connection->send("after the kill");
  simulation.run_for(1ms);
  EXPECT_TRUE(client.close_reason);
  connect_client();
  simulation.run_for(1ms);
  EXPECT_TRUE(client.close_reason);
  EXPECT_FALSE(server.close_reason);
  EXPECT_TRUE(client.frames.empty());
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilPeerSendsToRestartedHost) {
  server_machine.cut_power();
  server.connection.reset();
  simulation.run_for(1min);
  send_frames(1);
  simulation.run_for(1min);
  EXPECT_FALSE(client.close_reason);
  server_machine.start_process();
  simulation.run_for(1s);
  EXPECT_TRUE(client.close_reason);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionStallsOneDirectionUntilHealed) {
  const Frames expected = send_frames(10);
  fabric.partition_one_way({"client"}, {"server"});
  server.connection->send("reply");
  simulation.run_for(1min);
  EXPECT_TRUE(server.frames.empty());
  EXPECT_EQ(client.frames, Frames{"reply"});
  fabric.heal();
  simulation.run_for(1s);
  EXPECT_EQ(server.frames, expected);
  EXPECT_EQ(simulation.get_fault_count("one_way_partition"), 1);
}

TEST_F(SimulatedNetworkTest, HealCanResetStalledConnections) {
  fabric.partition({"server"}, {"client"});
  send_frames(1);
  simulation.run_for(1s);
  fabric.heal(/*reset_probability=*/1);
  simulation.run_for(1s);
  EXPECT_TRUE(server.frames.empty());
  EXPECT_TRUE(client.close_reason);
  EXPECT_TRUE(server.close_reason);
}

TEST_F(SimulatedNetworkTest, ConnectToIsolatedHostTimesOut) {
  fabric.isolate_host("server");
  connect_client();
  simulation.run_for(1min);
  EXPECT_TRUE(absl::IsDeadlineExceeded(client.close_reason.value()));
  EXPECT_FALSE(server.close_reason);
}

TEST_F(SimulatedNetworkTest, HalfOpenConnectionIsSilentButNewOnesWork) {
  fabric.make_connections_half_open("server");
  send_frames(1);
  client.connection.reset();
  simulation.run_for(1min);
  EXPECT_FALSE(server.close_reason);
  connect_client();
  client.connection->send("new");
  simulation.run_for(1s);
  EXPECT_EQ(server.frames, Frames{"new"});
}

TEST_F(SimulatedNetworkTest, QueueGrowsWhileReaderOrItsProcessIsPaused) {
  server.connection->set_reading_paused(true);
  const Frames expected = send_frames(100, kMaxFrameBytes);
  simulation.run_for(1s);
  server_machine.pause_process();
  server.connection->set_reading_paused(false);
  simulation.run_for(1s);
  EXPECT_TRUE(server.frames.empty());
  EXPECT_GT(client.connection->get_queued_bytes(), 80 * kMaxFrameBytes);
  server_machine.resume_process();
  simulation.run_for(1s);
  EXPECT_EQ(server.frames, expected);
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
}

TEST_F(SimulatedNetworkTest, OversizedFrameEndsInputButAllowsAReply) {
  send_frames(1, kMaxFrameBytes + 1);
  send_frames(1);
  simulation.run_for(1s);
  EXPECT_TRUE(absl::IsResourceExhausted(server.close_reason.value()));
  server.connection->send("limit");
  server.connection.reset();
  simulation.run_for(1s);
  EXPECT_TRUE(server.frames.empty());
  EXPECT_EQ(client.frames, Frames{"limit"});
  EXPECT_TRUE(client.close_reason);
}

TEST_F(SimulatedNetworkTest, HandlerMayDestroyTheConnection) {
  server.after_frame = [&] { server.connection.reset(); };
  send_frames(100);
  simulation.run_for(1s);
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_FALSE(server.close_reason);
  EXPECT_TRUE(client.close_reason);
}

TEST_F(SimulatedNetworkTest, CountsLostAndDuplicatedFrames) {
  fabric.set_frame_faults("client", {.loss_probability = 0.2, .duplication_probability = 0.1});
  send_frames(500);
  simulation.run_for(1s);
  const uint64_t lost_count = simulation.get_fault_count("frame_lost");
  const uint64_t duplicate_count = simulation.get_fault_count("frame_duplicated");
  EXPECT_GT(lost_count, 0);
  EXPECT_GT(duplicate_count, 0);
  EXPECT_EQ(server.frames.size(), 500 - lost_count + duplicate_count);
}

void inject_random_fault(ConnectedPair& pair, SeededRandom& random) {
  const Callback<void() const> faults[] = {
      [&] { pair.fabric.partition_one_way({"client"}, {"server"}); },
      [&] { pair.fabric.partition_one_way({"server"}, {"client"}); },
      [&] { pair.fabric.heal(/*reset_probability=*/0.2); },
      [&] { pair.server_machine.pause_process(); },
      [&] { pair.server_machine.resume_process(); },
      [&] { pair.server.connection->set_reading_paused(random.generate_bool(0.5)); },
      [&] {
        if (random.generate_bool(0.1)) pair.client_machine.kill_process();
      },
  };
  random.choose_element(faults)();
}

// Returns the trace hash.
uint64_t run_fault_scenario(uint64_t seed) {
  ConnectedPair pair(seed);
  SeededRandom& random = pair.simulation.get_random();
  Frames sent;
  for (int index = 0; index < 50; ++index) {
    pair.client.connection->send(sent.emplace_back(fmt::format("{:9000}", index)));
    inject_random_fault(pair, random);
    pair.simulation.run_for(random.generate_duration({0us, 300us}));
  }
  pair.client.connection.reset();
  pair.fabric.heal();
  pair.server_machine.resume_process();
  pair.server.connection->set_reading_paused(false);
  pair.simulation.run_for(1min);

  EXPECT_TRUE(pair.server.close_reason);
  const bool was_reset = pair.simulation.get_fault_count("connection_reset") > 0;
  if (was_reset || !pair.client_machine.is_running()) sent.resize(pair.server.frames.size());
  EXPECT_TRUE(pair.server.frames == sent);
  return pair.simulation.get_trace_hash();
}

TEST(SimulationTest, StreamStaysOrderedUnderFaultsAndSeedReplaysExactly) {
  uint64_t previous_hash = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    const uint64_t hash = run_fault_scenario(seed);
    EXPECT_EQ(run_fault_scenario(seed), hash);
    EXPECT_NE(std::exchange(previous_hash, hash), hash);
  }
}

}  // namespace
}  // namespace subspace
