#include "model/version.h"
#include "orbit/frames.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::HasSubstr;

constexpr StateVector kOrbit{{7e6, 0, 0}, {0, 7546, 0}};

const SolarSystem& get_system() { return SolarSystem::get_built_in(); }

class AuthorityTest : public SimulatedClusterTest {
 protected:
  void change_settings(const std::string& settings) {
    EXPECT_GRANTED(call_operator("change_settings <settings <{}>>", settings));
  }

  Result<VesselId> launch_at(BlockingClient& player, const Motion& motion) {
    auto vessel = parse_message<v1::NewVessel>("cargo <good_id: 1 quantity: 1>");
    *vessel.mutable_state() = make_vessel_state(motion);
    return player.launch(vessel, motion.epoch);
  }

  Motion launch_ship(BlockingClient& player, const StateVector& state = kOrbit) {
    const Motion motion = make_motion(kEarth, player.get_stamp(), state);
    ship_ = launch_at(player, motion).value();
    return motion;
  }

  // Deviates along the z axis from the coast of `start`.
  static Motion make_deviation(const Motion& start, Milliseconds elapsed, double distance_m,
                               double speed_m_s) {
    const UniverseTime time = start.epoch + elapsed;
    const auto [position, velocity] = propagate(get_system(), start, time);
    return make_motion(start.body, time,
                       {position + Vector3{0, 0, distance_m}, velocity + Vector3{0, 0, speed_m_s}});
  }

  v1::Error send_state(BlockingClient& player, const Motion& motion,
                       const std::vector<Motion>& legs = {}) {
    v1::Update update;
    update.set_vessel_id(ship_.value);
    update.set_stamp(motion.epoch.value);
    *update.mutable_state() = make_vessel_state(motion);
    *update.mutable_flight_plan() = encode_legs(legs);
    return player.call(update).error();
  }

  VesselId ship_;
};

TEST_F(AuthorityTest, StateMustBeWithinTheAccelerationLimit) {
  change_settings("max_acceleration_m_s2: 30");
  BlockingClient& player = create_player(1);
  const Motion start = launch_ship(player);
  run_for(3s);
  // In 2 s: 60 m and 60 m/s by thrust, and 20 m of drift.
  EXPECT_EQ(send_state(player, make_deviation(start, 2s, 81, 0)).message(),
            fmt::format("vessel_id {}: position is 81.000 m from that of the coasting vessel, and "
                        "max_acceleration_m_s2 30 allows 80.050 m in 2000 ms",
                        ship_));
  EXPECT_EQ(send_state(player, make_deviation(start, 2s, 0, 60.1)).code(), v1::UNREACHABLE);
  Motion thrusting = make_deviation(start, 2s, 80, 60);
  thrusting.thrust_um_s2 = {0, 0, 30'100'000};
  EXPECT_THAT(send_state(player, thrusting).message(), HasSubstr("thrust 30.100 m/s^2"));
  EXPECT_EQ(list_versions(ship_).size(), 1);
  thrusting.thrust_um_s2 = {0, 0, 30'000'000};
  EXPECT_EQ(send_state(player, thrusting).message(), "");
  // The same stamp earns nothing.
  EXPECT_EQ(send_state(player, make_deviation(start, 2s, 81, 60)).code(), v1::UNREACHABLE);

  EXPECT_GRANTED(call_operator("change_settings <reset_names: 'max_acceleration_m_s2'>"));
  EXPECT_EQ(send_state(player, make_deviation(start, 2s, 1e6, 0)).message(), "");
}

