// Failures that players of other multiplayer time-warp servers have reported.

#include <cstdlib>
#include <fstream>

#include "process_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class RegressionTest : public ProcessClusterTest {
 protected:
  std::filesystem::path get_offset_file(NodeId node) const {
    return directory_.get_path() / fmt::format("wall-clock-offset-{}", node);
  }

  void set_wall_clock_offset(NodeId node, std::string_view offset) {
    const std::filesystem::path new_file = directory_.get_path() / "new-offset";
    std::ofstream(new_file) << offset << '\n';
    std::filesystem::rename(new_file, get_offset_file(node));
  }

  Status restart_with_faketime(NodeId node) {
    const std::pair<const char*, std::string> variables[] = {
        // jemalloc reads the clock and libfaketime then allocates, so the system allocator replaces
        // it.
        {"LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1 libstdc++.so.6 libc.so.6"},
        {"FAKETIME_TIMESTAMP_FILE", get_offset_file(node)},
        {"FAKETIME_NO_CACHE", "1"},
        // Otherwise the sanitizer's allocator reads the clock while libfaketime initializes.
        {"ASAN_OPTIONS", "allocator_release_to_os_interval_ms=-1"},
        {"FAKETIME_DONT_FAKE_MONOTONIC", "1"}};
    for (const auto& [name, value] : variables) ::setenv(name, value.c_str(), 1);
    const Status status = cluster_->restart_node(node);
    for (const auto& [name, value] : variables) ::unsetenv(name);
    return status;
  }
};

v1::Request make_launch_request(const RawClient& client) {
  auto request =
      format_message("request_id: 1 launch <stamp: {}>", client.get_received().universe_time());
  *request.mutable_launch()->mutable_vessel() =
      make_landed_vessel(0, "access <piloting <everyone: true>>");
  return request;
}

TEST_F(RegressionTest, DockFromThePastKeepsALaterModule) {
  BlockingClient& early = create_player(1, 10);
  BlockingClient& late = create_player(2, 10);
  const VesselId ship = early.launch(make_landed_vessel(10)).value();
  const VesselId station = late.launch(make_station()).value();
  EXPECT_GRANTED(call_operator("set_event <name: 'day 20' time: {}>", get_day_start(20)));
  EXPECT_GRANTED(late.call(format_message("sync <subspace_name: 'day 20'>")));
  const int64_t module_stamp = late.change_definition(station, "with module")->stamp();

  const auto dock = early.dock(ship, station);
  EXPECT_REFUSED(dock, PARADOX);
  EXPECT_EQ(dock.error().earliest_time(), module_stamp);
  EXPECT_EQ(late.get_definition(station)->content(), "with module");
  EXPECT_EQ(list_versions(ship).size(), 1);
}

TEST_F(RegressionTest, DockUndockAndReconnectKeepTwoVessels) {
  BlockingClient& visitor = create_player(1, 1);
  BlockingClient& host = create_player(2, 1);
  const VesselId ship = visitor.launch(make_landed_vessel(10)).value();
  const VesselId station = host.launch(make_station()).value();
  run_for(100ms);
  const int64_t dock_stamp = visitor.dock(ship, station)->stamp();
  const int64_t undock_stamp = host.undock(ship, station)->stamp();
  EXPECT_GRANTED(visitor.log_out());
  EXPECT_GRANTED(host.log_out());

  for (const uint64_t player_id : {1, 2}) {
    EXPECT_THAT(list_visible_vessels(connect_player(player_id, make_surface_focus())),
                UnorderedElementsAre(ship, station));
  }
  for (const int64_t time : {dock_stamp - 1, dock_stamp, undock_stamp, get_day_start(9).value}) {
    const auto result = call_operator("list_vessels <listing <body_id: 4> time: {}>", time);
    std::vector<std::pair<VesselId, uint64_t>> owners;
    for (const v1::VesselRecord& record : result->vessels().vessels()) {
      owners.emplace_back(record.version().vessel_id(), record.version().attributes().owner_id());
    }
    EXPECT_THAT(owners, UnorderedElementsAre(testing::Pair(ship, 1), testing::Pair(station, 2)));
  }
}

