#include "net/datagram_network.h"

#include <deque>
#include <filesystem>

#include "net/udp_socket.h"
#include "transport_fixture.h"

namespace subspace {
namespace {

class DatagramNetworkTest : public TransportFixture {
 protected:
  // Returns whether a frame in each direction arrived without the stream.
  bool exchange_frames(Endpoint& client, Endpoint& server) {
    const auto get_stream_bytes = [&] {
      return client.connection->get_received_bytes() + server.connection->get_received_bytes();
    };
    const uint64_t stream_bytes = get_stream_bytes();
    const size_t count = client.frames.size() + 1;
    client.connection->send("update");
    server.connection->send("reply");
    EXPECT_TRUE(wait_for_frames(client, count) && wait_for_frames(server, count));
    run_for(50ms);
    return get_stream_bytes() == stream_bytes;
  }

  bool wait_for_udp(Endpoint& client, Endpoint& server) {
    for (int count = 0; count < 200; ++count) {
      if (exchange_frames(client, server)) return true;
      // A slow machine measures a long round trip, which lengthens the delay after a stream frame.
      run_for(count * 5ms);
    }
    return false;
  }

  const TcpOptions options_ = make_tcp_options(make_tls_options(authority_));
};

TEST_F(DatagramNetworkTest, MovesSmallFramesToUdp) {
  Endpoint client(make_datagram_network(loop_, options_)
                      ->connect(start_listener(*make_datagram_network(loop_, options_))));
  Endpoint& server = wait_for_accept();
  EXPECT_TRUE(wait_for_udp(client, server));

  client.connection->send("small");
  client.connection->send(std::string(5000, 'x'));
  client.connection.reset();
  EXPECT_TRUE(absl::IsUnavailable(wait_for_close(server)));
  EXPECT_THAT(std::vector(server.frames.end() - 3, server.frames.end()),
              testing::ElementsAre("update", "small", testing::SizeIs(5000)));
}

TEST_F(DatagramNetworkTest, WildcardListenerAnswersFromTheAddressThatTheClientUses) {
  const TcpOptions options = make_tcp_options(make_tls_options(authority_, "127.0.0.2"));
  const std::string address = start_listener(*make_datagram_network(loop_, options), "0.0.0.0:0");
  Endpoint client(make_datagram_network(loop_, options)
                      ->connect(format_address({"127.0.0.2", parse_address(address)->port})));
  EXPECT_TRUE(wait_for_udp(client, wait_for_accept()));
}

TEST_F(DatagramNetworkTest, ConnectionsToSeveralServersShareSockets) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  TcpOptions options = options_;
  options.connections_per_udp_socket = 2;
  const std::unique_ptr<Network> network = make_datagram_network(loop_, options);
  std::deque<Endpoint> servers;
  std::vector<std::unique_ptr<Listener>> listeners;
  for (int index = 0; index < 3; ++index) {
    const auto on_accept = [&](std::unique_ptr<Connection> connection) {
      servers.emplace_back(std::move(connection));
    };
    listeners.push_back(
        make_datagram_network(loop_, options_)->listen("127.0.0.1:0", on_accept).value());
  }
  const ptrdiff_t initial_count = count_descriptors();
  std::deque<Endpoint> clients;
  for (const auto& listener : listeners) {
    clients.emplace_back(network->connect(listener->get_address()));
    ASSERT_TRUE(run_until([&] { return servers.size() == clients.size(); }));
    EXPECT_TRUE(wait_for_udp(clients.back(), servers.back()));
  }
  // Both ends of three streams, and two UDP sockets.
  EXPECT_EQ(count_descriptors() - initial_count, 8);

  clients[0].connection.reset();
  EXPECT_TRUE(wait_for_udp(clients[1], servers[1]));
}

TEST_F(DatagramNetworkTest, ServesClientsThatKnowOnlyTcp) {
  start_listener(*make_datagram_network(loop_, options_));
  Endpoint client(connect_to_listener(options_));
  for (int count = 0; count < 8; ++count) EXPECT_FALSE(exchange_frames(client, wait_for_accept()));
}

TEST_F(DatagramNetworkTest, OneIterationReceivesSeveralBatches) {
  UniqueDescriptor descriptor = std::move(open_udp_server_sockets({"127.0.0.1", 0}, 1)->front());
  const SocketAddress address =
      resolve_address({"127.0.0.1", get_local_port(descriptor.get())}).value().front();
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(sendto(descriptor.get(), "x", 1, 0, address.get_pointer(), address.size), 1);
  }
  run_for(100ms);
  size_t received_count = 0;
  const auto socket = std::make_shared<UdpSocket>(
      loop_, std::move(descriptor), UdpSocket::kMaxBatchSize,
      [&](std::span<const Datagram> datagrams) { received_count += datagrams.size(); });
  loop_.run_once(60s);
  EXPECT_EQ(received_count, 100);
}

TEST_F(DatagramNetworkTest, ReportsAnOccupiedUdpPort) {
  const UniqueDescriptor socket = std::move(open_udp_server_sockets({"127.0.0.1", 0}, 1)->front());
  const std::string address = format_address({"127.0.0.1", get_local_port(socket.get())});
  EXPECT_THAT(make_datagram_network(loop_, options_)->listen(address, nullptr).status().ToString(),
              testing::HasSubstr("cannot listen on " + address + " (UDP)"));
}

}  // namespace
}  // namespace subspace
