#include "cluster_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using PeerRouterTest = ClusterFixture;

constexpr ShardId kShard(5);

TEST_F(PeerRouterTest, HighestTermWinsAndClaimsFollowTheLink) {
  start_cluster(2, 1);
  const Router& router = get_node(3).router;
  EXPECT_EQ(router.find_leader(kShard), std::nullopt);
  get_node(1).router.announce_replica(kShard, Term(4), true, true);
  get_node(2).router.announce_replica(kShard, Term(3), true, true);
  simulation_.run_for(10ms);
  EXPECT_EQ(router.find_leader(kShard), NodeId(1));
  EXPECT_THAT(router.get_serving_nodes(kShard), ElementsAre(NodeId(1), NodeId(2)));

  fabric_.isolate_host("node1");
  simulation_.run_for(1s);
  EXPECT_EQ(router.find_leader(kShard), NodeId(2));
  EXPECT_THAT(router.get_serving_nodes(kShard), ElementsAre(NodeId(2)));

  fabric_.heal();
  get_node(2).router.announce_replica(kShard, Term(4), false, false);
  simulation_.run_for(1s);
  EXPECT_EQ(router.find_leader(kShard), NodeId(1));
  EXPECT_THAT(router.get_serving_nodes(kShard), ElementsAre(NodeId(1)));
}

TEST_F(PeerRouterTest, LagReachesPeersAndOutlastsARoleChange) {
  start_cluster(2, 0);
  for (const bool is_lagging : {true, false}) {
    get_node(1).router.announce_lag(kShard, is_lagging);
    get_node(1).router.announce_replica(kShard, Term(1), !is_lagging, true);
    simulation_.run_for(10ms);
    EXPECT_EQ(get_node(2).router.is_lagging(kShard, NodeId(1)), is_lagging);
  }
}

TEST_F(PeerRouterTest, ListenersRunLaterAndOnlyOnChange) {
  Router& router = start_node(1).router;
  std::vector<ShardId> changes;
  router.add_listener([&](ShardId shard) { changes.push_back(shard); });
  router.announce_replica(kShard, Term(1), true, true);
  EXPECT_EQ(router.find_leader(kShard), NodeId(1));
  EXPECT_THAT(changes, IsEmpty());
  simulation_.run_for(10ms);
  router.announce_replica(kShard, Term(1), true, true);
  simulation_.run_for(10ms);
  EXPECT_THAT(changes, ElementsAre(kShard));
}

TEST_F(PeerRouterTest, DrainingNodeHasNoClientAddress) {
  const Router& router = start_node(1).router;
  internal::Topology topology = make_topology(1, 1);
  topology.mutable_nodes(0)->set_is_draining(true);
  offer_topology(1, topology);
  EXPECT_EQ(router.get_client_address(NodeId(1)), "");
  EXPECT_EQ(router.get_client_address(NodeId(2)), "node2:8000");
}

}  // namespace
}  // namespace subspace
