#include "model/version.h"
#include "requests/search_universe.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SearchTest : public SimulatedClusterTest {
 protected:
  static v1::NewVessel make_vessel(const Motion& motion, const std::string& fields = "") {
    auto vessel = parse_message<v1::NewVessel>(fields);
    *vessel.mutable_state() = make_vessel_state(motion);
    return vessel;
  }

  static Motion make_orbit(UniverseTime time, double radius_m, double direction = 1) {
    const double speed = std::sqrt(SolarSystem::get_built_in().get_body(kEarth).mu / radius_m);
    return make_motion(kEarth, time, {{radius_m * direction, 0, 0}, {0, speed, 0}});
  }

  static v1::FindApproaches make_search(VesselId vessel) {
    return format_message<v1::FindApproaches>(
        "vessel_id: {} duration_ms: 10800000 max_distance_m: 100000 limit: 20", vessel);
  }

  static std::vector<VesselId> find_vessels(BlockingClient& player, VesselId vessel) {
    std::vector<VesselId> vessels;
    const v1::ApproachList list = player.find_approaches(make_search(vessel)).value();
    for (const v1::Approach& approach : list.approaches())
      vessels.emplace_back(approach.vessel().version().vessel_id());
    return vessels;
  }

  void restart_cluster() {
    for (const uint32_t node : {1, 2, 3}) get_cluster().kill_node(NodeId(node));
    for (const uint32_t node : {1, 2, 3})
      SUBSPACE_EXPECT_OK(get_cluster().restart_node(NodeId(node)));
    SUBSPACE_EXPECT_OK(get_cluster().wait_until_ready());
  }
};

TEST_F(SearchTest, AnswersEqualBruteForceBeforeAndAfterARestart) {
  EXPECT_GRANTED(call_operator("change_settings <settings <max_cpu_us_per_second: 1000000>>"));
  BlockingClient& player = create_player(1, 400);
  std::mt19937_64 random(1);
  std::vector<SearchedVessel> vessels;
  std::vector<v1::NewVessel> imports;
  for (int count = 0; count < 4000; ++count) {
    const SearchedVessel& vessel =
        vessels.emplace_back(draw_searched_vessel(random, UniverseTime(), 300e3));
    imports.emplace_back(make_vessel(vessel.motion)).set_kind(vessel.kind);
  }
  for (size_t index = 0; const VesselId id : import_vessels(imports)) vessels[index++].id = id;

  for (const bool is_restarted : {false, true}) {
    if (is_restarted) {
      run_for(30s);
      restart_cluster();
    }
    for (const std::string filter :
         {"kinds: VESSEL_KIND_STATION", "kinds: [VESSEL_KIND_SHIP, VESSEL_KIND_STATION] limit: 100",
          "periapsis_altitude_m <min: 250e3> apoapsis_altitude_m <max: 320e3> limit: 30",
          "apoapsis_altitude_m <min: 5e6> kinds: VESSEL_KIND_DEBRIS",
          "inclination_deg <min: 97 max: 99>", "periapsis_altitude_m <max: 201e3>"}) {
      const auto expected = list_by_brute_force(vessels, parse_message<v1::ListVessels>(filter));
      EXPECT_FALSE(expected.empty()) << filter;
      EXPECT_EQ(list_vessel_ids(player, "body_id: 4 " + filter), expected) << filter;
    }
    int approach_count = 0;
    for (int index = 0; index < 10; ++index) {
      v1::FindApproaches search = make_search(vessels[index].id);
      // With a low limit, the scan shrinks its radius.
      if (index >= 6) search.set_limit(2);
      if (index % 2 == 1) search.add_kinds(v1::VESSEL_KIND_SHIP);
      const v1::ApproachList list = player.find_approaches(search).value();
      const UniverseTime time = list.approaches().empty()
                                    ? player.get_time()
                                    : UniverseTime(list.approaches(0).vessel().time());
      EXPECT_EQ(compare_with_brute_force(vessels, search, time, list), "");
      if (index < 6) approach_count += list.approaches_size();
    }
    EXPECT_GT(approach_count, 40);
  }
}

TEST_F(SearchTest, WritesInThePlayersFutureChangeNoAnswer) {
  BlockingClient& player = create_player(1);
  BlockingClient& pilot = create_player(2);
  const UniverseTime time = pilot.get_stamp();
  const auto launch = [&](const Motion& motion) {
    return pilot.launch(make_vessel(motion), time).value();
  };
  const VesselId ship = launch(make_orbit(time, 7e6));
  // Both retrograde vessels are on the far side of the Earth.
  const VesselId leaving = launch(make_orbit(time, 7e6 + 10, -1));
  const VesselId removed = launch(make_orbit(time, 7e6 + 20, -1));
  const VesselId arriving = launch(make_orbit(time, 9e6));

  EXPECT_GRANTED(pilot.warp_to(time + 10min, 1000));
  const UniverseTime later = pilot.get_stamp();
  const Motion meeting = make_motion(
      kEarth, later, propagate(SolarSystem::get_built_in(), make_orbit(time, 7e6), later));
  EXPECT_GRANTED(pilot.update(arriving, make_vessel_state(meeting), later));
  EXPECT_GRANTED(pilot.update(leaving, make_vessel_state(make_orbit(later, 9e6)), later));
  EXPECT_GRANTED(pilot.remove(removed));
  const VesselId launched = pilot.launch(make_vessel(meeting), later).value();

  for (const Duration delay : {0s, 30s}) {
    run_for(delay);
    const std::string low_orbits = "body_id: 4 apoapsis_altitude_m <max: 1e6>";
    EXPECT_THAT(find_vessels(player, ship), ElementsAre(leaving, removed));
    EXPECT_THAT(list_vessel_ids(player, low_orbits), ElementsAre(ship, leaving, removed));
    EXPECT_THAT(find_vessels(pilot, ship), ElementsAre(arriving, launched));
    EXPECT_THAT(list_vessel_ids(pilot, low_orbits), ElementsAre(ship, arriving, launched));
    EXPECT_REFUSED(player.find_approaches(make_search(launched)), NOT_FOUND);
  }
}

