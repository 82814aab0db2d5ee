#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

constexpr std::string_view kOpenStation =
    "kind: VESSEL_KIND_STATION port_count: 2 access < docking < everyone: true > merging < "
    "everyone: true > lead_limit_ms: -1 >";
constexpr std::string_view kTerms =
    "offer_id: 1 gives < good_id: 1 quantity: 10 > takes < good_id: 2 quantity: 3 >";

// The three players are on different shards.
class StationTest : public TestUniverse {
 protected:
  v1::ErrorCode run_pair(TestPlayer& player, const char* kind, VesselId visitor, VesselId host,
                         const std::string& fields = "") {
    return run_text(player, "{} < visitor_id: {} host_id: {} {} >", kind, visitor, host, fields);
  }

  VesselId attach_module(TestPlayer& player, VesselId host, uint32_t port,
                         std::string_view fields) {
    const VesselId module = launch(player, fields);
    EXPECT_EQ(run_pair(player, "dock", module, host, fmt::format("port: {}", port)), kAccepted);
    EXPECT_EQ(run_pair(player, "merge", module, host), kAccepted);
    return module;
  }

  const v1::Reply& run_with_reading(TestPlayer& player, v1::Request request,
                                    const HostReading& reading) {
    const uint64_t call_number = submit(player, std::move(request));
    apply(player.shard,
          HostReadingCommand{{player.id, player.client_id, player.last_request_id}, reading});
    deliver_all();
    return replies_.at(call_number);
  }

  const v1::Reply& split(TestPlayer& player, VesselId vessel, VesselId module,
                         std::string_view fields = "", const HostReading& reading = {}) {
    return run_with_reading(
        player, parse_text("split < vessel_id: {} module_id: {} {} >", vessel, module, fields),
        reading);
  }

  // "port>first_port+port_count" of each module, and then port_count.
  std::string describe_ports(VesselId vessel) {
    const v1::VesselAttributes attributes = get_attributes(vessel);
    std::string text;
    for (const v1::Module& module : attributes.modules())
      text += fmt::format("{}>{}+{} ", module.port(), module.first_port(), module.port_count());
    return text + std::to_string(attributes.port_count());
  }

  HostReading read_station(const TestPlayer& player) {
    HostReading reading{.subspace = kHome, .time = get_time(player)};
    reading.station = {1, station_, station_motion_, parse_text<v1::Offer>("{}", kTerms)};
    return reading;
  }

  v1::ErrorCode purchase(TestPlayer& player, VesselId buyer, const HostReading& reading,
                         uint32_t lot_count = 1) {
    const v1::Request request =
        parse_text("purchase < vessel_id: {} station_id: {} offer < {} > lot_count: {} >", buyer,
                   station_, kTerms, lot_count);
    return run_with_reading(player, request, reading).error().code();
  }

  TestPlayer owner_ = add_player(0);
  TestPlayer builder_ = add_player(1);
  TestPlayer stranger_ = add_player(2);
  const VesselId station_ = launch_unpiloted(owner_, kOpenStation);
  const Motion station_motion_ = find_head(station_)->motion;
};

TEST_F(StationTest, MergeMovesCargoAndPortsAndEndsTheVisitor) {
  const VesselId module =
      launch(builder_, "name: 'Lab' port_count: 3 cargo < good_id: 1 quantity: 5 >");
  EXPECT_EQ(run_pair(builder_, "merge", module, station_), v1::NOT_DOCKED);
  ASSERT_EQ(run_pair(builder_, "dock", module, station_, "pose < x_mm: 7 >"), kAccepted);
  ASSERT_EQ(run_pair(builder_, "merge", module, station_, "definition: 'both'"), kAccepted);
  reload_all();
  EXPECT_EQ(find_head(module), nullptr);
  EXPECT_EQ(find_pilot(module), PlayerId());
  EXPECT_EQ(get_account(builder_).vessel_count, 0);
  EXPECT_EQ(get_quantity(station_, 1), 5);
  EXPECT_EQ(describe_ports(station_), "0>2+3 5");
  const v1::VesselAttributes attributes = get_attributes(station_);
  EXPECT_EQ(attributes.definition_size(), 4);
  EXPECT_EQ(attributes.modules(0).name(), "Lab");
  EXPECT_EQ(attributes.modules(0).owner_id(), builder_.id.value);
  EXPECT_EQ(attributes.modules(0).pose().x_mm(), 7);

  const VesselId ship = launch(stranger_);
  EXPECT_EQ(run_pair(stranger_, "dock", ship, station_, "port: 0"), v1::PORT_OCCUPIED);
  ASSERT_EQ(run_pair(stranger_, "dock", ship, station_), kAccepted);
  EXPECT_EQ(get_attributes(station_).occupied_ports(0).port(), 1);
}

