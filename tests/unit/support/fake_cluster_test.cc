#include <optional>

#include <gtest/gtest.h>

#include "support/fake_peer_network.h"
#include "support/fake_router.h"

namespace subspace {
namespace {

constexpr NodeId kFirstNode{1};
constexpr NodeId kSecondNode{2};
constexpr ShardId kShard{7};

struct RecordingPeer : PeerHandler {
  RecordingPeer(Scheduler& scheduler, FakePeerHub& hub, NodeId node)
      : loop(scheduler), clock(loop), network(hub, loop, node, &clock) {
    network.set_handler(Service::kMailbox, this);
  }
  void send_message(NodeId peer, std::string_view message) {
    network.send_bytes(peer, Service::kMailbox, message);
  }
  bool on_message(Endpoint, std::string_view message) override {
    trace += fmt::format("{} ", message);
    return message != "malformed";
  }
  void on_link_up(NodeId) override { trace += "up "; }
  void on_link_down(NodeId) override { trace += "down "; }

  SimulatedEventLoop loop;
  ClusterClock clock;
  FakePeerNetwork network;
  std::string trace;
};

struct FakePeerNetworkTest : testing::Test {
  Scheduler scheduler{1};
  FakePeerHub hub{scheduler};
  std::optional<RecordingPeer> sender{std::in_place, scheduler, hub, kFirstNode};
  RecordingPeer receiver{scheduler, hub, kSecondNode};
};

TEST_F(FakePeerNetworkTest, DeliversInOrderWithClusterTime) {
  sender->clock.raise_to(ClusterTime(50'000));
  for (const char* message : {"a", "b", "c", "d"}) sender->send_message(kSecondNode, message);
  sender->send_message(kFirstNode, "self");
  EXPECT_EQ(sender->network.get_queued_bytes(kSecondNode), 4);
  scheduler.run_for(1s);
  EXPECT_EQ(receiver.trace, "up a b c d ");
  EXPECT_EQ(sender->trace, "up self ");
  EXPECT_EQ(sender->network.get_queued_bytes(kSecondNode), 0);
  EXPECT_GE(receiver.clock.get_time(), ClusterTime(50'000));
}

TEST_F(FakePeerNetworkTest, DropsMessagesUntilSenderHasSeenLinkDown) {
  sender->send_message(kSecondNode, "in_flight");
  hub.set_all_links_up(kFirstNode, false);
  sender->send_message(kSecondNode, "while_down");
  hub.set_all_links_up(kFirstNode, true);
  sender->send_message(kSecondNode, "stale");
  scheduler.run_for(1s);
  sender->send_message(kSecondNode, "a");
  scheduler.run_for(1s);
  EXPECT_EQ(receiver.trace, "up down up a ");
}

TEST_F(FakePeerNetworkTest, MalformedMessageResetsTheLink) {
  sender->send_message(kSecondNode, "malformed");
  sender->send_message(kSecondNode, "a");
  scheduler.run_for(1s);
  EXPECT_EQ(receiver.trace, "up malformed down up ");
  EXPECT_EQ(hub.get_malformed_message_count(), 1);
}

TEST_F(FakePeerNetworkTest, RestartStartsANewLink) {
  sender->send_message(kSecondNode, "old");
  sender.emplace(scheduler, hub, kFirstNode);
  sender->send_message(kSecondNode, "new");
  scheduler.run_for(1s);
  EXPECT_EQ(receiver.trace, "up down up new ");
}

TEST(FakeRouterTest, RoutesToReachableLeaderOfHighestTerm) {
  Scheduler scheduler(1);
  SimulatedEventLoop loop(scheduler);
  FakeRouterHub hub;
  FakeRouter router(hub, loop, kSecondNode);
  std::optional<FakeRouter> other(std::in_place, hub, loop, kFirstNode);
  std::vector<ShardId> changes;
  router.add_listener([&](ShardId shard) { changes.push_back(shard); });
  EXPECT_FALSE(router.find_leader(kShard));

  other->announce_replica(kShard, Term(2), /*is_leader=*/true, /*is_serving=*/true);
  router.announce_replica(kShard, Term(1), /*is_leader=*/true, /*is_serving=*/true);
  EXPECT_EQ(router.find_leader(kShard), kFirstNode);
  scheduler.run_for(0s);
  EXPECT_EQ(changes, std::vector(2, kShard));

  hub.set_reachable(kFirstNode, false);
  EXPECT_EQ(router.find_leader(kShard), kSecondNode);
  hub.set_reachable(kFirstNode, true);
  EXPECT_EQ(router.get_serving_nodes(kShard).size(), 2);
  other.reset();
  EXPECT_EQ(router.get_serving_nodes(kShard).size(), 1);
}

}  // namespace
}  // namespace subspace