TEST_F(SearchTest, SearchingVesselFollowsItsPlanAndOthersCountUntilTheirNextLeg) {
  BlockingClient& player = create_player(1);
  const UniverseTime time = player.get_stamp();
  const VesselId target = player.launch(make_vessel(make_orbit(time, 9e6)), time).value();
  v1::NewVessel planned = make_vessel(make_orbit(time, 7e6));
  *planned.mutable_flight_plan() = encode_legs(std::vector{make_orbit(time + 1h, 9e6, -1)});
  const VesselId ship = player.launch(planned, time).value();
  EXPECT_THAT(find_vessels(player, ship), ElementsAre(target));
  EXPECT_THAT(find_vessels(player, target), IsEmpty());
}

TEST_F(SearchTest, ManyCloserUnlistedVesselsHideNoListedOne) {
  BlockingClient& player = create_player(1);
  const VesselId ship = player.launch(make_landed_vessel()).value();
  BlockingClient& stranger = create_player(2);
  for (int index = 1; index <= 60; ++index)
    EXPECT_GRANTED(stranger.launch(make_landed_vessel(200 + index, "access <is_unlisted: true>")));
  std::vector<VesselId> expected;
  for (const int offset_m : {150, 5000, 9000})
    expected.push_back(stranger.launch(make_landed_vessel(offset_m)).value());
  run_for(1s);
  EXPECT_EQ(find_vessels(player, ship), expected);
}

TEST_F(SearchTest, BadInputIsRefused) {
  BlockingClient& player = create_player(1);
  const VesselId station = player.launch(make_station()).value();
  const VesselId ship = player.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(player.dock(ship, station));
  EXPECT_REFUSED(player.find_approaches(make_search(ship)), DOCKED);
  for (const char* fields :
       {"duration_ms: 0 max_distance_m: 1", "duration_ms: 43200001 max_distance_m: 1",
        "duration_ms: 1 max_distance_m: 100001", "duration_ms: 1 max_distance_m: 1 kinds: 9"}) {
    EXPECT_REFUSED(
        player.call(format_message("find_approaches <vessel_id: {} {}>", station, fields)),
        INVALID_ARGUMENT);
  }
  for (const char* fields :
       {"kinds: 8", "kinds: [1, 1]", "inclination_deg <max: 181>", "apoapsis_altitude_m <min: nan>",
        "periapsis_altitude_m <min: 2 max: 1>"}) {
    EXPECT_REFUSED(player.call(format_message("list_vessels <body_id: 4 {}>", fields)),
                   INVALID_ARGUMENT);
  }
}

TEST_F(SearchTest, ListingSkipsTheVisitorsAtOtherBodiesInOnePage) {
  BlockingClient& player = create_player(1);
  v1::NewVessel lunar = make_landed_vessel(0, "port_count: 12");
  lunar.mutable_state()->mutable_motion()->set_body_id(kMoon.value);
  lunar.mutable_state()->mutable_motion()->set_x_mm(1'737'400'000);
  const VesselId host = player.launch(lunar).value();
  for (int count = 0; count < 12; ++count)
    EXPECT_GRANTED(player.dock(player.launch(lunar).value(), host));
  const VesselId station = player.launch(make_station()).value();
  const VesselId visitor = player.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(player.dock(visitor, station));

  for (const bool is_restarted : {false, true}) {
    run_for(is_restarted ? 30s : 1s);
    if (is_restarted) restart_cluster();
    const auto page =
        call_operator("list_vessels <listing <body_id: 4 limit: 3> time: {}>", get_day_start(1))
            ->vessels();
    EXPECT_EQ(page.vessels_size(), 2);
    EXPECT_EQ(page.next_after_vessel_id(), 0);
  }
  EXPECT_GRANTED(player.take_control(host));
  EXPECT_GRANTED(player.update(host, make_landed_state()));
  EXPECT_EQ(list_vessel_ids(player, "body_id: 4 limit: 3").size(), 15);
  EXPECT_THAT(list_vessel_ids(player, "body_id: 5 limit: 3"), IsEmpty());
}

}  // namespace
}  // namespace subspace
