#include "model/history_errors.h"
#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

// The parameter is the shard of the player who does not own the vessel.
class VesselTest : public TestUniverse, public testing::WithParamInterface<uint16_t> {
 protected:
  // Settles the reason as a gateway does.
  v1::Error write_to_removed_vessel(TestPlayer& player, const v1::Request& request) {
    const v1::Error error = run(player, request).error();
    EXPECT_TRUE(is_provisional_error(error));
    const VersionQuery query{VesselId(error.vessel_id()), {kMaxUniverseTime, kMaxUniverseTime}};
    const auto range =
        get_replica(find_shard(query.vessel)).get_reader().find_versions_in_memory(query);
    v1::VesselVersion removal;
    encode_version(*range.value().versions.at(0), removal);
    return finalize_error(error, &removal);
  }

  TestPlayer owner_ = add_player(0);
  TestPlayer other_ = add_player(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Shards, VesselTest, testing::Values(0, 1));

TEST_P(VesselTest, PrivateVesselRefusesOtherPlayers) {
  const VesselId vessel = launch_unpiloted(owner_);
  for (const char* kind : {"remove", "take_control", "change_definition", "set_offers",
                           "set_access", "transfer_ownership"}) {
    EXPECT_EQ(run_text(other_, "{} < vessel_id: {} >", kind, vessel), v1::PERMISSION_DENIED)
        << kind;
  }
  EXPECT_EQ(update(other_, vessel), v1::NOT_PILOT);
  EXPECT_EQ(find_head(vessel)->sequence, 1U);
}

TEST_P(VesselTest, GroupGrantFollowsMembership) {
  const VesselId vessel = launch_unpiloted(owner_, "access < piloting < group_ids: 9 > >");
  EXPECT_EQ(run_text(other_, "take_control < vessel_id: {} >", vessel), v1::PERMISSION_DENIED);
  run_operator(other_.shard,
               fmt::format("change_account < player_id: {} add_group_ids: 9 >", other_.id));
  EXPECT_EQ(run_text(other_, "take_control < vessel_id: {} >", vessel), kAccepted);
  EXPECT_EQ(update(other_, vessel), kAccepted);
  EXPECT_EQ(run_text(owner_, "take_control < vessel_id: {} >", vessel), v1::PILOTED);
  EXPECT_EQ(run_text(owner_, "set_access < vessel_id: {} >", vessel), kAccepted);
  EXPECT_EQ(update(other_, vessel), v1::NOT_PILOT);
}

TEST_P(VesselTest, ParadoxRevealsOnlyTheStamp) {
  sync(owner_, kDayAhead);
  const VesselId vessel = launch(owner_);
  const v1::Request request = parse_text("remove < vessel_id: {} expected_sequence: 9 >", vessel);
  const v1::Error while_live = run(other_, request).error();
  EXPECT_EQ(while_live.code(), v1::PARADOX);
  EXPECT_EQ(while_live.earliest_time(), get_time(owner_).value);
  EXPECT_FALSE(while_live.has_current_version());

  ASSERT_EQ(run_text(owner_, "remove < vessel_id: {} >", vessel), kAccepted);
  EXPECT_EQ(write_to_removed_vessel(other_, request).DebugString(), while_live.DebugString());
  sync(other_, kDayAhead);
  EXPECT_EQ(write_to_removed_vessel(other_, request).code(), v1::NOT_FOUND);
}

TEST_P(VesselTest, OvertakenUpdateIsStale) {
  const VesselId vessel = launch(owner_, kOpenAccess);
  advance_time(1s);
  ASSERT_EQ(run_text(other_, "change_definition < vessel_id: {} definition: 'abc' >", vessel),
            kAccepted);
  const v1::Error error = run(owner_, make_update(vessel, get_time(owner_) - 1ms, 1)).error();
  EXPECT_EQ(error.code(), v1::STALE);
  EXPECT_EQ(error.current_version().sequence(), 2U);
  EXPECT_TRUE(
      error.current_version().attributes().definition_hash().starts_with("\xba\x78\x16\xbf"));
  EXPECT_EQ(run_text(owner_, "remove < vessel_id: {} expected_sequence: 1 >", vessel), v1::STALE);
  EXPECT_EQ(run_text(owner_, "remove < vessel_id: {} expected_sequence: 2 >", vessel), kAccepted);
  EXPECT_EQ(write_to_removed_vessel(owner_, make_update(vessel, get_time(owner_) - 1ms, 2)).code(),
            v1::STALE);
  EXPECT_EQ(write_to_removed_vessel(owner_, make_update(vessel, get_time(owner_), 3)).code(),
            v1::NOT_FOUND);
}

TEST_P(VesselTest, PilotInAnotherSubspaceExcludesWritersUntilDismissed) {
  const VesselId vessel = launch_unpiloted(owner_, kOpenAccess);
  ASSERT_EQ(run_text(other_, "take_control < vessel_id: {} >", vessel), kAccepted);
  EXPECT_EQ(run_text(owner_, "set_offers < vessel_id: {} >", vessel), kAccepted);
  const uint64_t call =
      submit(other_, parse_text("sync < latest: true >"), Clock::make_running(kDayAhead, now_));
  EXPECT_EQ(replies_.contains(call), other_.shard == owner_.shard);
  deliver_all();
  EXPECT_EQ(get_code(call), kAccepted);
  EXPECT_EQ(run_text(owner_, "set_offers < vessel_id: {} >", vessel), v1::PILOTED);
  EXPECT_EQ(update(other_, vessel), kAccepted);
  EXPECT_EQ(run_text(owner_, "release_control < vessel_id: {} >", vessel), kAccepted);
  EXPECT_EQ(update(other_, vessel), v1::NOT_PILOT);
}

TEST_P(VesselTest, LeadLimitCountsFromOwnersLastWrite) {
  const VesselId vessel =
      launch_unpiloted(owner_, "access < piloting < everyone: true > lead_limit_ms: 1000 >");
  sync(other_, SubspaceId(kHome.value + 1000));
  EXPECT_EQ(run_text(other_, "change_definition < vessel_id: {} >", vessel), kAccepted);
  sync(other_, SubspaceId(kHome.value + 1001));
  EXPECT_EQ(run_text(other_, "change_definition < vessel_id: {} >", vessel), v1::TOO_FAR_AHEAD);
  sync(owner_, kDayAhead);
  sync(other_, kDayAhead);
  run_text(owner_, "take_control < vessel_id: {} >", vessel);
  ASSERT_EQ(update(owner_, vessel), kAccepted);
  EXPECT_EQ(run_text(other_, "change_definition < vessel_id: {} >", vessel), kAccepted);
}

TEST_P(VesselTest, QuotaDoesNotRevealRemovalInFuture) {
  settings_.set_max_vessels_per_account(1);
  const auto launch_another = [&] {
    return run_text(owner_, "launch < stamp: {} vessel < {} > >", get_time(owner_), kOrbitState);
  };
  const VesselId vessel = launch(owner_);
  run_text(owner_, "transfer_ownership < vessel_id: {} new_owner_id: {} >", vessel, other_.id);
  sync(other_, kDayAhead);
  ASSERT_EQ(run_text(other_, "remove < vessel_id: {} >", vessel), kAccepted);
  EXPECT_EQ(launch_another(), v1::LIMIT_EXCEEDED);
  sync(owner_, kDayAhead);
  EXPECT_EQ(launch_another(), kAccepted);
}

TEST_P(VesselTest, SeparationMovesCargoInOnePairedWrite) {
  const VesselId parent =
      launch_unpiloted(owner_, fmt::format("{} cargo < good_id: 1 quantity: 10 >", kOpenAccess));
  run_text(other_, "take_control < vessel_id: {} >", parent);
  const auto separate = [&](int quantity) {
    return run(
        other_,
        parse_text(
            "separate < vessel_id: {} stamp: {} {} part < {} cargo < good_id: 1 quantity: {} > > >",
            parent, get_time(other_), kOrbitState, kOrbitState, quantity));
  };
  EXPECT_EQ(separate(11).error().code(), v1::INSUFFICIENT_GOODS);
  EXPECT_EQ(get_account(other_).vessel_count, 0U);
  const VesselId part(separate(4).write().vessel_id());
  EXPECT_EQ(get_quantity(parent, 1), 6U);
  EXPECT_EQ(get_quantity(part, 1), 4U);
  EXPECT_EQ(get_attributes(part).owner_id(), owner_.id.value);
  EXPECT_TRUE(get_attributes(part).access().piloting().everyone());
  EXPECT_EQ(find_head(parent)->partner, part);

  const ClusterTime separation_time = now_;
  advance_time(1s);
  EXPECT_EQ(update(other_, part), kAccepted);
  EXPECT_EQ(find_head(parent)->pair_time, separation_time);
  EXPECT_EQ(find_head(part)->pair_time, separation_time);
}

using LaunchTest = TestUniverse;

TEST_F(LaunchTest, GoodsAllowanceRenewsDaily) {
  TestPlayer player = add_player(0);
  const auto launch_goods = [&](int quantity) {
    return run_text(player, "launch < stamp: {} vessel < {} cargo < good_id: 1 quantity: {} > > >",
                    get_time(player), kOrbitState, quantity);
  };
  EXPECT_EQ(launch_goods(99'999), kAccepted);
  EXPECT_EQ(launch_goods(2), v1::LIMIT_EXCEEDED);
  EXPECT_EQ(launch_goods(1), kAccepted);
  advance_time(kDay);
  EXPECT_EQ(launch_goods(100'000), kAccepted);
}

TEST_F(LaunchTest, VesselIdDoesNotCountEarlierLaunches) {
  TestPlayer busy = add_player(0);
  TestPlayer idle = add_player(1);
  std::set<VesselId> vessels;
  for (int index = 0; index < 100; ++index) vessels.insert(launch(busy));
  EXPECT_EQ(vessels.size(), 100U);
  advance_time(1s);
  EXPECT_EQ(launch(busy).value << kSlotBits, launch(idle).value << kSlotBits);
}

constexpr std::string_view kOffer =
    "offer_id: 1 gives < good_id: 1 quantity: 3 > takes < good_id: 2 quantity: 1 >";

// The visitor is on shard 0. The parameters are the shards of the host and of the actor.
class PairWriteTest : public TestUniverse,
                      public testing::WithParamInterface<std::pair<uint16_t, uint16_t>> {
 protected:
  VesselId launch_visitor() {
    return launch_unpiloted(
        visitor_owner_,
        fmt::format("access < piloting < everyone: true > docking < everyone: true > trading < "
                    "player_ids: {} > > port_count: 1 cargo < good_id: 2 quantity: 5 >",
                    actor_.id));
  }
  VesselId launch_host() {
    return launch_unpiloted(host_owner_,
                            fmt::format("{} kind: VESSEL_KIND_STATION port_count: 2 cargo < "
                                        "good_id: 1 quantity: 10 > offers < {} is_standing: true >",
                                        kOpenAccess, kOffer));
  }
  static v1::Request make_dock(VesselId visitor, VesselId host, std::string_view fields = "") {
    return parse_text("dock < visitor_id: {} host_id: {} {} >", visitor, host, fields);
  }
  v1::ErrorCode dock(VesselId visitor, std::string_view fields = "") {
    return run(actor_, make_dock(visitor, host_, fields)).error().code();
  }
  v1::ErrorCode trade(int lot_count) {
    return run_text(actor_, "trade < visitor_id: {} host_id: {} offer < {} > lot_count: {} >",
                    visitor_, host_, kOffer, lot_count);
  }
  void set_orbit(TestPlayer& owner, VesselId vessel, int64_t z_mm, int64_t vz_um_s) {
    v1::Request request =
        parse_text("update < vessel_id: {} stamp: {} update_number: {} {} >", vessel,
                   get_time(owner), ++owner.last_update_number, kOrbitState);
    v1::Motion& motion = *request.mutable_update()->mutable_state()->mutable_motion();
    motion.set_z_mm(z_mm);
    motion.set_vz_um_s(vz_um_s);
    run_text(owner, "take_control < vessel_id: {} >", vessel);
    EXPECT_FALSE(run(owner, request).has_error());
  }

  TestPlayer visitor_owner_ = add_player(0);
  TestPlayer host_owner_ = add_player(GetParam().first);
  TestPlayer actor_ = add_player(GetParam().second);
  VesselId visitor_ = launch_visitor();
  VesselId host_ = launch_host();
};

INSTANTIATE_TEST_SUITE_P(Shards, PairWriteTest,
                         testing::Values(std::pair(0, 0), std::pair(0, 1), std::pair(1, 0),
                                         std::pair(1, 1), std::pair(1, 2)));

TEST_P(PairWriteTest, DockLinksBothVesselsWithOneStamp) {
  const v1::WriteResult result = run(actor_, make_dock(visitor_, host_)).write();
  EXPECT_EQ(result.partner_sequence(), 2U);
  EXPECT_EQ(find_head(visitor_)->stamp, get_time(actor_));
  EXPECT_EQ(find_head(host_)->stamp, get_time(actor_));
  EXPECT_EQ(get_attributes(visitor_).host_id(), host_.value);
  EXPECT_EQ(get_attributes(host_).occupied_ports(0).visitor_id(), visitor_.value);

  EXPECT_EQ(dock(visitor_), v1::DOCKED);
  EXPECT_EQ(run(actor_, make_dock(host_, launch_host())).error().code(), v1::DOCKED);
  EXPECT_EQ(run(actor_, make_dock(launch_visitor(), visitor_)).error().code(), v1::DOCKED);
  EXPECT_EQ(run_text(visitor_owner_, "remove < vessel_id: {} >", visitor_), v1::DOCKED);
  EXPECT_EQ(run_text(host_owner_, "remove < vessel_id: {} >", host_), v1::DOCKED);
  run_text(actor_, "take_control < vessel_id: {} >", visitor_);
  EXPECT_EQ(update(actor_, visitor_), v1::DOCKED);
}

TEST_P(PairWriteTest, PortHoldsOneVisitor) {
  const VesselId second = launch_visitor();
  EXPECT_EQ(dock(visitor_, "port: 2"), v1::INVALID_ARGUMENT);
  EXPECT_EQ(dock(visitor_, "port: 1"), kAccepted);
  EXPECT_EQ(dock(second, "port: 1"), v1::PORT_OCCUPIED);
  EXPECT_EQ(dock(second), kAccepted);
  EXPECT_EQ(get_attributes(host_).occupied_ports(0).visitor_id(), second.value);
  EXPECT_EQ(dock(launch_visitor()), v1::PORT_OCCUPIED);
}

TEST_P(PairWriteTest, DockNeedsRangeAndUndockContinuesFromHost) {
  set_orbit(host_owner_, host_, 0, 0);
  set_orbit(visitor_owner_, visitor_, 201'000, 0);
  EXPECT_EQ(dock(visitor_), v1::OUT_OF_RANGE);
  set_orbit(visitor_owner_, visitor_, 0, 5'100'000);
  EXPECT_EQ(dock(visitor_), v1::OUT_OF_RANGE);
  set_orbit(visitor_owner_, visitor_, 2'501'000, 0);
  EXPECT_EQ(trade(1), v1::OUT_OF_RANGE);
  set_orbit(visitor_owner_, visitor_, 199'000, 4'900'000);
  ASSERT_EQ(dock(visitor_), kAccepted);

  advance_time(1min);
  set_orbit(host_owner_, host_, 9'000'000, 0);
  EXPECT_EQ(trade(1), kAccepted);
  const v1::Request undock = parse_text("undock < visitor_id: {} host_id: {} >", visitor_, host_);
  ASSERT_FALSE(run(actor_, undock).has_error());
  EXPECT_EQ(find_head(visitor_)->motion, find_head(host_)->motion);
  EXPECT_FALSE(find_head(host_)->attributes->has_visitors());
  EXPECT_EQ(run(actor_, undock).error().code(), v1::NOT_DOCKED);
}

TEST_P(PairWriteTest, DockedVesselsTradeFromTheirHostsPositions) {
  TestPlayer owner = add_player(2);
  const std::string fields = fmt::format("{} port_count: 1", kOpenAccess);
  const VesselId first_carrier = launch_unpiloted(owner, fields);
  const VesselId second_carrier = launch_unpiloted(visitor_owner_, fields);
  ASSERT_FALSE(run(actor_, make_dock(visitor_, first_carrier)).has_error());
  set_orbit(host_owner_, host_, 0, 0);
  set_orbit(visitor_owner_, second_carrier, 0, 0);
  set_orbit(owner, first_carrier, 2'501'000, 0);
  EXPECT_EQ(trade(1), v1::OUT_OF_RANGE);
  set_orbit(owner, first_carrier, 2'499'000, 0);
  EXPECT_EQ(trade(1), kAccepted);

  ASSERT_FALSE(run(actor_, make_dock(host_, second_carrier)).has_error());
  set_orbit(visitor_owner_, second_carrier, 5'000'000, 0);
  EXPECT_EQ(trade(1), v1::OUT_OF_RANGE);
  set_orbit(visitor_owner_, second_carrier, 4'998'000, 0);
  EXPECT_EQ(trade(1), kAccepted);
  EXPECT_EQ(get_quantity(visitor_, 1), 6U);

  sync(owner, kDayAhead);
  set_orbit(owner, first_carrier, 9'000'000, 0);
  EXPECT_EQ(trade(1), v1::PARADOX);
}

TEST_P(PairWriteTest, ParadoxOfHostPrecedesOtherRefusals) {
  sync(host_owner_, kDayAhead);
  run_text(host_owner_, "change_definition < vessel_id: {} definition: 'module' >", host_);
  EXPECT_EQ(dock(visitor_), v1::PARADOX);
  EXPECT_EQ(dock(visitor_, "expected_visitor_sequence: 9"), v1::PARADOX);
  EXPECT_EQ(find_head(visitor_)->sequence, 1U);
  sync(actor_, kDayAhead);
  EXPECT_EQ(dock(visitor_, "expected_visitor_sequence: 9"), v1::STALE);
  EXPECT_EQ(dock(launch_unpiloted(visitor_owner_)), v1::PERMISSION_DENIED);
  run_text(actor_, "warp < rate: 2 start_delay_ms: 5000 >");
  EXPECT_EQ(dock(visitor_), v1::WARPING);
}

TEST_P(PairWriteTest, StandingOfferSellsUntilCargoRunsOut) {
  sync(actor_, kDayAhead);
  EXPECT_EQ(trade(2), kAccepted);
  EXPECT_EQ(trade(2), v1::INSUFFICIENT_GOODS);
  EXPECT_EQ(trade(1), kAccepted);
  EXPECT_EQ(get_quantity(visitor_, 1), 9U);
  EXPECT_EQ(get_quantity(visitor_, 2), 2U);
  EXPECT_EQ(get_quantity(host_, 1), 1U);
  EXPECT_EQ(get_quantity(host_, 2), 3U);
}

TEST_P(PairWriteTest, SingleOfferIsForOneLotInItsSubspace) {
  const auto set_offer = [&](PlayerId player) {
    run_text(host_owner_, "set_offers < vessel_id: {} offers < {} player_id: {} > >", host_, kOffer,
             player);
  };
  run_text(host_owner_, "set_access < vessel_id: {} >", host_);
  set_offer(PlayerId());
  EXPECT_EQ(trade(1), v1::PERMISSION_DENIED);
  set_offer(actor_.id);
  EXPECT_EQ(trade(2), v1::INVALID_ARGUMENT);
  EXPECT_EQ(trade(1), kAccepted);
  EXPECT_EQ(trade(1), v1::NOT_FOUND);
  set_offer(actor_.id);
  sync(actor_, kDayAhead);
  EXPECT_EQ(trade(1), v1::DIFFERENT_SUBSPACE);
}

TEST_P(PairWriteTest, LaterWriteToHostDoesNotOvertakeDock) {
  const uint64_t dock_call = submit(actor_, make_dock(visitor_, host_));
  const uint64_t change_call =
      submit(actor_, parse_text("change_definition < vessel_id: {} >", host_));
  deliver(actor_.shard, host_owner_.shard);
  deliver_all();
  EXPECT_EQ(replies_.at(dock_call).write().partner_sequence(), 2U);
  EXPECT_EQ(replies_.at(change_call).write().sequence(), 3U);
}

TEST_P(PairWriteTest, CycleOfDocksEndsWithExactlyOne) {
  const uint64_t forward = submit(visitor_owner_, make_dock(visitor_, host_));
  const uint64_t backward = submit(host_owner_, make_dock(host_, visitor_));
  for (int step = 0; step < 100; ++step) {
    deliver_all();
    advance_time(20ms);
  }
  EXPECT_EQ(std::set({get_code(forward), get_code(backward)}), std::set({kAccepted, v1::DOCKED}));
}

using IntentTest = PairWriteTest;

INSTANTIATE_TEST_SUITE_P(Shards, IntentTest, testing::Values(std::pair(1, 0), std::pair(1, 2)));

TEST_P(IntentTest, HoldsRequestsAndResolvedTimeAcrossReload) {
  const ClusterTime prepare_time = now_;
  const std::string grant =
      fmt::format("grant_goods < vessel_id: {} goods < good_id: 2 quantity: 1 > >", visitor_);
  submit(visitor_owner_, make_dock(visitor_, host_));
  const uint64_t held = submit(actor_, parse_text("take_control < vessel_id: {} >", visitor_));
  apply(actor_.shard, LoginTimeoutCommand{actor_.id, actor_.login_id});
  deliver(actor_.shard, ShardId(0));
  advance_time(1min);
  reload_all();
  EXPECT_FALSE(replies_.contains(held));
  EXPECT_EQ(get_shard(ShardId(0)).get_locks().get_resolved_time(), prepare_time);
  EXPECT_EQ(run_operator(ShardId(0), grant).error().code(), v1::OUTCOME_UNKNOWN);

  deliver_all();
  EXPECT_EQ(get_code(held), kAccepted);
  EXPECT_EQ(find_pilot(visitor_), PlayerId()) << "the control outlasted its login";
  EXPECT_EQ(find_head(visitor_)->pair_time, now_);
  EXPECT_EQ(get_shard(ShardId(0)).get_locks().get_resolved_time(), now_);
  EXPECT_FALSE(run_operator(ShardId(0), grant).has_error());
  EXPECT_EQ(get_quantity(visitor_, 2), 6U);
}

}  // namespace
}  // namespace subspace