TEST_F(RegressionTest, LaunchRetriedAfterALostReplyMakesOneVessel) {
  auto client = connect_raw_player(1);
  const v1::Request launch = make_launch_request(*client);
  client->get_connection().set_reading_paused(true);
  client->send_requests({launch});
  const auto count_vessels = [&] {
    return call_operator("get_universe_status <>")->universe_status().vessel_count();
  };
  ASSERT_TRUE(poll_until([&] { return count_vessels() == 1; }));

  client = connect_raw_player(1);
  const v1::Reply reply = client->call(launch);
  EXPECT_GRANTED(reply);
  EXPECT_EQ(list_versions(VesselId(reply.write().vessel_id())).size(), 1);
  EXPECT_EQ(count_vessels(), 1);
}

TEST_F(RegressionTest, RemovedVesselStaysRemoved) {
  auto pilot = connect_raw_player(1);
  const VesselId vessel(pilot->call(make_launch_request(*pilot)).write().vessel_id());
  const auto make_update = [&](uint64_t number) {
    auto request =
        format_message("request_id: {} update <vessel_id: {} update_number: {} stamp: {}>",
                       10 + number, vessel, number, pilot->get_received().universe_time());
    *request.mutable_update()->mutable_state() = make_landed_state(5);
    return request;
  };
  EXPECT_GRANTED(call_operator("set_event <name: 'day 2' time: {}>", get_day_start(2)));
  EXPECT_GRANTED(pilot->call(format_message("request_id: 2 sync <subspace_name: 'day 2'>")));
  const v1::Request applied_update = make_update(1);
  EXPECT_GRANTED(pilot->call(applied_update));
  const v1::Request delayed_update = make_update(2);
  EXPECT_GRANTED(pilot->call(format_message("request_id: 3 remove <vessel_id: {}>", vessel)));

  const auto is_refusal = testing::AnyOf(v1::STALE, v1::NOT_FOUND);
  EXPECT_THAT(pilot->call(delayed_update).error().code(), is_refusal);
  pilot = connect_raw_player(1);
  EXPECT_GRANTED(pilot->call(applied_update));
  EXPECT_THAT(pilot->call(delayed_update).error().code(), is_refusal);
  EXPECT_EQ(list_versions(vessel).size(), 3);
  EXPECT_REFUSED(create_player(2, 3).get_vessel(vessel), NOT_FOUND);
  EXPECT_REFUSED(create_player(4, 1).remove(vessel), PARADOX);
  EXPECT_THAT(list_visible_vessels(create_player(3, 1, make_surface_focus())), ElementsAre(vessel));
}

TEST_F(RegressionTest, PrivateVesselRefusesOtherPlayers) {
  BlockingClient& owner = create_player(1);
  BlockingClient& other = create_player(2);
  const VesselId vessel = owner.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(owner.release_control(vessel));
  ASSERT_TRUE(poll_until([&] { return other.get_vessel(vessel).ok(); }));

  EXPECT_REFUSED(other.remove(vessel), PERMISSION_DENIED);
  EXPECT_REFUSED(other.take_control(vessel), PERMISSION_DENIED);
  EXPECT_REFUSED(other.update(vessel, make_landed_state(5)), NOT_PILOT);
  EXPECT_EQ(list_versions(vessel).size(), 1);
}

TEST_F(RegressionTest, SyncToAnOvertakenPlayerIsRefused) {
  BlockingClient& player = create_player(1);
  create_player(2, 1);
  EXPECT_GRANTED(player.warp_to(get_day_start(2)));
  EXPECT_REFUSED(player.sync_to_player(PlayerId(2)), TARGET_IN_PAST);
  EXPECT_GE(player.get_time(), get_day_start(2));
}

TEST_F(RegressionTest, SilentConnectionEndsWarpAndControl) {
  BlockingClient& other = create_player(2, 5);
  const auto pilot = connect_raw_player(1);
  const VesselId vessel(pilot->call(make_launch_request(*pilot)).write().vessel_id());
  const v1::Clock warp =
      pilot->call(format_message("request_id: 2 warp <rate: 1000>")).clock().clock();
  pilot->get_connection().set_reading_paused(true);
  EXPECT_REFUSED(other.take_control(vessel), PILOTED);

  EXPECT_TRUE(poll_until([&] { return other.take_control(vessel).ok(); }, 2 * kLoginTimeout));
  const v1::ClockResult clock = other.get_player_clock(PlayerId(1)).value();
  EXPECT_FALSE(clock.is_warping());
  EXPECT_FALSE(clock.is_online());
  const Milliseconds warp_duration((clock.time() - warp.start_time()) / warp.rate());
  EXPECT_LE(warp_duration, kLoginTimeout + 3s);
}

