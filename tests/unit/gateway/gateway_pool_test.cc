#include "gateway/routing/gateway_pool.h"

#include <map>
#include <set>

#include <gtest/gtest.h>

namespace subspace {
namespace {

constexpr uint32_t kFirstGateway = 101;

Affinity make_site(uint64_t index) { return compute_affinity(PlayerId(index)); }

class Pool : public testing::Test {
 protected:
  void create_pool(uint32_t data_node_count, uint32_t gateway_count, uint32_t players_per_gateway,
                   uint32_t machine_count = 4) {
    internal::Topology topology;
    for (uint32_t id = 1; id <= data_node_count; ++id) topology.add_nodes()->set_id(id);
    loads_.Clear();
    for (uint32_t index = 0; index < gateway_count; ++index) {
      internal::NodeRecord& record = *topology.add_nodes();
      record.set_id(kFirstGateway + index);
      record.set_is_gateway_only(true);
      record.set_machine(std::to_string(index % machine_count));
      internal::GatewayLoad& load = *loads_.add_gateways();
      load.set_node_id(record.id());
      load.set_player_count(players_per_gateway);
    }
    pool_.set_topology(topology);
    pool_.set_loads(loads_);
  }

  void set_load(NodeId node, uint32_t player_count, float pressure) {
    internal::GatewayLoad& load =
        *loads_.mutable_gateways(static_cast<int>(node.value - kFirstGateway));
    load.set_player_count(player_count);
    load.set_pressure(pressure);
    pool_.set_loads(loads_);
  }