TEST_F(StationTest, MergeNeedsTheConsentOfBothOwners) {
  const VesselId host = launch_unpiloted(owner_, fmt::format("port_count: 1 {}", kOpenAccess));
  const VesselId visitor = launch_unpiloted(builder_, kOpenAccess);
  ASSERT_EQ(run_pair(builder_, "dock", visitor, host), kAccepted);
  EXPECT_EQ(run_pair(builder_, "merge", visitor, host), v1::PERMISSION_DENIED);
  EXPECT_EQ(run_pair(owner_, "merge", visitor, host), v1::PERMISSION_DENIED);
  EXPECT_EQ(find_head(host)->sequence, 2);
}

TEST_F(StationTest, MergePastALimitChangesNothing) {
  const VesselId visitor = launch(builder_, "port_count: 3 cargo < good_id: 1 quantity: 5 >");
  ASSERT_EQ(run_pair(builder_, "dock", visitor, station_), kAccepted);
  settings_.set_max_port_count(4);
  EXPECT_EQ(run_pair(builder_, "merge", visitor, station_), v1::LIMIT_EXCEEDED);
  settings_.clear_max_port_count();
  settings_.set_max_modules_per_vessel(0);
  EXPECT_EQ(run_pair(builder_, "merge", visitor, station_), v1::LIMIT_EXCEEDED);
  EXPECT_EQ(get_quantity(visitor, 1), 5);
  EXPECT_EQ(describe_ports(station_), "2");
}

TEST_F(StationTest, SplitTakesTheAttachedModulesAndRenumbersThePorts) {
  const VesselId lab = attach_module(builder_, station_, 0, "port_count: 2");
  attach_module(stranger_, station_, 1, "port_count: 3");
  attach_module(stranger_, station_, 3, "port_count: 1");
  ASSERT_EQ(describe_ports(station_), "0>2+2 1>4+3 3>7+1 8");
  const VesselId ship = launch(owner_);
  ASSERT_EQ(run_pair(owner_, "dock", ship, station_, "port: 7"), kAccepted);
  EXPECT_EQ(split(builder_, station_, lab).error().code(), v1::DOCKED);
  ASSERT_EQ(run_pair(owner_, "undock", ship, station_), kAccepted);
  ASSERT_EQ(run_pair(owner_, "dock", ship, station_, "port: 6"), kAccepted);

  const VesselId part(split(builder_, station_, lab).write().vessel_id());
  EXPECT_EQ(describe_ports(station_), "1>2+3 5");
  EXPECT_EQ(get_attributes(station_).occupied_ports(0).port(), 4);
  EXPECT_EQ(describe_ports(part), "1>2+1 3");
  EXPECT_EQ(find_pilot(part), builder_.id);

  ASSERT_EQ(run_pair(builder_, "dock", part, station_), kAccepted);
  ASSERT_EQ(run_pair(builder_, "merge", part, station_), kAccepted);
  EXPECT_EQ(describe_ports(station_), "1>2+3 0>5+2 6>7+1 8");
}

TEST_F(StationTest, ModuleStaysWithItsOwnerAndCargoWithTheStation) {
  const VesselId lab = attach_module(builder_, station_, 0, "cargo < good_id: 1 quantity: 5 >");
  constexpr std::string_view kCargo = "cargo < good_id: 1 quantity: 2 >";
  EXPECT_EQ(split(stranger_, station_, lab).error().code(), v1::PERMISSION_DENIED);
  EXPECT_EQ(split(builder_, station_, lab, kCargo).error().code(), v1::PERMISSION_DENIED);
  EXPECT_EQ(split(builder_, station_, VesselId()).error().code(), v1::PERMISSION_DENIED);
  EXPECT_EQ(split(owner_, station_, VesselId(9)).error().code(), v1::NOT_FOUND);
  EXPECT_EQ(run_text(owner_, "remove < vessel_id: {} >", station_), v1::DOCKED);

  const VesselId part(split(owner_, station_, lab, kCargo).write().vessel_id());
  EXPECT_EQ(get_attributes(part).owner_id(), builder_.id.value);
  EXPECT_EQ(find_pilot(part), PlayerId());
  EXPECT_EQ(get_quantity(part, 1), 2);
  EXPECT_EQ(get_quantity(station_, 1), 3);
  EXPECT_EQ(run_text(owner_, "remove < vessel_id: {} >", station_), kAccepted);
}

