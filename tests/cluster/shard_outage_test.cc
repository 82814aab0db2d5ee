#include <algorithm>

#include "common/slot.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::UnorderedElementsAre;

// Two cells of three nodes. Shard 0 and the rest of its cell can lose their quorum.
class ShardOutageTest : public SimulatedClusterTest, public testing::WithParamInterface<size_t> {
 protected:
  ShardOutageTest() {
    options_.data_node_count = 6;
    options_.scene_loop_count = options_.gateway_loop_count = GetParam();
    topology_ = get_cluster().make_topology().value();
    stopped_owner_ = &create_player(choose_player_id(/*is_stopped=*/true));
    stopped_station_ = stopped_owner_->launch(make_station()).value();
    stopped_ship_ = stopped_owner_->launch(make_landed_vessel()).value();
    host_ = &create_player(choose_player_id(/*is_stopped=*/false), 0, make_surface_focus());
    station_ = host_->launch(make_station()).value();
    pilot_ = &create_player(choose_player_id(/*is_stopped=*/false), 0, make_surface_focus());
    ship_ = pilot_->launch(make_landed_vessel()).value();
    viewer_ = &create_player(choose_player_id(/*is_stopped=*/false), 0, make_surface_focus());
    run_for(2s);
  }

  // Successive players are on different shards where possible.
  uint64_t choose_player_id(bool is_stopped) {
    while (true) {
      const ShardId shard =
          get_shard(get_slot(PlayerId(++last_player_id_)), options_.settings.shard_count());
      if (shard != last_shard_ &&
          std::ranges::is_permutation(topology_.placements(shard.value).nodes(),
                                      topology_.placements(0).nodes()) == is_stopped) {
        last_shard_ = shard;
        return last_player_id_;
      }
    }
  }

  void start_outage() {
    for (const int index : {0, 1}) get_cluster().kill_node(get_stopped_node(index));
    run_for(6s);
  }

  void end_outage() {
    for (const int index : {0, 1})
      SUBSPACE_ASSERT_OK(get_cluster().restart_node(get_stopped_node(index)));
  }

  NodeId get_stopped_node(int index) const { return NodeId(topology_.placements(0).nodes(index)); }

  // As the viewer sees it; zero if the vessel is not docked or not in view.
  uint64_t get_host_id(VesselId vessel) const {
    const v1::VesselVersion* version = viewer_->get_view().find_vessel(vessel);
    return version != nullptr ? version->attributes().host_id() : 0;
  }

  internal::Topology topology_;
  uint64_t last_player_id_ = 0;
  std::optional<ShardId> last_shard_;
  BlockingClient* stopped_owner_;
  BlockingClient* host_;
  BlockingClient* pilot_;
  BlockingClient* viewer_;
  VesselId stopped_station_;
  VesselId stopped_ship_;
  VesselId station_;
  VesselId ship_;
};

TEST_P(ShardOutageTest, StoppedPlayersGetRetryTimesFromTheStart) {
  std::vector<Client*> clients;
  for (int count = 0; count < 600; ++count) {
    ClientOptions options = make_client_options({PlayerId(choose_player_id(/*is_stopped=*/true))});
    options.addresses = {get_cluster().get_record(get_stopped_node(2)).client_address()};
    options.follows_redirects = options.uses_advertised_addresses = false;
    clients.push_back(&create_client(std::move(options)).get_client());
  }
  run_for(5s);
  ASSERT_TRUE(std::ranges::all_of(clients, &Client::is_connected));
  for (const int index : {0, 1}) get_cluster().kill_node(get_stopped_node(index));
  run_for(2s);
  const auto has_retry_time = [](const Client* client) {
    return client->get_last_error().retry_after_ms() != 0;
  };
  EXPECT_GT(std::ranges::count_if(clients, has_retry_time), 400);
  end_outage();
  run_for(10s);
  EXPECT_TRUE(std::ranges::all_of(clients, &Client::is_connected));
}

