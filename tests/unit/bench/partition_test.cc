#include "bench/partition.h"

#include <gtest/gtest.h>

#include "client/client_runtime.h"

namespace subspace::bench {
namespace {

struct Endpoint final : ConnectionHandler {
  void adopt_connection(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->set_handler(*this, 8 << 20);
  }
  void on_frame(std::string_view frame) override { frames.emplace_back(frame); }
  void on_close(const Status&) override { is_closed = true; }

  std::unique_ptr<Connection> connection;
  std::vector<std::string> frames;
  bool is_closed = false;
};

TEST(PartitionTest, ShapesBlockTheExpectedDirections) {
  const std::vector<NodeId> nodes{NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)};
  const auto list_directions = [&](PartitionShape shape) {
    return list_blocked_directions(shape, NodeId(5), nodes);
  };
  EXPECT_EQ(list_directions(PartitionShape::kNode).size(), 8);
  EXPECT_EQ(list_directions(PartitionShape::kMinority).size(), 12);
  EXPECT_EQ(list_directions(PartitionShape::kOneWay).size(), 4);
  const std::set<Direction> expected_link{{NodeId(1), NodeId(5)}, {NodeId(5), NodeId(1)}};
  EXPECT_EQ(list_directions(PartitionShape::kOneLink), expected_link);
}

TEST(PeerProxyTest, HoldsOneDirectionUntilHealed) {
  const ClientRuntime runtime = make_tcp_runtime();
  Endpoint dialer;
  Endpoint target;
  const auto listener =
      runtime.network.listen("127.0.0.1:0", std::bind_front(&Endpoint::adopt_connection, &target))
          .value();
  PeerProxy proxy;
  const Direction direction{NodeId(1), NodeId(2)};
  proxy.set_blocked_directions({direction});
  dialer.adopt_connection(
      runtime.network.connect(proxy.add_route(direction, listener->get_address()).value()));
  const std::string large_frame(4 << 20, 'x');
  dialer.connection->send(large_frame);
  ASSERT_TRUE(runtime.run_until([&] { return target.connection != nullptr; }, 30s));
  target.connection->send("reverse");
  ASSERT_TRUE(runtime.run_until([&] { return !dialer.frames.empty(); }, 30s));
  EXPECT_FALSE(
      runtime.run_until([&] { return target.connection->get_received_bytes() > 0; }, 100ms));

  proxy.set_blocked_directions({});
  ASSERT_TRUE(runtime.run_until([&] { return !target.frames.empty(); }, 30s));
  EXPECT_TRUE(target.frames[0] == large_frame);
  dialer.connection.reset();
  EXPECT_TRUE(runtime.run_until([&] { return target.is_closed; }, 30s));
}

TEST(PeerProxyTest, DelaysFramesInOrderAndClosesAfterTheLast) {
  const ClientRuntime runtime = make_tcp_runtime();
  Endpoint dialer;
  Endpoint target;
  const auto listener =
      runtime.network.listen("127.0.0.1:0", std::bind_front(&Endpoint::adopt_connection, &target))
          .value();
  PeerProxy proxy;
  const Direction direction{NodeId(1), NodeId(2)};
  proxy.set_conditions({{direction, {.delay_ms = 150}}});
  dialer.adopt_connection(
      runtime.network.connect(proxy.add_route(direction, listener->get_address()).value()));
  const MonotonicTime start_time = runtime.loop.get_time();
  const std::vector<std::string> frames{"first", std::string(1 << 20, 'x'), "last"};
  dialer.connection->send(frames[0]);
  ASSERT_TRUE(runtime.run_until([&] { return !target.frames.empty(); }, 30s));
  EXPECT_GE(runtime.loop.get_time() - start_time, 150ms);

  dialer.connection->send(frames[1]);
  runtime.run_until([&] { return dialer.connection->get_queued_bytes() == 0; }, 30s);
  proxy.set_conditions({});
  dialer.connection->send(frames[2]);
  dialer.connection.reset();
  ASSERT_TRUE(runtime.run_until([&] { return target.is_closed; }, 30s));
  EXPECT_TRUE(target.frames == frames);
}

}  // namespace
}  // namespace subspace::bench