TEST_F(RegressionTest, WrongAndSteppingWallClocksHaveNoEffect) {
  for (const NodeId node : cluster_->list_nodes()) {
    set_wall_clock_offset(node, fmt::format("{:+}h", 7 - 5 * int64_t{node.value}));
    SUBSPACE_ASSERT_OK(restart_with_faketime(node));
    SUBSPACE_ASSERT_OK(cluster_->wait_until_ready());
  }
  const auto start_time = std::chrono::steady_clock::now();
  BlockingClient& player = create_player(1, 1, make_surface_focus());
  const VesselId vessel = player.launch(make_landed_vessel()).value();
  const UniverseTime time_before_step = player.get_time();

  // Only the expiry of tokens reads the wall clock, which shows that the offsets are in effect.
  AdminClient admin = cluster_->get_directory().make_admin_client(NodeId(1));
  admin.token = cluster_->get_directory().sign_token(Identity::make_operator(), 1h);
  EXPECT_THAT(admin.send_request("GET", "/metrics").status(), FailsWith("expired"));
  for (const NodeId node : cluster_->list_nodes()) {
    set_wall_clock_offset(node, fmt::format("{:+}h", 6 * int64_t{node.value} - 9));
  }
  SUBSPACE_EXPECT_OK(admin.send_request("GET", "/metrics").status());

  EXPECT_TRUE(wait_until([&] { return player.get_time() > time_before_step + 1s; }));
  EXPECT_GRANTED(player.update(vessel, make_landed_state(5)));
  EXPECT_LE(player.get_time() - time_before_step, std::chrono::steady_clock::now() - start_time);
  EXPECT_EQ(player.get_client().get_subspace().value, kDay.count());
}

TEST_F(RegressionTest, ClocksStandStillWhileTheClusterIsStopped) {
  constexpr Duration kDowntime = 4s;
  BlockingClient& player = create_player(1, 7);
  run_for(2s);
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_GRANTED(player.log_out());
  cluster_->stop();
  run_for(kDowntime);
  SUBSPACE_ASSERT_OK(cluster_->start());

  BlockingClient& returned = connect_player(1);
  EXPECT_GE(returned.get_time(), player.get_time());
  EXPECT_LE(returned.get_time() - player.get_time(),
            std::chrono::steady_clock::now() - start_time - kDowntime + 1s);
  EXPECT_EQ(returned.get_client().get_subspace(), player.get_client().get_subspace());
}

TEST_F(RegressionTest, LargeDefinitionsFollowTheLandingNearestFirst) {
  constexpr size_t kDefinitionBytes = size_t{1} << 20;
  std::vector<VesselId> vessels;
  for (char index = 0; index < 20; ++index) {
    v1::NewVessel vessel = make_landed_vessel(100.0 * index);
    vessel.set_definition(std::string(kDefinitionBytes, index));
    vessels.push_back(import_vessels({vessel}).front());
  }
  v1::Login login = make_login(1);
  *login.mutable_focus() = make_surface_focus();
  const auto client = open_raw_connection();
  client->log_in(login);
  ASSERT_TRUE(wait_until([&] { return client->get_received().view().is_landing(); }));
  EXPECT_EQ(client->get_received().view().versions_size(), vessels.size());
  EXPECT_LT(client->get_received().ByteSizeLong(), kDefinitionBytes / 100);

  BlockingClient& player = connect_player(2, make_surface_focus());
  EXPECT_EQ(player.get_view().list_nearest_first(player.get_time()), vessels);
  for (char index = 0; const VesselId vessel : vessels) {
    EXPECT_TRUE(player.get_definition(vessel)->content() == std::string(kDefinitionBytes, index++));
  }
}

}  // namespace
}  // namespace subspace