  GatewayPool pool_;
  internal::GatewayLoads loads_;
};

TEST_F(Pool, KeepsMostCrewsTogetherAndLoadsEven) {
  create_pool(4, 12, 1000);
  std::map<uint64_t, std::set<NodeId>> nodes_by_site;
  std::map<NodeId, int> player_counts;
  for (uint64_t player = 0; player < 48'000; ++player) {
    const NodeId node = pool_.assign_node(make_site(player % 6000)).value();
    nodes_by_site[player % 6000].insert(node);
    ++player_counts[node];
  }
  for (const auto& [node, count] : player_counts) EXPECT_LE(1000 + count, 5000 * 1.05);
  size_t pair_count = 0;
  for (const auto& [site, nodes] : nodes_by_site) pair_count += nodes.size();
  EXPECT_LT(pair_count, 6000 * 1.2);
}

TEST_F(Pool, SpreadsOneLargeSite) {
  create_pool(4, 12, 1000);
  std::map<NodeId, int> player_counts;
  for (int player = 0; player < 12'000; ++player)
    ++player_counts[pool_.assign_node(make_site(1)).value()];
  for (const auto& [node, count] : player_counts) EXPECT_LE(count, 1110);
}

TEST_F(Pool, UsesFewMembersForFewPlayers) {
  create_pool(4, 12, 0);
  std::set<NodeId> nodes;
  for (uint64_t site = 0; site < 1200; ++site)
    nodes.insert(pool_.assign_node(make_site(site)).value());
  EXPECT_EQ(nodes.size(), 2);
}

TEST_F(Pool, AvoidsSilentAndOverloadedMembers) {
  create_pool(3, 4, 1000);
  const NodeId preferred_gateway = pool_.assign_node(make_site(1)).value();
  set_load(preferred_gateway, 1000, 1);
  const NodeId substitute = pool_.assign_node(make_site(1)).value();
  EXPECT_NE(substitute, preferred_gateway);
  EXPECT_EQ(pool_.find_better_node(make_site(1), substitute), std::nullopt);
  set_load(preferred_gateway, 1000, 0);
  EXPECT_EQ(pool_.find_better_node(make_site(1), substitute), preferred_gateway);
  EXPECT_EQ(pool_.find_better_node(make_site(1), preferred_gateway), std::nullopt);
  pool_.set_loads({});
  EXPECT_EQ(pool_.assign_node(make_site(1)), std::nullopt);
  EXPECT_EQ(pool_.find_better_node(make_site(1), substitute), std::nullopt);
}

TEST_F(Pool, SpreadsStandbysOverTheOtherMachines) {
  create_pool(4, 12, 1000);
  std::set<NodeId> nodes;
  for (uint64_t key = 0; key < 200; ++key)
    nodes.insert(pool_.find_standby(key, NodeId(kFirstGateway)).value());
  EXPECT_EQ(nodes.size(), 9);
  for (const NodeId node : nodes) EXPECT_NE((node.value - kFirstGateway) % 4, 0);
}

TEST_F(Pool, PlayersOfALostMachineFillTheEmptierMachineFirst) {
  create_pool(3, 3, 30'000, /*machine_count=*/3);
  const NodeId current(kFirstGateway), emptier(kFirstGateway + 2);
  set_load(emptier, 2'000, 0);
  for (uint64_t key = 0; key < 100; ++key) EXPECT_EQ(pool_.find_standby(key, current), emptier);

  loads_.mutable_gateways()->DeleteSubrange(0, 1);
  pool_.set_loads(loads_);
  int count = 2'000;
  for (uint64_t key = 0; key < 30'000; ++key)
    count += int{pool_.assign_standby(key, current) == emptier};
  EXPECT_NEAR(count, 31'000, 0.15 * 31'000);
}

TEST_F(Pool, EmptyLoopsGetPlayersFaster) {
  create_pool(3, 3, 15'000);
  const NodeId node(kFirstGateway);
  EXPECT_DOUBLE_EQ(pool_.get_arrival_weight(node), 1);
  loads_.mutable_gateways(0)->set_loop_count(5);
  set_load(node, 0, 0);
  EXPECT_DOUBLE_EQ(pool_.get_arrival_weight(node), 15);
  set_load(node, 80'000, 0);
  EXPECT_DOUBLE_EQ(pool_.get_arrival_weight(node), 5);
  set_load(node, 0, 0);
  for (const uint32_t index : {1, 2}) set_load(NodeId(kFirstGateway + index), 1750, 0);
  EXPECT_DOUBLE_EQ(pool_.get_arrival_weight(node), 2);
}

TEST_F(Pool, MovesCrowdsOnlyAwayFromPressure) {
  create_pool(3, 4, 1000);
  Affinity crowd = make_site(1);
  crowd.is_in_crowd = true;
  const NodeId preferred_gateway = pool_.assign_node(crowd).value();
  const NodeId other(preferred_gateway.value == kFirstGateway ? kFirstGateway + 1 : kFirstGateway);
  EXPECT_EQ(pool_.find_better_node(crowd, other), std::nullopt);
  set_load(preferred_gateway, 1000, 1);
  EXPECT_NE(pool_.find_better_node(crowd, preferred_gateway).value(), preferred_gateway);
  EXPECT_EQ(pool_.find_better_node(make_site(1), preferred_gateway), std::nullopt);
}

TEST_F(Pool, ServesItsShareUnlessItIsLargeAndSpread) {
  create_pool(9, 3, 0);
  int served_count = 0;
  for (uint64_t site = 0; site < 4000; ++site) served_count += pool_.serves(make_site(site));
  EXPECT_NEAR(served_count, 1000, 100);
  create_pool(3, 12, 0, /*machine_count=*/2);
  EXPECT_FALSE(pool_.serves_all_players());
  create_pool(3, 3, 0);
  EXPECT_TRUE(pool_.serves_all_players());
}

TEST(Affinity, FollowsTheOrbitAndNotThePositionOnIt) {
  const Motion start{.position_mm = {7'000'000'000, 0, 0}, .velocity_um_s = {0, 7'500'000'000, 0}};
  const Motion later{.position_mm = {0, 7'000'010'000, 0}, .velocity_um_s = {-7'500'000'000, 0, 0}};
  const Motion polar{.position_mm = start.position_mm, .velocity_um_s = {0, 0, 7'500'000'000}};
  const Affinity expected = compute_affinity(start, SubspaceId(1));
  EXPECT_EQ(compute_affinity(later, SubspaceId(1)).crew_key, expected.crew_key);
  EXPECT_EQ(compute_affinity(later, SubspaceId(2)).site_key, expected.site_key);
  EXPECT_NE(compute_affinity(later, SubspaceId(2)).crew_key, expected.crew_key);
  EXPECT_NE(compute_affinity(polar, SubspaceId(1)).site_key, expected.site_key);
  EXPECT_NE(compute_affinity(Motion{}, SubspaceId(1)).site_key, expected.site_key);
}

}  // namespace
}  // namespace subspace
