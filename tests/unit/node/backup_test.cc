#include <numeric>

#include "backup/backup_plan.h"
#include "common/log.h"
#include "harness/simulated_backup.h"
#include "support/sample_vessel.h"
#include "support/status_matchers.h"

namespace subspace {
namespace {

constexpr uint64_t kTraderCount = 8;
constexpr uint64_t kCargoQuantity = 50'000;

BackupBlocks create_backup(Simulation& simulation, SimulatedCluster& cluster) {
  const auto get_source = [&](NodeId node) -> BackupSource& {
    return *cluster.find_node(node)->find_data_services()->backup_source;
  };
  const auto requests = plan_backup(cluster.get_status().value(), 500ms).value();
  for (const auto& [node, request] : requests) {
    SUBSPACE_EXPECT_OK(get_source(node).start_backup(request));
    simulation.run_for(100ms);
  }
  simulation.run_for(1s);
  for (const auto& [node, request] : requests) {
    EXPECT_THAT(get_source(node).start_backup(request), FailsWith("is outside"));
  }
  return download_backup(simulation, cluster, requests).value();
}

v1::NewVessel make_station() {
  v1::NewVessel station = make_landed_vessel();
  station.set_kind(v1::VESSEL_KIND_STATION);
  station.mutable_access()->mutable_trading()->set_everyone(true);
  *station.add_cargo() = make_goods(1, kCargoQuantity);
  *station.add_cargo() = make_goods(2, kCargoQuantity);
  v1::Offer& offer = *station.add_offers();
  offer.set_offer_id(1);
  offer.set_is_standing(true);
  *offer.add_gives() = make_goods(1, 1);
  *offer.add_takes() = make_goods(2, 3);
  return station;
}

void trade_repeatedly(Client& client, const v1::Trade& trade, uint64_t& trade_count) {
  client.send(trade, [&client, trade, &trade_count](const v1::Reply& reply) {
    if (reply.has_error()) return;
    ++trade_count;
    trade_repeatedly(client, trade, trade_count);
  });
}

struct TradingBackup {
  BackupBlocks backup;
  // The first is the host of every trade.
  std::vector<VesselId> vessels;
  uint64_t earlier_trade_count = 0;
};

TradingBackup back_up_while_trading(uint64_t seed) {
  Simulation simulation(seed);
  SimulatedCluster cluster(simulation);
  SUBSPACE_EXPECT_OK(cluster.initialize());
  SUBSPACE_EXPECT_OK(cluster.wait_until_ready());
  TradingBackup result;
  uint64_t trade_count = 0;
  std::vector<std::unique_ptr<BlockingClient>> traders;
  for (uint64_t id = 1; id <= kTraderCount; ++id) {
    BlockingClient& trader = *traders.emplace_back(cluster.connect_player(PlayerId(id)));
    result.vessels.push_back(trader.launch(make_station()).value());
    v1::Trade trade;
    trade.set_visitor_id(result.vessels.back().value);
    trade.set_host_id(result.vessels.front().value);
    trade.set_lot_count(1);
    *trade.mutable_offer() = make_station().offers(0);
    if (id > 1) trade_repeatedly(trader.get_client(), trade, trade_count);
  }
  simulation.run_for(1s);
  result.earlier_trade_count = trade_count;
  result.backup = create_backup(simulation, cluster);
  EXPECT_THAT(restore_backup(simulation, cluster, result.backup), FailsWith("in no cluster"));
  return result;
}

class BackupUnderLoad : public testing::TestWithParam<uint64_t> {};

TEST_P(BackupUnderLoad, RestoresWholeTradesOnAnotherNodeCount) {
  set_log_level(LogLevel::kOff);
  const auto [backup, vessels, earlier_trade_count] = back_up_while_trading(GetParam());
  Simulation simulation(GetParam());
  SimulatedCluster cluster(simulation, {.data_node_count = 4});
  SUBSPACE_ASSERT_OK(restore_backup(simulation, cluster, backup));
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  const auto reader = cluster.connect_player(PlayerId(1));
  EXPECT_EQ(reader->log_in()->epoch(), 2);
  EXPECT_GE(reader->get_time().value, backup.time.value);
  simulation.run_for(2s);

  std::map<uint32_t, uint64_t> totals;
  std::vector<uint64_t> trade_counts;
  for (const VesselId vessel : vessels) {
    const v1::VesselVersion version = reader->get_vessel(vessel)->version();
    for (const auto& goods : version.attributes().cargo())
      totals[goods.good_id()] += goods.quantity();
    trade_counts.push_back(version.sequence() - 1);
  }
  EXPECT_EQ(totals[1], kTraderCount * kCargoQuantity);
  EXPECT_EQ(totals[2], kTraderCount * kCargoQuantity);
  EXPECT_EQ(trade_counts.front(), std::reduce(trade_counts.begin() + 1, trade_counts.end()));
  EXPECT_GT(earlier_trade_count, 50);
  EXPECT_GT(trade_counts.front(), earlier_trade_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupUnderLoad, testing::Range<uint64_t>(1, 9));

// An earlier release's restore leaves separates_login_ids unset, and issues ids like the backup's.
TEST(RestoredUniverseTest, KeepsTheLoginIdsOfAnEpochThatAnEarlierReleaseBegan) {
  set_log_level(LogLevel::kOff);
  const BackupBlocks backup = back_up_while_trading(1).backup;
  for (const bool separates_login_ids : {false, true}) {
    Simulation simulation(1);
    SimulatedCluster cluster(simulation, {.data_node_count = 3});
    SUBSPACE_ASSERT_OK(restore_backup(simulation, cluster, backup, separates_login_ids));
    SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
    const uint64_t login_id = cluster.connect_player(PlayerId(1))->log_in()->login_id();
    EXPECT_EQ(login_id > uint64_t{2} << 20, separates_login_ids) << login_id;
  }
}

TEST(BackupPlanTest, AvoidsReplicasThatALaterMoveRemoves) {
  internal::ClusterStatus status;
  internal::GroupHealth& group = *status.add_groups();
  status.add_groups();
  group.set_leader(3);
  for (const uint32_t node : {1, 2, 3}) {
    group.add_serving_nodes(node);
    group.mutable_placement()->add_nodes(node);
    group.mutable_placement()->add_target_nodes(node + 2);
  }
  EXPECT_TRUE(plan_backup(status, 500ms).value().contains(NodeId(3)));
}

TEST(BackupSourceTest, ReportsTheRemovalOfAReplicaBeforeItsCapture) {
  set_log_level(LogLevel::kOff);
  Simulation simulation(1);
  SimulatedCluster cluster(simulation, {.data_node_count = 4});
  SUBSPACE_ASSERT_OK(cluster.initialize());
  SUBSPACE_ASSERT_OK(cluster.wait_until_ready());
  const auto requests = plan_backup(cluster.get_status().value(), 55s).value();
  const auto& [node, request] = *requests.begin();
  BackupSource& source = *cluster.find_node(node)->find_data_services()->backup_source;
  SUBSPACE_ASSERT_OK(source.start_backup(request));
  SUBSPACE_ASSERT_OK(cluster.drain_nodes({node}));
  simulation.run_for(60s);
  internal::ReadBackupBlock read;
  read.set_cluster_time(request.cluster_time());
  read.set_shard(request.shards(0));
  Status status;
  source.read_block(read, [&](const StatusOr<std::string>& block) { status = block.status(); });
  EXPECT_THAT(status, FailsWith("has moved"));
}

}  // namespace
}  // namespace subspace
