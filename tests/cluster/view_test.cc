#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using ViewTest = SimulatedClusterTest;

constexpr StateVector kLowOrbit = {{7e6, 0, 0}, {0, 7546, 0}};

v1::NewVessel make_flying_vessel(const StateVector& state, BodyId body = kEarth) {
  v1::NewVessel vessel;
  *vessel.mutable_state() = make_vessel_state(body, state);
  return vessel;
}

// Zero if the vessel is not in view.
uint64_t get_visible_sequence(const BlockingClient& player, VesselId vessel) {
  const v1::VesselVersion* version = player.get_view().find_vessel(vessel);
  return version == nullptr ? 0 : version->sequence();
}

TEST_F(ViewTest, LandingHoldsTheRadiusAndWritesFollowLive) {
  const auto vessels = import_vessels({make_landed_vessel(24'700), make_landed_vessel(25'300)});
  BlockingClient& viewer = create_player(1, 0, make_surface_focus());
  EXPECT_THAT(list_visible_vessels(viewer), ElementsAre(vessels[0]));

  BlockingClient& pilot = create_player(2);
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  EXPECT_TRUE(wait_until([&] { return get_visible_sequence(viewer, ship) == 1; }, 250ms));
  for (const double offset_m : {100, 90'000, 200}) {
    const uint64_t sequence = pilot.update(ship, make_landed_state(offset_m))->sequence();
    const uint64_t expected = offset_m < 25'000 ? sequence : 0;
    EXPECT_TRUE(wait_until([&] { return get_visible_sequence(viewer, ship) == expected; }, 250ms));
  }
  EXPECT_GRANTED(pilot.remove(ship));
  EXPECT_TRUE(wait_until([&] { return get_visible_sequence(viewer, ship) == 0; }, 250ms));
}

TEST_F(ViewTest, HeadOnCrossingIsSeenInAnyYear) {
  for (uint64_t player_id = 1; const int64_t day : {365, 365'000'000}) {
    const UniverseTime meeting_time = get_day_start(day) + 100s * player_id;
    const UniverseTime stamp = meeting_time - 20 * kDay;
    std::vector<v1::NewVessel> vessels;
    for (const StateVector& state : {kLowOrbit, {kLowOrbit.position, kLowOrbit.velocity * -1.01}}) {
      const Motion motion = make_motion(kEarth, meeting_time, state);
      vessels.push_back(make_flying_vessel(propagate(SolarSystem::get_built_in(), motion, stamp)));
    }
    const std::vector<VesselId> ids = import_vessels(vessels, stamp);
    BlockingClient& viewer = create_player(player_id++, day, make_focus(ids[0]));
    ASSERT_TRUE(wait_until([&] { return get_visible_sequence(viewer, ids[1]) == 1; }, 120s));
    EXPECT_NEAR((viewer.get_time() - meeting_time).count(), -1650 + 500, 520);
    ASSERT_TRUE(wait_until([&] { return get_visible_sequence(viewer, ids[1]) == 0; }));
    EXPECT_NEAR((viewer.get_time() - meeting_time).count(), 1650 + 500, 520);
  }
}

TEST_F(ViewTest, RecordedFlightAndDockReplayAtTheirStamps) {
  BlockingClient& pilot = create_player(1, 1);
  const VesselId station = create_player(2, 1).launch(make_station()).value();
  const VesselId ship = pilot.launch(make_landed_vessel(900)).value();
  for (int offset_m = 800; offset_m > 0; offset_m -= 100) {
    run_for(1s);
    EXPECT_GRANTED(pilot.update(ship, make_landed_state(offset_m)));
  }
  run_for(1s);
  const uint64_t dock_sequence = pilot.dock(ship, station)->sequence();
  run_for(90s);

  BlockingClient& viewer = create_player(3, 0, make_surface_focus());
  EXPECT_GRANTED(viewer.warp_to(get_day_start(1) - 1s));
  EXPECT_THAT(list_visible_vessels(viewer), IsEmpty());
  for (const v1::VesselVersion& version : list_versions(ship)) {
    ASSERT_TRUE(wait_until([&] {
      const uint64_t sequence = get_visible_sequence(viewer, ship);
      EXPECT_EQ(sequence == dock_sequence, get_visible_sequence(viewer, station) == 2);
      return sequence == version.sequence();
    }));
    EXPECT_LE(viewer.get_time().value - version.stamp(), 250);
  }
}

TEST_F(ViewTest, WriteInThePastCorrectsAViewerInTheFuture) {
  BlockingClient& pilot = create_player(1);
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  const VesselId distant = import_vessels({make_landed_vessel(200'000)}).front();
  BlockingClient& viewer = create_player(2, 300, make_focus(ship));
  EXPECT_THAT(list_visible_vessels(viewer), ElementsAre(ship));
  EXPECT_GRANTED(pilot.update(ship, make_landed_state(199'000)));
  run_for(1s);
  EXPECT_EQ(get_visible_sequence(viewer, ship), 2);
  EXPECT_THAT(list_visible_vessels(viewer), UnorderedElementsAre(ship, distant));
}

TEST_F(ViewTest, DockedVisitorMovesWithItsHost) {
  BlockingClient& pilot = create_player(1);
  const VesselId station = pilot.launch(make_station()).value();
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  const VesselId distant = import_vessels({make_landed_vessel(200'000)}).front();
  BlockingClient& viewer = create_player(2, 0, make_surface_focus());
  EXPECT_GRANTED(pilot.set_focus(ship));
  EXPECT_GRANTED(pilot.dock(ship, station));
  EXPECT_GRANTED(pilot.update(station, make_landed_state(199'000)));
  run_for(1s);
  EXPECT_THAT(list_visible_vessels(viewer), IsEmpty());
  EXPECT_THAT(list_visible_vessels(pilot), UnorderedElementsAre(ship, station, distant));
  EXPECT_GRANTED(viewer.set_focus(distant));
  EXPECT_EQ(list_visible_vessels(viewer), list_visible_vessels(pilot));
}

TEST_F(ViewTest, CapKeepsTheNearestAndTheTarget) {
  std::vector<v1::NewVessel> vessels(256);
  for (int index = 0; index < 256; ++index) vessels[index] = make_landed_vessel(10.0 * index);
  const std::vector<VesselId> nearest = import_vessels(vessels);
  BlockingClient& viewer = create_player(1, 0, make_surface_focus());
  EXPECT_FALSE(viewer.get_view().get_cut_distance_m());

  const VesselId target = import_vessels({make_landed_vessel(20'000)}).front();
  run_for(1s);
  EXPECT_THAT(list_visible_vessels(viewer), testing::UnorderedElementsAreArray(nearest));
  EXPECT_GE(viewer.get_view().get_cut_distance_m(), 2550);
  v1::Focus focus = make_surface_focus();
  focus.set_target_id(target.value);
  EXPECT_GRANTED(viewer.set_focus(focus));
  EXPECT_EQ(get_visible_sequence(viewer, target), 1);
}

TEST_F(ViewTest, FastWarpSuspendsTheViewButNotTracking) {
  BlockingClient& pilot = create_player(2, 1);
  const VesselId ship = pilot.launch(make_landed_vessel()).value();
  EXPECT_GRANTED(pilot.warp_to(get_day_start(4)));
  EXPECT_GRANTED(pilot.update(ship, make_landed_state(100)));

  BlockingClient& viewer = create_player(1, 0, make_surface_focus());
  const ViewMirror& view = viewer.get_view();
  EXPECT_GRANTED(viewer.track({ship}));
  for (const uint32_t rate : {4, 5}) {
    EXPECT_GRANTED(viewer.warp(rate));
    run_for(1s);
    EXPECT_EQ(view.get_status(), rate == 4 ? v1::VIEW_STATUS_COMPLETE : v1::VIEW_STATUS_SUSPENDED);
  }
  EXPECT_GRANTED(viewer.warp(100'000, get_day_start(8)));
  for (const v1::VesselVersion& version : list_versions(ship)) {
    ASSERT_TRUE(wait_until([&] {
      const v1::VesselVersion* tracked = view.find_tracked_vessel(ship);
      return tracked != nullptr && tracked->sequence() == version.sequence();
    }));
    EXPECT_LE(viewer.get_time() - UniverseTime(version.stamp()), 100'000s);
  }
  EXPECT_TRUE(wait_until([&] { return view.is_complete(); }));
  EXPECT_EQ(get_visible_sequence(viewer, ship), 2);
}

TEST_F(ViewTest, ImpactIsDerivedAndAnUpdateOverridesIt) {
  BlockingClient& pilot = create_player(1, 0, make_surface_focus());
  const VesselId ship =
      pilot.launch(make_flying_vessel({{6'372'000, 0, 0}, {-200, 400, 0}})).value();
  run_for(1s);
  EXPECT_THAT(list_visible_vessels(pilot), ElementsAre(ship));
  run_for(5s);
  EXPECT_THAT(list_visible_vessels(pilot), IsEmpty());
  EXPECT_EQ(pilot.get_vessel(ship)->status(), v1::VESSEL_STATUS_CRASHED);
  EXPECT_THAT(list_vessel_ids(pilot, "owner_id: 1"), ElementsAre(ship));
  EXPECT_EQ(pilot.update(ship, make_landed_state())->sequence(), 2);
  EXPECT_EQ(pilot.get_vessel(ship)->status(), v1::VESSEL_STATUS_LANDED);
  EXPECT_TRUE(wait_until([&] { return get_visible_sequence(pilot, ship) == 2; }, 1s));
}

TEST_F(ViewTest, EscapeIsDerivedForListingsAndViews) {
  const v1::NewVessel probe = make_flying_vessel({{2e6, 0, 0}, {0, 0, 2300}}, kMoon);
  std::vector<VesselId> probes = import_vessels({probe, probe});
  std::ranges::sort(probes);
  BlockingClient& viewer = create_player(1, 0, make_focus(probes[0]));
  EXPECT_EQ(list_vessel_ids(viewer, "body_id: 5 limit: 1"), probes);
  EXPECT_THAT(list_vessel_ids(viewer, "body_id: 4"), IsEmpty());
  EXPECT_GRANTED(viewer.warp_to(get_day_start(2)));
  EXPECT_EQ(viewer.get_vessel(probes[0])->motion().body_id(), kEarth.value);
  EXPECT_EQ(list_vessel_ids(viewer, "body_id: 4"), probes);
  EXPECT_THAT(list_vessel_ids(viewer, "body_id: 5"), IsEmpty());
  EXPECT_EQ(list_visible_vessels(viewer), probes);
  EXPECT_EQ(list_versions(probes[0]).size(), 1);
}

}  // namespace
}  // namespace subspace
