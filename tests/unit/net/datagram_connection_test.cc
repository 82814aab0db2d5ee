#include "net/datagram_connection.h"

#include <fmt/core.h>

#include "support/simulated_machine.h"
#include "transport_fixture.h"

namespace subspace {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// One end of a connection, and the faults of the datagrams that it sends.
struct Host final : DatagramSender {
  Host(Simulation& owner, const std::string& name, uint32_t number)
      : simulation(owner), machine(owner, name), address{number} {}

  void send_datagram(const Datagram& datagram) override {
    datagrams.emplace_back(datagram.bytes);
    if (datagram.address != peer->address) return;
    SeededRandom& random = simulation.get_random();
    do {
      if (random.generate_bool(loss_probability)) return;
      simulation.schedule(random.generate_duration(latency),
                          [this, bytes = datagrams.back()] { deliver_to_peer(bytes, address); });
    } while (random.generate_bool(duplicate_probability));
  }

  void deliver_to_peer(std::string_view bytes, const DatagramAddress& source) const {
    peer->dispatcher->dispatch_datagrams({{{source, bytes}}});
  }

  void send_frame(std::string_view frame) { endpoint->connection->send(frame); }

  Simulation& simulation;
  SimulatedMachine machine;
  DatagramAddress address;
  Host* peer = nullptr;
  double loss_probability = 0;
  double duplicate_probability = 0;
  DurationRange latency{1ms, 1ms};
  std::vector<std::string> datagrams;
  std::shared_ptr<DatagramDispatcher> dispatcher =
      std::make_shared<DatagramDispatcher>(machine.get_loop());
  std::shared_ptr<DatagramSender> sender{this, [](DatagramSender* /*sender*/) {}};
  Connection* stream = nullptr;
  std::optional<Endpoint> endpoint;
};

// A client and a server that have negotiated datagrams, with nothing recorded yet.
struct ConnectedPair {
  explicit ConnectedPair(uint64_t seed = 1, bool offers_datagrams = true) : simulation(seed) {
    client.peer = &server;
    server.peer = &client;
    const auto on_accept = [&](std::unique_ptr<Connection> stream) {
      auto connection = wrap_stream(server, std::move(stream));
      connection->start_as_server({offers_datagrams ? server.sender : nullptr});
      server.endpoint.emplace(std::move(connection));
      for (int count = 0; count < 4; ++count) server.send_frame("greeting");
    };
    const auto listener = server.machine.get_network().listen("server:1", on_accept).value();
    auto connection = wrap_stream(client, client.machine.get_network().connect("server:1"));
    connection->start_as_client([this](uint16_t /*port*/) {
      return DatagramConnection::ClientSocket{client.sender, server.address};
    });
    client.endpoint.emplace(std::move(connection));
    client.send_frame("login");
    simulation.run_for(2s);
    for (Host* host : {&client, &server}) {
      host->endpoint->frames.clear();
      host->datagrams.clear();
    }
  }

  static std::unique_ptr<DatagramConnection> wrap_stream(Host& host,
                                                         std::unique_ptr<Connection> stream) {
    host.stream = stream.get();
    return std::make_unique<DatagramConnection>(std::move(stream), host.dispatcher);
  }

  void send_swapped_frames(Duration duration = 1s) {
    server.latency = {5ms, 5ms};
    server.send_frame("first");
    server.latency = {1ms, 1ms};
    server.send_frame("second");
    simulation.run_for(duration);
  }

  void block_stream() { simulation.get_network().partition({"client"}, {"server"}); }

