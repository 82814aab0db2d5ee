#include "net/datagram_network.h"
#include "transport_fixture.h"

namespace subspace {
namespace {

class LoopChangeTest : public TransportFixture {
 protected:
  // Only `server_loop` and the client's loop run.
  bool run_until_on(EpollLoop& server_loop, const std::function<bool()>& predicate) {
    return run_until([&] {
      server_loop.run_once(0s);
      return predicate();
    });
  }

  const TcpOptions options_ = make_tcp_options(make_tls_options(authority_));
  const NetworkLoops server_loops_{std::vector{&loop_.add_sibling(), &loop_.add_sibling()}};
};

TEST_F(LoopChangeTest, StreamAndDatagramsReachTheNewLoopThroughOnePort) {
  const std::string address = start_listener(*make_datagram_network(server_loops_, options_));
  for (const size_t target_index : {1, 0}) {
    const size_t source_index = 1 - target_index;
    EpollLoop& target = *server_loops_[target_index];
    Endpoint client(make_datagram_network(loop_, options_)->connect(address));
    client.connection->send("login");
    ASSERT_TRUE(run_until_on(*server_loops_[source_index], [&] {
      return accepted_.size() > source_index && !accepted_.back().frames.empty();
    }));
    Endpoint& server = accepted_.back();
    EXPECT_EQ(server.connection->get_loop_index(), source_index);
    ASSERT_TRUE(server.connection->detach_from_loop());
    server.connection->attach_to_loop(target_index);
    server.connection->set_handler(server, kTestMaxFrameBytes);

    bool has_used_udp = false;
    for (size_t count = 1; count < 1000 && !has_used_udp; ++count) {
      const uint64_t stream_bytes = server.connection->get_received_bytes();
      client.connection->send("update");
      server.connection->send("reply");
      const MonotonicTime end_time = loop_.get_time() + 50ms + count * 1ms;
      ASSERT_TRUE(run_until_on(target, [&] {
        return server.frames.size() > count && client.frames.size() == count &&
               loop_.get_time() > end_time;
      }));
      has_used_udp = server.connection->get_received_bytes() == stream_bytes;
    }
    EXPECT_TRUE(has_used_udp);
    EXPECT_FALSE(server.connection->detach_from_loop());
  }
}

TEST_F(LoopChangeTest, SecondGroupOfSocketsCannotShareTheUdpPort) {
  const auto sockets = open_udp_server_sockets({"127.0.0.1", 0}, 2).value();
  const Address address{"127.0.0.1", get_local_port(sockets[0].get())};
  EXPECT_EQ(get_local_port(sockets[1].get()), address.port);
  EXPECT_FALSE(open_udp_server_sockets(address, 2).ok());
}

}  // namespace
}  // namespace subspace
