#include "unit/node/cluster_fixture.h"

#include "common/log.h"

namespace subspace {
namespace {

constexpr size_t kPlayerCount = 12;
constexpr Duration kLaunchInterval = 300ms;
constexpr Duration kTimeout = 120s;

}  // namespace

void LoadedCluster::start_cluster(SimulatedClusterOptions options) {
  set_log_level(LogLevel::kOff);
  options.node.control.rebuild_delay = 15s;
  cluster_ = std::make_unique<SimulatedCluster>(simulation_, std::move(options));
  SUBSPACE_CHECK(cluster_->initialize().ok());
  SUBSPACE_EXPECT_OK(cluster_->wait_until_ready());
  for (uint64_t id = 1; id <= kPlayerCount; ++id) {
    ClientOptions client_options = cluster_->make_client_options({PlayerId(id)});
    client_options.request_timeout = kTimeout;
    players_.push_back(
        {std::make_unique<BlockingClient>(cluster_->make_client_runtime(), client_options)});
    players_.back().client->log_in().value();
  }
  for (Player& player : players_) launch_vessel(player);
  simulation_.run_for(2s);
}

void LoadedCluster::launch_vessel(Player& player) {
  if (!is_load_running_) return;
  EventLoop& loop = cluster_->make_client_runtime().loop;
  v1::Launch launch;
  launch.set_stamp(player.client->get_client().get_stamp().value);
  *launch.mutable_vessel() = make_landed_vessel();
  ++pending_count_;
  const auto on_reply = [this, &player, &loop, start = loop.get_time()](const v1::Reply& reply) {
    --pending_count_;
    max_write_latency_ = std::max(max_write_latency_, loop.get_time() - start);
    // A stamp expires during a long outage.
    EXPECT_THAT(reply.error().code(), testing::AnyOf(v1::ERROR_CODE_UNSPECIFIED, v1::INVALID_STAMP))
        << reply.error().message();
    if (!reply.has_error()) player.vessel_ids.push_back(reply.write().vessel_id());
    simulation_.schedule(kLaunchInterval, [this, &player] { launch_vessel(player); });
  };
  player.client->get_client().send(launch, on_reply);
}

bool LoadedCluster::wait_for_status(bool (*predicate)(const internal::ClusterStatus&)) {
  constexpr Duration kPollInterval = 250ms;
  for (Duration waited{}; waited < kTimeout; waited += kPollInterval) {
    simulation_.run_for(kPollInterval);
    const StatusOr<internal::ClusterStatus> status = cluster_->get_status();
    if (status.ok() && predicate(*status)) return true;
  }
  ADD_FAILURE() << get_status().ShortDebugString();
  return false;
}

bool LoadedCluster::wait_until_healthy() {
  return wait_for_status([](const internal::ClusterStatus& status) {
    return status.is_balanced() && status.under_replicated_group_count() == 0 &&
           status.leaderless_group_count() == 0;
  });
}

void LoadedCluster::sample_view_gap(NodeId node, Duration gap) {
  constexpr Duration kSampleInterval = 10ms;
  const bool is_complete = cluster_->find_node(node)->find_gateway_services()->views.is_complete();
  gap = is_complete ? 0s : gap + kSampleInterval;
  max_view_gap_ = std::max(max_view_gap_, gap);
  simulation_.schedule(kSampleInterval, [this, node, gap] { sample_view_gap(node, gap); });
}

void LoadedCluster::verify_launches() {
  is_load_running_ = false;
  ASSERT_TRUE(simulation_.run_until([this] { return pending_count_ == 0; }, kTimeout));
  for (const Player& player : players_) {
    v1::ListVessels request;
    request.set_owner_id(player.client->get_player_id().value);
    std::vector<uint64_t> listed_ids;
    do {
      const v1::VesselPage page = player.client->list_vessels(request).value();
      for (const auto& record : page.vessels()) listed_ids.push_back(record.version().vessel_id());
      request.set_after_vessel_id(page.next_after_vessel_id());
    } while (request.after_vessel_id() != 0);
    EXPECT_FALSE(listed_ids.empty());
    EXPECT_EQ(listed_ids, player.vessel_ids);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoadedCluster, testing::Range<uint64_t>(1, 5));

}  // namespace subspace