TEST_P(ShardOutageTest, DockBetweenHealthyShardsIsShownDespiteAStalledIntent) {
  const VesselId stalled_ship = pilot_->launch(make_landed_vessel()).value();
  BlockingClient& other_pilot = create_player(choose_player_id(/*is_stopped=*/false));
  const VesselId other_ship = other_pilot.launch(make_landed_vessel()).value();
  start_outage();
  pilot_->get_client().send(
      format_message("dock <visitor_id: {} host_id: {}>", stalled_ship, stopped_station_));
  run_for(1s);

  EXPECT_GRANTED(other_pilot.dock(other_ship, station_));
  run_for(100ms);
  EXPECT_EQ(get_host_id(other_ship), station_.value);
  EXPECT_THAT(list_visible_vessels(*viewer_), UnorderedElementsAre(station_, ship_, other_ship));
  EXPECT_EQ(viewer_->get_view().get_status(), v1::VIEW_STATUS_INCOMPLETE);

  end_outage();
  ASSERT_TRUE(wait_until([&] { return viewer_->get_view().is_complete(); }));
  EXPECT_THAT(list_visible_vessels(*viewer_),
              UnorderedElementsAre(station_, ship_, other_ship, stalled_ship, stopped_station_,
                                   stopped_ship_));
  EXPECT_TRUE(wait_until([&] { return get_host_id(stalled_ship) == stopped_station_.value; }));
}

TEST_P(ShardOutageTest, LoginAndWarpLandInAnIncompleteViewOfTheReachableVessels) {
  const PlayerId player = viewer_->get_player_id();
  EXPECT_GRANTED(viewer_->log_out());
  start_outage();
  ClientOptions options = make_client_options({player});
  options.focus = make_surface_focus();
  viewer_ = &create_client(std::move(options));
  EXPECT_GRANTED(viewer_->log_in());
  const ViewMirror& view = viewer_->get_view();
  ASSERT_TRUE(wait_until([&] { return view.get_landing_count() == 1; }, 250ms));
  EXPECT_THAT(list_visible_vessels(*viewer_), UnorderedElementsAre(station_, ship_));
  EXPECT_EQ(view.get_status(), v1::VIEW_STATUS_INCOMPLETE);

  EXPECT_GRANTED(viewer_->warp(100'000, viewer_->get_time() + 1h));
  ASSERT_TRUE(wait_until([&] { return view.get_landing_count() == 2; }, 250ms));
  EXPECT_THAT(list_visible_vessels(*viewer_), UnorderedElementsAre(station_, ship_));
  EXPECT_EQ(view.get_status(), v1::VIEW_STATUS_INCOMPLETE);

  end_outage();
  ASSERT_TRUE(wait_until([&] { return view.is_complete(); }));
  EXPECT_THAT(list_visible_vessels(*viewer_),
              UnorderedElementsAre(station_, ship_, stopped_station_, stopped_ship_));
}

TEST_P(ShardOutageTest, UnreachableVesselIsNotReportedAsAbsent) {
  EXPECT_GRANTED(viewer_->set_focus(stopped_station_));
  EXPECT_GRANTED(host_->track({stopped_ship_}));
  ASSERT_TRUE(
      wait_until([&] { return host_->get_view().find_tracked_vessel(stopped_ship_) != nullptr; }));
  start_outage();
  EXPECT_EQ(viewer_->get_view().get_status(), v1::VIEW_STATUS_INCOMPLETE);
  const v1::VesselVersion* tracked = host_->get_view().find_tracked_vessel(stopped_ship_);
  ASSERT_NE(tracked, nullptr);
  EXPECT_EQ(tracked->sequence(), 1U);

  end_outage();
  ASSERT_TRUE(wait_until([&] { return viewer_->get_view().is_complete(); }));
  EXPECT_EQ(list_visible_vessels(*viewer_).size(), 4U);
  ASSERT_TRUE(wait_until([&] { return host_->get_view().is_complete(); }));
  tracked = host_->get_view().find_tracked_vessel(stopped_ship_);
  ASSERT_NE(tracked, nullptr);
  EXPECT_EQ(tracked->sequence(), 1U);
}

INSTANTIATE_TEST_SUITE_P(LoopCounts, ShardOutageTest, testing::Values(0, 1));

}  // namespace
}  // namespace subspace