  Simulation simulation;
  Host client{simulation, "client", 1};
  Host server{simulation, "server", 2};
};

TEST(DatagramConnectionTest, SmallFramesNeedNoStreamAndAreEncrypted) {
  ConnectedPair pair;
  pair.block_stream();
  pair.client.send_frame("update");
  pair.simulation.run_for(10ms);
  pair.server.send_frame("reply");
  pair.server.send_frame("");
  pair.simulation.run_for(2s);
  EXPECT_THAT(pair.server.endpoint->frames, ElementsAre("update"));
  EXPECT_THAT(pair.client.endpoint->frames, ElementsAre("reply", ""));
  // The reply acknowledges the update, and one datagram acknowledges both of the server's.
  EXPECT_EQ(pair.server.datagrams.size(), 2);
  ASSERT_EQ(pair.client.datagrams.size(), 2);
  EXPECT_THAT(pair.client.datagrams[0], testing::Not(testing::HasSubstr("update")));
}

TEST(DatagramConnectionTest, DatagramsDoNotHideADeadStream) {
  ConnectedPair pair;
  pair.block_stream();
  pair.client.send_frame(std::string(2000, 'x'));
  for (int count = 0; count < 9; ++count) {
    pair.server.send_frame("keepalive");
    pair.simulation.run_for(1s);
  }
  EXPECT_EQ(pair.client.endpoint->frames.size(), 1);
  pair.simulation.get_network().heal();
  pair.simulation.run_for(1s);
  EXPECT_EQ(pair.client.endpoint->frames.size(), 9);
}

TEST(DatagramConnectionTest, TheFirstFrameOnAStreamThatDiedWhileIdleClosesBothEnds) {
  for (const bool is_from_client : {true, false}) {
    ConnectedPair pair;
    pair.block_stream();
    pair.simulation.run_for(1s);
    (is_from_client ? pair.client : pair.server).send_frame(std::string(2000, 'x'));
    pair.simulation.run_for(300ms);
    // A client now dials a replacement, which StalledStreamTest times.
    EXPECT_EQ(pair.client.endpoint->stall_count, 1);
    pair.simulation.run_for(400ms);
    EXPECT_TRUE(pair.client.endpoint->close_reason.has_value());
    EXPECT_TRUE(pair.server.endpoint->close_reason.has_value());
    pair.simulation.get_network().heal();
    pair.simulation.run_for(1s);
    EXPECT_THAT(pair.client.endpoint->frames, IsEmpty());
    EXPECT_THAT(pair.server.endpoint->frames, IsEmpty());
  }
}

TEST(DatagramConnectionTest, ARepairOnADeadStreamIsAStallAndOneRetransmissionIsNone) {
  for (const bool is_dead : {true, false}) {
    ConnectedPair pair;
    pair.simulation.run_for(1s);
    pair.block_stream();
    pair.send_swapped_frames(220ms);
    if (!is_dead) pair.simulation.get_network().heal();
    pair.simulation.run_for(80ms);
    EXPECT_EQ(pair.client.endpoint->stall_count, is_dead ? 1 : 0);
  }
}

TEST(DatagramConnectionTest, AnIdleStreamSurvivesTwoRetransmissionsAndAPausedReader) {
  ConnectedPair pair;
  pair.simulation.run_for(1s);
  pair.block_stream();
  pair.server.send_frame(std::string(2000, 'x'));
  pair.simulation.run_for(440ms);
  pair.simulation.get_network().heal();
  pair.simulation.run_for(3s);

  pair.client.endpoint->connection->set_reading_paused(true);
  pair.server.send_frame(std::string(2000, 'x'));
  pair.simulation.run_for(3s);
  pair.client.endpoint->connection->set_reading_paused(false);
  pair.simulation.run_for(1s);
  EXPECT_EQ(pair.client.endpoint->frames.size(), 2);
  EXPECT_FALSE(pair.client.endpoint->close_reason.has_value());
}

TEST(DatagramConnectionTest, OnlyAClientRefreshesAnIdleStream) {
  ConnectedPair pair;
  pair.simulation.run_for(30s);
  pair.block_stream();
  pair.server.send_frame("time");
  pair.client.send_frame("");
  pair.simulation.run_for(100ms);
  EXPECT_THAT(pair.client.endpoint->frames, ElementsAre("time"));
  EXPECT_THAT(pair.server.endpoint->frames, IsEmpty());
  pair.simulation.get_network().heal();
  pair.simulation.run_for(1s);
  EXPECT_THAT(pair.server.endpoint->frames, ElementsAre(""));
}

TEST(DatagramConnectionTest, AServerMayDecline) {
  ConnectedPair pair(1, false);
  pair.client.send_frame("update");
  pair.simulation.run_for(1s);
  EXPECT_THAT(pair.server.endpoint->frames, ElementsAre("update"));
  EXPECT_THAT(pair.client.datagrams, IsEmpty());
}

TEST(DatagramConnectionTest, TheNextDatagramOrATimeoutRepairsALoss) {
  for (const bool has_successor : {true, false}) {
    ConnectedPair pair;
    pair.server.loss_probability = 1;
    pair.server.send_frame("first");
    pair.server.loss_probability = 0;
    if (has_successor) pair.server.send_frame("second");
    pair.simulation.run_for(has_successor ? 20ms : 450ms);
    ASSERT_EQ(pair.client.endpoint->frames.size(), has_successor ? 2 : 1);
    EXPECT_EQ(pair.client.endpoint->frames[0], "first");
  }
}

TEST(DatagramConnectionTest, ATailLossProbeRepairsALostRequestOrReplyWithoutTheStream) {
  for (const bool is_request_lost : {true, false}) {
    ConnectedPair pair;
    pair.block_stream();
    pair.server.endpoint->before_frame = [&] {
      pair.server.loss_probability = is_request_lost ? 0 : 1;
      pair.server.send_frame("reply");
      pair.server.loss_probability = 0;
    };
    pair.client.loss_probability = is_request_lost ? 1 : 0;
    pair.client.send_frame("request");
    pair.client.loss_probability = 0;
    pair.simulation.run_for(60ms);
    EXPECT_THAT(pair.server.endpoint->frames, ElementsAre("request"));
    EXPECT_THAT(pair.client.endpoint->frames, ElementsAre("reply"));
  }
}

TEST(DatagramConnectionTest, ASlowServerGetsFewTailLossProbes) {
  ConnectedPair pair;
  for (int count = 0; count < 100; ++count) {
    pair.client.send_frame("request");
    pair.simulation.run_for(150ms);
    pair.server.send_frame("reply");
    pair.simulation.run_for(50ms);
  }
  EXPECT_LE(pair.client.datagrams.size(), 105);
}

TEST(DatagramConnectionTest, AClientAcknowledgesASteadyFlowAboutOnceASecond) {
  // Large frames are acknowledged sooner, or they would fill the sender's window.
  for (const auto& [frame_size, max_count] : {std::pair(100U, 11U), {1100U, 25U}}) {
    ConnectedPair pair;
    pair.block_stream();
    for (int count = 0; count < 143; ++count) {
      pair.server.send_frame(std::string(frame_size, 'x'));
      pair.simulation.run_for(70ms);
    }
    EXPECT_EQ(pair.client.endpoint->frames.size(), 143);
    EXPECT_LE(pair.client.datagrams.size(), max_count);
  }
}

TEST(DatagramConnectionTest, TheNextFrameOfANodeAcknowledgesAKeepalive) {
  ConnectedPair pair;
  pair.block_stream();
  for (int count = 0; count < 20; ++count) {
    pair.client.send_frame("");
    pair.simulation.run_for(990ms);
    pair.server.send_frame("time");
  }
  EXPECT_EQ(pair.server.endpoint->frames.size(), 20);
  EXPECT_EQ(pair.server.datagrams.size(), 20);
}

TEST(DatagramConnectionTest, AKeepaliveDoesNotPostponeTheRepairOfARequest) {
  ConnectedPair pair;
  pair.client.loss_probability = 1;
  pair.client.send_frame("");
  pair.client.send_frame("request");
  pair.client.send_frame("");
  pair.simulation.run_for(450ms);
  EXPECT_THAT(pair.server.endpoint->frames, ElementsAre("", "request", ""));
}

// The limits are the silence that the SDKs tolerate with and without an unanswered request.
TEST(DatagramConnectionTest, APathThatFailsUnderASteadyFlowIsRepairedBeforeTheClientTimesOut) {
  for (const bool has_request : {true, false}) {
    ConnectedPair pair;
    pair.server.loss_probability = 1;
    if (has_request) pair.client.send_frame("request");
    for (int count = 0; count < (has_request ? 12 : 24); ++count) {
      pair.server.send_frame("update");
      pair.simulation.run_for(50ms);
    }
    EXPECT_EQ(pair.client.endpoint->frames.size(), has_request ? 12 : 24);
  }
}

TEST(DatagramNegotiationTest, OnlyVersionTwoPostponesAcknowledgements) {
  const EntropySource entropy = [] { return 1; };
  ConnectedPair pair;
  for (const char max_version : {'\1', '\2', '\3'}) {
    DatagramNegotiation server(entropy);
    DatagramNegotiation client(entropy);
    server.start_as_server({pair.server.sender});
    client.start_as_client([&](uint16_t /*port*/) {
      return DatagramNegotiation::ClientSocket{pair.client.sender, pair.server.address};
    });
    const auto offer = server.accept_message("\0\1"s + max_version + "\0\0\0\0"s, 0).value();
    EXPECT_EQ(offer.reply.at(2), std::min(max_version, '\2'));
    EXPECT_EQ(offer.allows_postponement, max_version > 1);
    EXPECT_EQ(client.accept_message(offer.reply, 0).value().allows_postponement, max_version > 1);
  }
}

TEST(DatagramConnectionTest, LateDatagramFillsAReportedGapWithoutTheStream) {
  ConnectedPair pair;
  pair.block_stream();
  pair.send_swapped_frames();
  EXPECT_THAT(pair.client.endpoint->frames, ElementsAre("first", "second"));
}

TEST(DatagramConnectionTest, ReorderedDatagramsNeedNoStream) {
  ConnectedPair pair;
  pair.send_swapped_frames();
  pair.block_stream();
  std::vector<std::string> sent_frames = {"first", "second"};
  for (int index = 0; index < 500; ++index) {
    pair.server.latency = {1ms, 9ms};
    pair.server.send_frame(sent_frames.emplace_back(std::to_string(index)));
    if (index % 5 == 4) pair.simulation.run_for(10ms);
  }
  EXPECT_EQ(pair.client.endpoint->frames, sent_frames);
}

TEST(DatagramConnectionTest, AHandlerMayDestroyOrPauseAConnectionThatBuffersFrames) {
  for (const bool is_destroyed : {true, false}) {
    ConnectedPair pair;
    Endpoint& client = *pair.client.endpoint;
    pair.send_swapped_frames();
    client.frames.clear();
    client.before_frame = [&] {
      is_destroyed ? client.connection.reset() : client.connection->set_reading_paused(true);
    };
    pair.send_swapped_frames();
    EXPECT_THAT(client.frames, ElementsAre("first"));
  }
}

TEST(DatagramConnectionTest, OnlyFrequentLossMovesFramesToTheStream) {
  const auto count_datagrams = [](double loss_probability) {
    ConnectedPair pair;
    pair.server.loss_probability = pair.client.loss_probability = loss_probability;
    for (int count = 0; count < 4000; ++count) {
      pair.server.send_frame("update");
      pair.simulation.run_for(50ms);
    }
    return pair.server.datagrams.size();
  };
  EXPECT_GT(count_datagrams(0.01), 3400);
  EXPECT_LT(count_datagrams(0.2), 600);
}

TEST(DatagramConnectionTest, ForgeriesAreCountedAndTooManyRetireTheKey) {
  ConnectedPair pair;
  pair.client.loss_probability = 1;
  pair.client.send_frame("update");
  std::string forgery = pair.client.datagrams.at(0);
  forgery.back() ^= 1;
  const uint64_t initial_count = DatagramPath::get_total_authentication_failures();
  for (uint32_t count = 0; count < DatagramPath::kMaxAuthenticationFailures; ++count) {
    pair.client.deliver_to_peer(forgery, {99});
  }
  EXPECT_EQ(DatagramPath::get_total_authentication_failures() - initial_count,
            DatagramPath::kMaxAuthenticationFailures);
  pair.client.deliver_to_peer(pair.client.datagrams.at(0), pair.client.address);
  EXPECT_THAT(pair.server.endpoint->frames, IsEmpty());
  pair.simulation.run_for(450ms);
  EXPECT_THAT(pair.server.endpoint->frames, ElementsAre("update"));
}

TEST(DatagramConnectionTest, ABlockedPathDelaysFramesOnceAndIsProbedAgain) {
  ConnectedPair pair;
  pair.client.loss_probability = 1;
  pair.client.send_frame("delayed");
  pair.simulation.run_for(450ms);
  for (size_t count = 2; count <= 1000; ++count) {
    pair.client.send_frame("update");
    pair.simulation.run_for(100ms);
    ASSERT_EQ(pair.server.endpoint->frames.size(), count);
  }
  EXPECT_LE(pair.client.datagrams.size(), 10);

  pair.client.loss_probability = 0;
  for (int count = 0; count < 450; ++count) {
    pair.client.send_frame("update");
    pair.simulation.run_for(100ms);
  }
  EXPECT_GT(pair.client.datagrams.size(), 100);
}

TEST(DatagramConnectionTest, AProbeThatMetAStallDoesNotKeepFramesOnTheStream) {
  ConnectedPair pair;
  pair.client.loss_probability = 1;
  pair.client.send_frame("lost");
  pair.simulation.run_for(5s);
  pair.client.loss_probability = 0;
  pair.client.latency = {900ms, 900ms};
  pair.client.send_frame("beside the probe");
  pair.client.latency = {1ms, 1ms};
  for (int count = 0; count < 100; ++count) {
    pair.simulation.run_for(100ms);
    pair.client.send_frame("update");
  }
  EXPECT_GT(pair.client.datagrams.size(), 85);
}

TEST(DatagramConnectionTest, AProbeThatMetAStallDoesNotPostponeRepairs) {
  ConnectedPair pair;
  pair.client.loss_probability = 1;
  pair.client.send_frame("lost");
  pair.simulation.run_for(5s);
  pair.client.loss_probability = 0;
  pair.client.latency = {5s, 5s};
  pair.client.send_frame("beside the probe");
  pair.simulation.run_for(6s);
  pair.client.loss_probability = 1;
  pair.client.send_frame("lost again");
  pair.simulation.run_for(2s);
  EXPECT_EQ(pair.server.endpoint->frames.size(), 2);
  pair.simulation.run_for(500ms);
  EXPECT_EQ(pair.server.endpoint->frames.size(), 3);
}

TEST(DatagramConnectionTest, NoLongFrameIsDroppedAsARepetitionOrASkip) {
  for (const std::string& prefix : {"x"s, "\0\3\2"s}) {
    ConnectedPair pair;
    pair.client.send_frame("update");
    pair.simulation.run_for(300ms);
    const std::string frame = prefix + std::string(2000, 'x');
    pair.client.stream->send(frame);
    pair.simulation.run_for(1s);
    EXPECT_THAT(pair.server.endpoint->frames, ElementsAre("update", frame));
  }
}

TEST(DatagramConnectionTest, AForgedSourceAddressGetsNoFrames) {
  ConnectedPair pair;
  pair.client.loss_probability = 1;
  pair.client.send_frame("update");
  pair.client.deliver_to_peer(pair.client.datagrams.at(0), {99});
  for (int count = 0; count < 10; ++count) pair.server.send_frame(std::string(500, 'x'));
  pair.simulation.run_for(100ms);
  EXPECT_EQ(pair.client.endpoint->frames.size(), 10);
  EXPECT_THAT(pair.server.datagrams, ElementsAre(testing::SizeIs(testing::Lt(50))));
}

TEST(DatagramConnectionTest, AlteredTruncatedAndReplayedDatagramsHaveNoEffect) {
  ConnectedPair pair;
  pair.client.loss_probability = 1;
  pair.client.send_frame("update");
  const std::string original = pair.client.datagrams.at(0);
  for (size_t index = 0; index < original.size(); ++index) {
    std::string altered = original;
    altered[index] ^= 0x10;
    pair.client.deliver_to_peer(altered, {99});
    pair.client.deliver_to_peer(original.substr(0, index), {99});
  }
  EXPECT_THAT(pair.server.endpoint->frames, IsEmpty());
  pair.client.deliver_to_peer(original, pair.client.address);
  pair.client.deliver_to_peer(original, {99});
  EXPECT_THAT(pair.server.endpoint->frames, ElementsAre("update"));
  EXPECT_THAT(pair.server.datagrams, IsEmpty());

  pair.block_stream();
  pair.server.send_frame("reply");
  pair.simulation.run_for(10ms);
  EXPECT_THAT(pair.client.endpoint->frames, ElementsAre("reply"));
}

TEST(DatagramConnectionTest, APausedReaderExertsBackpressure) {
  ConnectedPair pair;
  pair.client.endpoint->connection->set_reading_paused(true);
  size_t count = 0;
  for (; count < 100'000 && pair.server.endpoint->connection->get_queued_bytes() == 0; ++count) {
    pair.server.send_frame(std::string(1000, 'x'));
    pair.simulation.run_for(1ms);
  }
  ASSERT_LT(count, 100'000);
  EXPECT_THAT(pair.client.endpoint->frames, IsEmpty());
  pair.client.endpoint->connection->set_reading_paused(false);
  pair.simulation.run_for(5s);
  EXPECT_EQ(pair.client.endpoint->frames.size(), count);
}

TEST(DatagramConnectionTest, ABurstMovesToTheStream) {
  ConnectedPair pair;
  for (int count = 0; count < 100; ++count) pair.server.send_frame(std::string(1000, 'x'));
  EXPECT_EQ(pair.server.datagrams.size(), 12);
  pair.simulation.run_for(1s);
  EXPECT_EQ(pair.client.endpoint->frames.size(), 100);
}

TEST(DatagramConnectionTest, TheFrameLimitAppliesToDatagrams) {
  ConnectedPair pair;
  Endpoint& server = *pair.server.endpoint;
  server.connection->set_handler(server, 100);
  pair.client.send_frame(std::string(101, 'x'));
  pair.simulation.run_for(1s);
  EXPECT_THAT(server.frames, IsEmpty());
  EXPECT_TRUE(absl::IsResourceExhausted(server.close_reason.value_or(Status())));
}

TEST(DatagramConnectionTest, UnexpectedControlMessagesReachTheHandler) {
  // A second request, an offer, a skip of nothing, a skip past what was received, an unknown type.
  for (const std::string& message : {"\0\1\1\0\0\0\0"s, "\0\2\1"s + std::string(70, 'x'), "\0\3\1"s,
                                     "\0\3\2"s, "\0\4"s, "\0"s}) {
    ConnectedPair pair;
    pair.client.stream->send(message);
    pair.simulation.run_for(1s);
    EXPECT_THAT(pair.server.endpoint->frames, ElementsAre(message));
  }
}

TEST(DatagramConnectionTest, EachFrameArrivesOnceAndInOrderUnderAnyFaults) {
  size_t datagram_count = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    ConnectedPair pair(seed);
    SeededRandom& random = pair.simulation.get_random();
    std::array<std::vector<std::string>, 2> sent_frames;
    const std::array hosts = {&pair.client, &pair.server};
    // Frequent faults keep a connection on its stream, so most seeds have few.
    const double fault_probability = 0.3 / static_cast<double>(1 + seed % 8);
    for (int step = 0; step < 2000; ++step) {
      const size_t index = random.generate_below(2);
      Host& host = *hosts[index];
      const size_t size = random.generate_below(random.generate_bool(0.1) ? 2400 : 300);
      host.send_frame(sent_frames[index].emplace_back(fmt::format("{:x<{}}", step, size + 1)));
      if (random.generate_bool(0.02)) {
        host.loss_probability =
            random.generate_bool(fault_probability) ? random.generate_fraction() : 0;
        host.duplicate_probability = random.generate_fraction() / 2;
        host.latency.max = random.generate_bool(fault_probability) ? 600ms : 2ms;
        host.endpoint->connection->set_reading_paused(random.generate_bool(fault_probability / 3));
      }
      if (random.generate_bool(0.002)) pair.client.address[1] = step;
      pair.simulation.run_for(random.generate_duration({0ms, step % 5 == 0 ? 900ms : 20ms}));
    }
    for (Host* host : hosts) host->endpoint->connection->set_reading_paused(false);
    pair.simulation.run_for(10s);
    datagram_count += pair.client.datagrams.size() + pair.server.datagrams.size();
    ASSERT_TRUE(pair.server.endpoint->frames == sent_frames[0]);

    pair.server.loss_probability = 1;
    pair.server.send_frame(sent_frames[1].emplace_back("disconnect"));
    pair.server.endpoint.reset();
    pair.simulation.run_for(1s);
    ASSERT_TRUE(pair.client.endpoint->frames == sent_frames[1]);
    EXPECT_TRUE(pair.client.endpoint->close_reason.has_value());
  }
  EXPECT_GT(datagram_count, 20'000);
}

}  // namespace
}  // namespace subspace