TEST_F(AuthorityTest, WarpEarnsOnlyOneBurnAndLegsObeyTheLimit) {
  change_settings("max_acceleration_m_s2: 30");
  BlockingClient& player = create_player(1);
  const Motion start = launch_ship(player);
  EXPECT_THAT(send_state(player, start, {make_deviation(start, 1h, 0, 3601)}).message(),
              HasSubstr("flight_plan.legs[0]: velocity is 3601.000 m/s"));
  const Motion burn = make_deviation(start, 1h, 0, 1000);
  EXPECT_THAT(send_state(player, start, {burn, make_deviation(burn, 1s, 0, 31)}).message(),
              HasSubstr("legs[1]"));
  EXPECT_EQ(send_state(player, start, {burn}).message(), "");

  EXPECT_GRANTED(player.warp_to(start.epoch + 24h));
  const Milliseconds elapsed = player.get_stamp() - burn.epoch;
  EXPECT_THAT(send_state(player, make_deviation(burn, elapsed, 220e3, 0)).message(),
              HasSubstr("in 120000 ms"));
  EXPECT_EQ(send_state(player, make_deviation(burn, elapsed, 210e3, 0)).message(), "");
}

TEST_F(AuthorityTest, StateCannotShedTheGravityOfItsBody) {
  change_settings("max_acceleration_m_s2: 30");
  BlockingClient& player = create_player(1);
  const UniverseTime time = launch_ship(player).epoch;
  const StateVector state = convert_to_frame(get_system(), {kEarth, kOrbit}, kSun, time);
  EXPECT_THAT(send_state(player, make_motion(kSun, time, state)).message(),
              HasSubstr("body_id 1 is unreachable"));
}

TEST_F(AuthorityTest, SeparatedPartStartsBesideItsParent) {
  change_settings("max_acceleration_m_s2: 30");
  BlockingClient& player = create_player(1);
  const Motion start = launch_ship(player);
  const auto separate = [&](double parent_distance_m, double part_distance_m,
                            double part_speed_m_s) {
    v1::Separate request;
    request.set_vessel_id(ship_.value);
    request.set_stamp(start.epoch.value);
    *request.mutable_state() = make_vessel_state(make_deviation(start, 0s, parent_distance_m, 0));
    *request.mutable_part()->mutable_state() =
        make_vessel_state(make_deviation(start, 0s, part_distance_m, part_speed_m_s));
    return player.call(request);
  };
  EXPECT_REFUSED(separate(1, 0, 0), UNREACHABLE);
  EXPECT_REFUSED(separate(0, 201, 0), UNREACHABLE);
  EXPECT_REFUSED(separate(0, 0, 1), UNREACHABLE);
  EXPECT_GRANTED(separate(0, 200, 0));
}

TEST_F(AuthorityTest, RoverDrivesAndLiftsOffWithinTheSurfaceSpeed) {
  change_settings("max_acceleration_m_s2: 2 max_surface_speed_m_s: 40");
  BlockingClient& player = create_player(1);
  const UniverseTime time = player.get_stamp();
  const auto make_parked = [&](Milliseconds elapsed, double offset_m) {
    return make_landed_motion(kEarth, time + elapsed, {6'372'000, 0, offset_m});
  };
  ship_ = launch_at(player, make_parked(0s, 0)).value();
  run_for(3s);
  EXPECT_EQ(send_state(player, make_parked(1s, 52)).code(), v1::UNREACHABLE);
  EXPECT_EQ(send_state(player, make_parked(1s, 50)).message(), "");
  EXPECT_EQ(send_state(player, make_deviation(make_parked(1s, 50), 1s, 40, 43)).code(),
            v1::UNREACHABLE);
  EXPECT_EQ(send_state(player, make_deviation(make_parked(1s, 50), 1s, 40, 41)).message(), "");
}

TEST_F(AuthorityTest, CrashIsFinalOnlyIfSetAndAWreckRestsWhereItFell) {
  change_settings("max_acceleration_m_s2: 30 are_crashes_final: true");
  BlockingClient& player = create_player(1);
  const double radius_m = get_system().get_body(kEarth).radius_m;
  launch_ship(player, {{0, 0, radius_m + 100}, {0, 0, -1000}});
  run_for(1s);
  const Motion parked = make_landed_motion(kEarth, player.get_stamp(), {0, 0, radius_m});
  EXPECT_EQ(send_state(player, parked).code(), v1::CRASHED);

  change_settings("are_crashes_final: false");
  EXPECT_EQ(send_state(player, make_motion(kEarth, parked.epoch, kOrbit)).code(), v1::UNREACHABLE);
  EXPECT_EQ(send_state(player, parked).message(), "");
}

