#include "simulated_fixture.h"

namespace subspace {
namespace {

// One cell with two shards, behind three gateway-only nodes.
class LeaderSelectionTest : public SimulatedClusterTest {
 protected:
  LeaderSelectionTest() {
    options_.gateway_node_count = 3;
    options_.settings.set_shard_count(2);
  }

  const PeerRouter& get_router() {
    return get_cluster().find_node(NodeId(4))->get_context().router;
  }

  // Empty if the shards have different leaders.
  std::optional<NodeId> find_common_leader() {
    const std::optional<NodeId> leader = get_router().find_leader(ShardId(0));
    return leader == get_router().find_leader(ShardId(1)) ? leader : std::nullopt;
  }
};

TEST_F(LeaderSelectionTest, LeadershipsLeaveANodeThatIsTooQuickForAVerdict) {
  ClientOptions options = make_client_options({PlayerId(1)});
  options.focus = make_surface_focus();
  BlockingClient& client = create_client(std::move(options));
  run_for(30s);
  const std::optional<NodeId> first_leader = find_common_leader();
  ASSERT_TRUE(first_leader);

  simulation_.get_network().set_frame_faults(
      get_cluster().get_machine(*first_leader).get_host_name(), {.extra_latency = {4ms, 4ms}});
  for (int second = 0; second < 18; ++second) {
    EXPECT_GRANTED(client.launch(make_landed_vessel()));
    run_for(1s);
    ASSERT_EQ(get_router().get_slow_resource(*first_leader), SlowResource::kNone);
  }
  EXPECT_THAT(find_common_leader(), testing::Optional(testing::Ne(*first_leader)));
}

}  // namespace
}  // namespace subspace
