#include <netinet/in.h>
#include <sys/resource.h>

#include <deque>
#include <filesystem>
#include <random>

#include "transport_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

size_t count_open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

// The parameter selects TLS.
class ConnectionTest : public TransportFixture, public testing::WithParamInterface<bool> {
 protected:
  ConnectionTest() {
    if (GetParam()) options_ = make_tcp_options(make_tls_options(authority_));
    options_.linger_timeout = 10min;
    start_listener(*make_tcp_network(loop_, options_));
  }

  TcpOptions options_;
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, ConnectionTest, testing::Bool());

TEST_P(ConnectionTest, DeliversFramesOfEverySizeInBothDirections) {
  std::mt19937 random(1);
  std::vector<std::string> expected = {"", std::string(kTestMaxFrameBytes, 'x')};
  for (int index = 0; index < 400; ++index) {
    std::string& frame = expected.emplace_back(random() % (1 << index % 19), '\0');
    std::ranges::generate(frame, std::ref(random));
  }
  Endpoint client(connect_to_listener(options_));
  for (const std::string& frame : expected) client.connection->send(frame);
  Endpoint& server = wait_for_accept();
  for (const std::string& frame : expected) server.connection->send(frame);

  ASSERT_TRUE(wait_for_frames(server, expected.size()) && wait_for_frames(client, expected.size()));
  EXPECT_TRUE(server.frames == expected && client.frames == expected);
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
  EXPECT_EQ(client.establishment_count, 1);
  EXPECT_EQ(server.establishment_count, 0);
}