TEST_F(StationTest, SplitOfCargoToAnotherOwnerNeedsThePayingRight) {
  const VesselId lab = attach_module(builder_, station_, 0, "cargo < good_id: 1 quantity: 5 >");
  const VesselId truss = attach_module(owner_, station_, 1, "");
  constexpr std::string_view kCargo = "cargo < good_id: 1 quantity: 2 >";
  const auto set_trading_grant = [&](const std::string& grant) {
    return run_text(
        owner_,
        "set_access < vessel_id: {} access < piloting < everyone: true > trading < {} > > >",
        station_, grant);
  };
  ASSERT_EQ(set_trading_grant("everyone: true"), kAccepted);
  EXPECT_EQ(split(builder_, station_, lab, kCargo).error().code(), v1::PERMISSION_DENIED);
  EXPECT_EQ(split(stranger_, station_, lab, kCargo).error().code(), v1::PERMISSION_DENIED);
  EXPECT_EQ(get_quantity(station_, 1), 5);
  EXPECT_EQ(split(stranger_, station_, truss, kCargo).error().code(), kAccepted);

  ASSERT_EQ(set_trading_grant(fmt::format("player_ids: {}", builder_.id)), kAccepted);
  EXPECT_EQ(split(builder_, station_, lab, kCargo).error().code(), kAccepted);
  EXPECT_EQ(get_quantity(station_, 1), 1);
}

TEST_F(StationTest, SplitModuleInheritsPrivacyButNoGrant) {
  const VesselId lab = attach_module(owner_, station_, 0, "");
  const VesselId truss = attach_module(owner_, station_, 1, "");
  EXPECT_FALSE(
      get_attributes(VesselId(split(owner_, station_, truss).write().vessel_id())).has_access());
  ASSERT_EQ(run_text(owner_,
                     "set_access < vessel_id: {} access < piloting < everyone: true > hides_cargo: "
                     "true is_unlisted: true > >",
                     station_),
            kAccepted);
  const v1::AccessPolicy access =
      get_attributes(VesselId(split(owner_, station_, lab).write().vessel_id())).access();
  EXPECT_TRUE(access.hides_cargo());
  EXPECT_TRUE(access.is_unlisted());
  EXPECT_FALSE(access.has_piloting());
}

TEST_F(StationTest, TransferMovesOnlyThePreviousOwnersModules) {
  attach_module(owner_, station_, 0, "");
  attach_module(builder_, station_, 1, "");
  run_text(owner_, "transfer_ownership < vessel_id: {} new_owner_id: {} >", station_, stranger_.id);
  EXPECT_EQ(get_attributes(station_).modules(0).owner_id(), stranger_.id.value);
  EXPECT_EQ(get_attributes(station_).modules(1).owner_id(), builder_.id.value);
}

TEST_F(StationTest, SplitOfADockedVesselContinuesFromTheHostAtTheRead) {
  const VesselId ship = launch(builder_);
  ASSERT_EQ(run_pair(builder_, "dock", ship, station_), kAccepted);
  EXPECT_EQ(split(builder_, ship, VesselId()).error().code(), v1::UNAVAILABLE);
  HostReading reading{kHome, station_, station_motion_, {}, get_time(builder_)};
  reading.motion.position_mm[1] = 5000;
  advance_time(10ms);
  const VesselId part(split(builder_, ship, VesselId(), "", reading).write().vessel_id());
  EXPECT_EQ(find_head(part)->motion.position_mm, reading.motion.position_mm);
  EXPECT_EQ(find_head(part)->stamp, reading.time);
  EXPECT_EQ(get_attributes(ship).host_id(), station_.value);
}