TEST_F(AuthorityTest, LaunchMustBeAtASiteAndARefusalChargesNoQuotaOrAllowance) {
  change_settings(
      "daily_goods_allowance: 2 max_vessels_per_account: 2 "
      "launch_sites <body_id: 4 latitude_deg: 90 radius_m: 1000> "
      "launch_sites <body_id: 4 max_orbit_altitude_m: 700000>");
  BlockingClient& player = create_player(1);
  const UniverseTime time = player.get_stamp();
  const double radius_m = get_system().get_body(kEarth).radius_m;
  EXPECT_EQ(
      launch_at(player, make_landed_motion(kEarth, time, {1001, 0, radius_m})).error().message(),
      "distance 1001 m exceeds launch_sites[0].radius_m 1000");
  EXPECT_THAT(launch_at(player, make_motion(kEarth, time, {kOrbit.position, {0, 20e3, 0}}))
                  .error()
                  .message(),
              HasSubstr("launch_sites[1].max_orbit_altitude_m 700000"));
  EXPECT_EQ(launch_at(player, make_motion(kMoon, time, kOrbit)).error().message(),
            "none of the launch_sites is in orbit of Moon");
  EXPECT_GRANTED(launch_at(player, make_landed_motion(kEarth, time, {999, 0, radius_m})));
  EXPECT_GRANTED(launch_at(player, make_motion(kEarth, time, kOrbit)));
}

TEST_F(AuthorityTest, InvalidSitesChangeNothing) {
  for (const char* site :
       {"body_id: 999 radius_m: 1", "body_id: 4", "body_id: 4 radius_m: 1 max_orbit_altitude_m: 1",
        "body_id: 4 radius_m: 1 latitude_deg: nan",
        "body_id: 4 max_orbit_altitude_m: 1 latitude_deg: 5"}) {
    EXPECT_REFUSED(call_operator("change_settings <settings <launch_sites <{}>>>", site),
                   INVALID_ARGUMENT)
        << site;
  }
  EXPECT_TRUE(call_operator("change_settings <>")->settings().launch_sites().empty());
}

TEST_F(AuthorityTest, ServiceIsExemptAndHasItsOwnLimitsUntilItLosesTheRole) {
  change_settings(
      "max_acceleration_m_s2: 1 launch_sites <body_id: 5 radius_m: 1> max_vessels_per_account: 1 "
      "service_max_vessels_per_account: 2 max_updates_per_second: 1 max_reads_per_second: 1");
  BlockingClient& former = create_player(1);
  EXPECT_TRUE(
      call_operator("change_account <player_id: 1 is_service: true>")->account().is_service());
  EXPECT_TRUE(wait_until([&] { return former.get_client().is_closed(); }));

  BlockingClient& service = connect_player(1);
  EXPECT_TRUE(service.get_client().get_welcome().is_service());
  launch_ship(service);
  const Motion start = launch_ship(service);
  EXPECT_EQ(launch_at(service, start).error().message(),
            "vessel count 3 exceeds service_max_vessels_per_account 2");
  for (int count = 1; count <= 30; ++count) {
    EXPECT_EQ(send_state(service, make_deviation(start, 0s, count * 1e3, 0)).message(), "");
    EXPECT_GRANTED(service.get_vessel(ship_));
  }

  EXPECT_GRANTED(call_operator("change_account <player_id: 1 is_service: false>"));
  BlockingClient& player = connect_player(1);
  EXPECT_GRANTED(player.take_control(ship_));
  EXPECT_EQ(send_state(player, make_motion(kEarth, player.get_stamp(), kOrbit)).code(),
            v1::UNREACHABLE);
}

}  // namespace
}  // namespace subspace