TEST_P(ConnectionTest, DestructionSendsTheQueueAndReleasesTheSocket) {
  const size_t descriptor_count = count_open_descriptors();
  Endpoint client(connect_to_listener(options_));
  Endpoint& server = wait_for_accept();
  client.connection->send("unread by the server");
  size_t frame_count = 0;
  for (; server.connection->get_queued_bytes() < 1 << 20; ++frame_count) {
    server.connection->send(std::string(100'000, 'x'));
  }
  server.connection.reset();

  EXPECT_TRUE(absl::IsUnavailable(wait_for_close(client)));
  EXPECT_EQ(client.frames.size(), frame_count);
  EXPECT_TRUE(server.frames.empty());
  client.connection.reset();
  EXPECT_TRUE(run_until([&] { return count_open_descriptors() == descriptor_count; }));
}

TEST_P(ConnectionTest, LingerEndsAtItsTimeout) {
  options_.linger_timeout = 10ms;
  Endpoint client(connect_to_listener(options_));
  wait_for_accept().connection->set_reading_paused(true);
  client.connection->send(std::string(32 << 20, 'x'));
  run_for(10ms);
  const size_t descriptor_count = count_open_descriptors();
  client.connection.reset();
  EXPECT_TRUE(run_until([&] { return count_open_descriptors() == descriptor_count - 1; }));
}

TEST_P(ConnectionTest, OversizedFrameLeavesSendUsable) {
  Endpoint client(connect_to_listener(options_));
  client.connection->send(std::string(kTestMaxFrameBytes + 1, 'x'));
  Endpoint& server = wait_for_accept();
  EXPECT_EQ(wait_for_close(server),
            absl::ResourceExhaustedError("frame of 4194305 bytes exceeds max_frame_bytes 4194304"));
  server.connection->send("limit");
  server.connection.reset();
  EXPECT_FALSE(wait_for_close(client).ok());
  EXPECT_THAT(client.frames, ElementsAre("limit"));
}

TEST_P(ConnectionTest, PauseHoldsBackFramesAndTheClose) {
  Endpoint client(connect_to_listener(options_));
  Endpoint& server = wait_for_accept();
  client.before_frame = [&] { client.connection->set_reading_paused(true); };
  for (const char* frame : {"a", "b", "c"}) server.connection->send(frame);
  server.connection.reset();
  for (size_t count = 1; count <= 3; ++count) {
    ASSERT_TRUE(wait_for_frames(client, count));
    run_for(5ms);
    EXPECT_EQ(client.frames.size(), count);
    EXPECT_FALSE(client.close_reason);
    client.connection->set_reading_paused(false);
  }
  EXPECT_TRUE(absl::IsUnavailable(wait_for_close(client)));
}

TEST_P(ConnectionTest, HandlerMayDestroyTheConnection) {
  Endpoint client(connect_to_listener(options_));
  Endpoint& server = wait_for_accept();
  client.before_frame = [&] { client.connection.reset(); };
  const std::string frame(1 << 20, 'x');
  server.connection->send(frame);
  server.connection->send("never delivered");
  EXPECT_TRUE(absl::IsUnavailable(wait_for_close(server)));
  EXPECT_TRUE(client.frames == std::vector{frame});
  EXPECT_FALSE(client.close_reason);
}

TEST_P(ConnectionTest, AcceptsManyConcurrentConnections) {
  std::deque<Endpoint> clients;
  for (int index = 0; index < 200; ++index) {
    clients.emplace_back(connect_to_listener(options_)).connection->send("hello");
  }
  for (int index = 0; index < 200; ++index) ASSERT_TRUE(wait_for_frames(wait_for_accept(index), 1));
}

using TcpNetworkTest = TransportFixture;

TEST_F(TcpNetworkTest, PrefixIsFourBigEndianBytesAndMayArriveInPieces) {
  RawClient client(start_listener(*make_tcp_network(loop_)));
  Endpoint& server = wait_for_accept();
  const std::string encoded("\0\0\0\3abc", 7);
  for (const char byte : encoded) {
    client.send_bytes({&byte, 1});
    run_for(1ms);
  }
  ASSERT_TRUE(wait_for_frames(server, 1));
  EXPECT_THAT(server.frames, ElementsAre("abc"));
  server.connection->send("abc");
  EXPECT_TRUE(run_until([&] { return client.receive_bytes() == encoded; }));
}

TEST_F(TcpNetworkTest, SendToAClosedPeerRaisesNoSignal) {
  std::optional<RawClient> client(start_listener(*make_tcp_network(loop_)));
  Endpoint& server = wait_for_accept();
  client.reset();
  for (int index = 0; index < 100; ++index) server.connection->send("frame");
  EXPECT_FALSE(server.close_reason);
  EXPECT_TRUE(absl::IsUnavailable(wait_for_close(server)));
}

TEST_F(TcpNetworkTest, ConnectFailuresAreReportedAsynchronously) {
  const auto network = make_tcp_network(loop_);
  // A bound socket that does not listen refuses connections, and reserves its port.
  const UniqueDescriptor reserved(socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress local = resolve_address({"127.0.0.1", 0}).value().front();
  ASSERT_EQ(bind(reserved.get(), local.get_pointer(), local.size), 0);
  Endpoint refused(network->connect(format_address({"127.0.0.1", get_local_port(reserved.get())})));
  Endpoint malformed(network->connect("no port"));
  EXPECT_FALSE(refused.close_reason || malformed.close_reason);
  EXPECT_THAT(wait_for_close(refused).ToString(), HasSubstr("Connection refused"));
  EXPECT_TRUE(absl::IsInvalidArgument(wait_for_close(malformed)));
}

TEST_F(TcpNetworkTest, ListenNamesAnAddressInUse) {
  const auto network = make_tcp_network(loop_);
  const std::string address = start_listener(*network);
  EXPECT_THAT(network->listen(address, nullptr).status().ToString(), HasSubstr(address));
}

TEST_F(TcpNetworkTest, ConnectsFromTheSourceHost) {
  const UniqueDescriptor server = open_listening_socket({"127.0.0.1", 0}).value();
  Endpoint client(make_tcp_network(loop_, {.source_host = "127.0.0.9"})
                      ->connect(format_address({"127.0.0.1", get_local_port(server.get())})));
  sockaddr_in source{};
  ASSERT_TRUE(run_until([&] {
    socklen_t size = sizeof(source);
    const UniqueDescriptor peer(accept(server.get(), reinterpret_cast<sockaddr*>(&source), &size));
    return source.sin_port != 0;
  }));
  EXPECT_EQ(ntohl(source.sin_addr.s_addr), 0x7f000009);
}

TEST_F(TcpNetworkTest, AcceptedConnectionsLeaveDescriptorsForFiles) {
  const std::string address = start_listener(*make_tcp_network(loop_));
  std::deque<RawClient> clients;
  for (int count = 0; count < 100; ++count) clients.emplace_back(address);
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit lowered{count_open_descriptors() + 50, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  EXPECT_TRUE(run_until([&] { return clients[0].is_closed() || accepted_.size() >= 45; }));
  const UniqueDescriptor file(dup(STDERR_FILENO));
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_LT(accepted_.size(), 45);
  EXPECT_GE(file.get(), 0);
}

TEST_F(TcpNetworkTest, AcceptResumesAfterDescriptorExhaustion) {
#ifdef __clang__
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the vptr check of UBSan needs two free descriptors";
#endif
#endif
  const std::string address = start_listener(*make_tcp_network(loop_));
  const RawClient first_client(address);
  wait_for_accept(0);
  const RawClient second_client(address);
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit exhausted{0, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  run_for(20ms);
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_EQ(accepted_.size(), 1);
  EXPECT_TRUE(run_until([&] { return accepted_.size() == 2; }));
}

}  // namespace
}  // namespace subspace