TEST_F(StationTest, OnlyADockedVisitorHasAPose) {
  const VesselId ship = launch(builder_);
  const auto set_state = [&](TestPlayer& player) {
    return run_text(player, "set_docked_state < vessel_id: {} pose < z_mm: 9 > payload: 'on' >",
                    ship);
  };
  EXPECT_EQ(set_state(builder_), v1::NOT_DOCKED);
  ASSERT_EQ(run_pair(builder_, "dock", ship, station_), kAccepted);
  EXPECT_EQ(set_state(owner_), v1::PERMISSION_DENIED);
  ASSERT_EQ(set_state(builder_), kAccepted);
  EXPECT_EQ(get_attributes(ship).pose().z_mm(), 9);
  ASSERT_EQ(run_pair(builder_, "undock", ship, station_), kAccepted);
  EXPECT_FALSE(get_attributes(ship).has_pose());
  EXPECT_EQ(find_head(ship)->payload, "on");

  command_version_ = 3;
  ASSERT_EQ(run_pair(builder_, "dock", ship, station_, "pose < x_mm: 7 >"), kAccepted);
  EXPECT_FALSE(get_attributes(ship).has_pose());
}

TEST_F(StationTest, PurchaseWritesOnlyTheBuyer) {
  ASSERT_EQ(sync(owner_, kDayAhead), kAccepted);
  ASSERT_EQ(run_text(owner_, "rename < vessel_id: {} >", station_), kAccepted);
  const VesselId buyer = launch(builder_, "cargo < good_id: 2 quantity: 7 >");
  EXPECT_EQ(purchase(builder_, buyer, read_station(builder_), 3), v1::INSUFFICIENT_GOODS);
  EXPECT_EQ(purchase(stranger_, buyer, read_station(stranger_)), v1::PERMISSION_DENIED);
  ASSERT_EQ(purchase(builder_, buyer, read_station(builder_), 2), kAccepted);
  EXPECT_EQ(get_quantity(buyer, 1), 20);
  EXPECT_EQ(get_quantity(buyer, 2), 1);
  EXPECT_EQ(find_head(buyer)->partner, station_);
  EXPECT_EQ(find_head(station_)->sequence, 2);
}

TEST_F(StationTest, PurchaseNeedsAMatchingReading) {
  const VesselId buyer = launch(builder_, "cargo < good_id: 2 quantity: 7 >");
  const auto purchase_after = [&](auto change_reading) {
    HostReading reading = read_station(builder_);
    change_reading(reading);
    return purchase(builder_, buyer, reading);
  };
  EXPECT_EQ(purchase_after([](auto& read) { read.station.reset(); }), v1::UNAVAILABLE);
  EXPECT_EQ(purchase_after([](auto& read) { read.subspace = kDayAhead; }), v1::UNAVAILABLE);
  EXPECT_EQ(purchase_after([&](auto& read) { read.host = station_; }), v1::UNAVAILABLE);
  EXPECT_EQ(purchase_after([](auto& read) { read.time = *read.time - 1ms; }), v1::UNAVAILABLE);
  EXPECT_EQ(purchase_after([](auto& read) { read.station->sequence = 0; }), v1::NOT_FOUND);
  EXPECT_EQ(purchase_after([](auto& read) { read.station->offer->clear_takes(); }), v1::NOT_FOUND);
  EXPECT_EQ(purchase_after([](auto& read) { read.station->offer->set_player_id(999); }),
            v1::PERMISSION_DENIED);
  EXPECT_EQ(
      purchase_after([](auto& read) { read.station->carrier_motion.position_mm[2] = 2'501'000; }),
      v1::OUT_OF_RANGE);
  EXPECT_EQ(find_head(buyer)->sequence, 1);
}

TEST_F(StationTest, VendorOffersAreOnStationsAndShareTheLimitOfOffers) {
  const auto set_offers = [&](VesselId vessel) {
    const std::string request =
        fmt::format("set_vendor_offers < vessel_id: {} offers < {} > >", vessel, kTerms);
    return run_operator(owner_.shard, request).error().code();
  };
  EXPECT_EQ(set_offers(launch(owner_)), v1::INVALID_ARGUMENT);
  ASSERT_EQ(set_offers(station_), kAccepted);
  settings_.set_max_offers_per_vessel(1);
  EXPECT_EQ(run_text(owner_, "set_offers < vessel_id: {} offers < {} > >", station_, kTerms),
            v1::LIMIT_EXCEEDED);
  EXPECT_EQ(run_text(owner_, "set_offers < vessel_id: {} >", station_), kAccepted);
  EXPECT_EQ(get_attributes(station_).vendor_offers_size(), 1);
}

}  // namespace
}  // namespace subspace
