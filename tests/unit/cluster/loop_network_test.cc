#include "cluster_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LoopIndex kSecondaryLoop(1);

class LoopNetworkTest : public ClusterFixture {
 protected:
  LoopNetworkTest() { start_cluster(2); }

  TestLoop& get_secondary(uint32_t id) { return get_node(id).secondary; }
  void send_from_secondary(uint32_t id, Endpoint receiver, std::string_view text) {
    get_secondary(id).network.send_bytes(receiver, kTestService, text);
  }
};

TEST_F(LoopNetworkTest, ReachesEveryLoopInOrderOverOneConnection) {
  for (const char* text : {"a", "b"}) {
    send_from_secondary(1, {NodeId(2), kSecondaryLoop}, text);
    send_from_secondary(1, NodeId(2), text);
    send_from_secondary(1, NodeId(1), text);
    get_node(2).mesh.send_bytes({NodeId(2), kSecondaryLoop}, kTestService, text);
  }
  simulation_.run_for(100ms);
  EXPECT_THAT(get_secondary(2).recorder.links[1].back(), ElementsAre("a", "b"));
  EXPECT_THAT(get_secondary(2).recorder.links[2].back(), ElementsAre("a", "b"));
  EXPECT_THAT(get_node(2).recorder.links[1].back(), ElementsAre("a", "b"));
  EXPECT_THAT(get_node(1).recorder.links[1].back(), ElementsAre("a", "b"));
  EXPECT_EQ(fabric_.get_open_connection_count("node2"), 1);
}

TEST_F(LoopNetworkTest, MalformedMessageResetsTheLinkAndDropsItsRemainder) {
  const size_t link_count = get_secondary(2).recorder.links[1].size();
  send_from_secondary(1, {NodeId(2), kSecondaryLoop}, "malformed");
  send_from_secondary(1, {NodeId(2), kSecondaryLoop}, "later");
  simulation_.run_for(3s);
  const auto& links = get_secondary(2).recorder.links[1];
  ASSERT_GT(links.size(), link_count);
  EXPECT_THAT(links[link_count - 1], ElementsAre("malformed"));
  EXPECT_THAT(links.back(), IsEmpty());
}

TEST_F(LoopNetworkTest, MessageForAnEarlierLinkIsNotSentOnTheNext) {
  const size_t link_count = get_node(2).recorder.links[1].size();
  get_secondary(1).loop.post([this] {
    get_secondary(1).loop.consume_cpu_time(3s);
    send_from_secondary(1, NodeId(2), "stale");
  });
  get_node(1).send_text(2, "malformed");
  simulation_.run_for(6s);
  ASSERT_GT(get_node(2).recorder.links[1].size(), link_count);
  EXPECT_THAT(get_node(2).recorder.links[1].back(), IsEmpty());
}

TEST_F(LoopNetworkTest, QueuedBytesIncludeWhatABusyLoopHasNotHandled) {
  const Endpoint receiver(NodeId(1), kSecondaryLoop);
  get_secondary(1).loop.post([this] { get_secondary(1).loop.consume_cpu_time(1s); });
  get_node(1).mesh.send_bytes(receiver, kTestService, std::string(1000, 'x'));
  simulation_.run_for(500ms);
  EXPECT_GE(get_node(1).mesh.get_queued_bytes(receiver), 1000);
  simulation_.run_for(1s);
  EXPECT_EQ(get_node(1).mesh.get_queued_bytes(receiver), 0);
}

TEST_F(LoopNetworkTest, EveryLoopLearnsTheRoutes) {
  get_node(1).router.announce_replica(ShardId(3), Term(1), /*is_leader=*/true, /*is_serving=*/true);
  simulation_.run_for(100ms);
  EXPECT_EQ(get_secondary(1).router.find_leader(ShardId(3)), NodeId(1));
  EXPECT_EQ(get_secondary(2).router.find_leader(ShardId(3)), NodeId(1));
  get_machine(1).kill_process();
  simulation_.run_for(1s);
  EXPECT_EQ(get_secondary(2).router.find_leader(ShardId(3)), std::nullopt);
}

}  // namespace
}  // namespace subspace
