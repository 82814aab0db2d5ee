#include "model/history_errors.h"
#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

// Writes that depend on a vessel which they do not name. The player on shard 0 owns a visitor that
// is docked to a host on shard 1, and pilots both.
class ThirdVesselTest : public TestUniverse {
 protected:
  ThirdVesselTest() {
    EXPECT_EQ(run_text(player_, "dock < visitor_id: {} host_id: {} >", visitor_, host_), kAccepted);
    EXPECT_EQ(run_text(player_, "take_control < vessel_id: {} >", host_), kAccepted);
  }

  // The trade's messages reach the host's shard before the update, which moves the host away.
  v1::ErrorCode trade_after_unanswered_update() {
    constexpr std::string_view kOffer = "offer_id: 1 gives < good_id: 1 quantity: 1 >";
    TestPlayer seller = add_player(2);
    const VesselId shop = launch(
        seller,
        fmt::format("{} cargo < good_id: 1 quantity: 1 > offers < {} >", kOpenAccess, kOffer));
    v1::Request update = make_update(host_, get_time(player_), 1);
    update.mutable_update()->mutable_state()->mutable_motion()->set_z_mm(9'000'000);
    submit(player_, update);
    const uint64_t call =
        submit(player_, parse_text("trade < visitor_id: {} host_id: {} offer < {} > lot_count: 1 >",
                                   visitor_, shop, kOffer));
    deliver(player_.shard, seller.shard);
    deliver(seller.shard, host_owner_.shard);
    deliver_all();
    return get_code(call);
  }

  // Calls `interleave` with the shop, 50 ms after the carrier's read and 50 ms before the decision.
  v1::Reply trade_with_delay(const auto& interleave) {
    run_text(host_owner_, "release_control < vessel_id: {} >", host_);
    run_text(host_owner_, "take_control < vessel_id: {} >", host_);
    constexpr std::string_view kOffer = "offer_id: 1 gives < good_id: 1 quantity: 1 >";
    TestPlayer seller = add_player(2);
    const VesselId shop = launch(
        seller,
        fmt::format("{} cargo < good_id: 1 quantity: 1 > offers < {} >", kOpenAccess, kOffer));
    const uint64_t call =
        submit(player_, parse_text("trade < visitor_id: {} host_id: {} offer < {} > lot_count: 1 >",
                                   visitor_, shop, kOffer));
    deliver(player_.shard, seller.shard);
    deliver(seller.shard, host_owner_.shard);
    advance_time(50ms);
    interleave(seller, shop);
    advance_time(50ms);
    for (int round = 0; round < 10; ++round) {
      deliver_all();
      advance_time(100ms);
    }
    return replies_.at(call);
  }

  // Returns whether two trades from one carrier with a busy shop are decided at their first
  // attempt.
  bool run_overlapping_trades(bool is_piloted) {
    constexpr std::string_view kOffer = "offer_id: 1 gives < good_id: 1 quantity: 1 >";
    TestPlayer seller = add_player(2);
    const VesselId shop = launch(
        seller,
        fmt::format("{} cargo < good_id: 1 quantity: 2 > offers < {} >", kOpenAccess, kOffer));
    const VesselId carrier = launch(host_owner_, fmt::format("{} port_count: 2", kOpenAccess));
    std::array buyers = {add_player(0), add_player(0)};
    std::vector<v1::Request> trades;
    for (TestPlayer& buyer : buyers) {
      const VesselId visitor = launch(buyer);
      EXPECT_EQ(run_text(buyer, "dock < visitor_id: {} host_id: {} port: {} >", visitor, carrier,
                         trades.size()),
                kAccepted);
      trades.push_back(parse_text("trade < visitor_id: {} host_id: {} offer < {} > lot_count: 1 >",
                                  visitor, shop, kOffer));
    }
    // The second trade is one round trip of 300 ms behind the first.
    std::vector<uint64_t> calls = {submit(buyers[0], trades[0])};
    deliver(player_.shard, seller.shard);
    for (int round = 0; round < 3; ++round) {
      deliver(seller.shard, host_owner_.shard);
      if (round == 0) calls.push_back(submit(buyers[1], trades[1]));
      deliver(player_.shard, seller.shard);
      const std::string rename =
          fmt::format("rename_vessel < vessel_id: {} name: 'Ferry' >", carrier);
      EXPECT_EQ(run_operator(host_owner_.shard, rename).error().code(), kAccepted);
      if (is_piloted && round == 1)
        submit(host_owner_, make_update(carrier, get_time(host_owner_), 1));
      advance_time(300ms);
      submit(seller, parse_text("rename < vessel_id: {} name: 'Shop' >", shop));
      deliver(host_owner_.shard, seller.shard);
    }
    deliver(seller.shard, player_.shard);
    const bool are_decided = replies_.contains(calls[0]) && replies_.contains(calls[1]);
    reload_all();
    deliver_all();
    EXPECT_EQ(get_shard(host_owner_.shard).get_locks().get_lock_count(), 0U);
    return are_decided;
  }

  void move_carrier_away() {
    v1::Request update = make_update(host_, get_time(host_owner_), 1);
    update.mutable_update()->mutable_state()->mutable_motion()->set_z_mm(9'000'000);
    EXPECT_EQ(get_code(submit(host_owner_, update)), kAccepted);
  }

  // Lets 50 ms pass between the read of the host and the decision.
  v1::Reply detach_with_reading(std::optional<UniverseTime> read_time) {
    const uint64_t call = submit(player_, parse_text("detach < visitor_id: {} >", visitor_));
    advance_time(50ms);
    apply(player_.shard,
          HostReadingCommand{{player_.id, player_.client_id, player_.last_request_id},
                             {kHome, host_, find_head(host_)->motion, {}, read_time}});
    deliver_all();
    return replies_.at(call);
  }

  TestPlayer player_ = add_player(0);
  TestPlayer host_owner_ = add_player(1);
  VesselId host_ = launch_unpiloted(host_owner_, fmt::format("{} port_count: 1", kOpenAccess));
  VesselId visitor_ = launch(player_);
};

TEST_F(ThirdVesselTest, TradeDoesNotOvertakeAnUpdateOfTheCarrier) {
  EXPECT_EQ(trade_after_unanswered_update(), v1::OUT_OF_RANGE);
}

TEST_F(ThirdVesselTest, TradeOfVersion2OvertakesAnUpdateOfTheCarrier) {
  command_version_ = 2;
  EXPECT_EQ(trade_after_unanswered_update(), kAccepted);
}

TEST_F(ThirdVesselTest, TradePrecedesAnUpdateThatFollowsTheReadOfItsCarrier) {
  const v1::Reply reply = trade_with_delay([&](TestPlayer&, VesselId) { move_carrier_away(); });
  EXPECT_FALSE(reply.has_error());
  EXPECT_LT(reply.write().stamp(), find_head(host_)->stamp.value);
}

TEST_F(ThirdVesselTest, TradeOfVersion2IsStampedAtItsDecision) {
  command_version_ = 2;
  const v1::Reply reply = trade_with_delay([&](TestPlayer&, VesselId) { move_carrier_away(); });
  EXPECT_GT(reply.write().stamp(), find_head(host_)->stamp.value);
}

TEST_F(ThirdVesselTest, TradeReadsItsCarrierAgainAfterAWriteToItsHost) {
  const v1::Reply reply = trade_with_delay([&](TestPlayer& seller, VesselId shop) {
    move_carrier_away();
    EXPECT_EQ(get_code(submit(seller, make_update(shop, get_time(seller), 1))), kAccepted);
  });
  EXPECT_EQ(reply.error().code(), v1::OUT_OF_RANGE);
}

TEST_F(ThirdVesselTest, TradeGetsNotFoundIfItsHostIsRemovedAfterTheReadOfItsCarrier) {
  v1::VesselVersion removal;
  const v1::Reply reply = trade_with_delay([&](TestPlayer& seller, VesselId shop) {
    removal.set_stamp(get_time(seller).value);
    EXPECT_EQ(get_code(submit(seller, parse_text("remove < vessel_id: {} >", shop))), kAccepted);
  });
  ASSERT_TRUE(is_provisional_error(reply.error()));
  EXPECT_EQ(finalize_error(reply.error(), &removal).code(), v1::NOT_FOUND);
}

TEST_F(ThirdVesselTest, TradeWithABusyHostHoldsBackItsCarrierInsteadOfStarving) {
  const v1::Reply reply = trade_with_delay([&](TestPlayer& seller, VesselId shop) {
    const auto write_and_decide = [&] {
      advance_time(10ms);
      submit(seller, parse_text("rename < vessel_id: {} name: 'Shop' >", shop));
      deliver(host_owner_.shard, seller.shard);
    };
    write_and_decide();
    deliver(seller.shard, host_owner_.shard);
    submit(host_owner_, make_update(host_, get_time(host_owner_), 1));
    write_and_decide();
    EXPECT_EQ(find_head(shop)->write_kind, v1::WRITE_KIND_TRADE);
    EXPECT_EQ(find_head(host_)->write_kind, v1::WRITE_KIND_DOCK);
    reload_all();
  });
  EXPECT_FALSE(reply.has_error());
  EXPECT_EQ(find_head(host_)->write_kind, v1::WRITE_KIND_UPDATE);
  EXPECT_EQ(get_shard(host_owner_.shard).get_locks().get_lock_count(), 0U);
}

TEST_F(ThirdVesselTest, TradesFromOneCarrierShareItsIntent) {
  EXPECT_TRUE(run_overlapping_trades(false));
}

TEST_F(ThirdVesselTest, TradesFromAPilotedCarrierNeedNoRetry) {
  EXPECT_TRUE(run_overlapping_trades(true));
}

TEST_F(ThirdVesselTest, DetachNoticePrecedesTheNextDock) {
  TestPlayer guest = add_player(0);
  const VesselId station = launch(host_owner_, fmt::format("{} port_count: 1", kOpenAccess));
  const VesselId ship = launch(player_, kOpenAccess);
  const v1::Request dock = parse_text("dock < visitor_id: {} host_id: {} >", ship, station);
  EXPECT_FALSE(run(player_, dock).has_error());
  const uint64_t detach_call = submit(player_, parse_text("detach < visitor_id: {} >", ship));
  apply(player_.shard,
        HostReadingCommand{{player_.id, player_.client_id, player_.last_request_id},
                           {kHome, station, find_head(station)->motion, {}, get_time(player_)}});
  ASSERT_EQ(find_head(ship)->write_kind, v1::WRITE_KIND_DETACH);
  ASSERT_FALSE(replies_.contains(detach_call));
  // Only the notice frees the station's single port.
  EXPECT_FALSE(run(guest, dock).has_error());
}

TEST_F(ThirdVesselTest, DetachIsStampedAtItsReadingOrRefused) {
  const UniverseTime dock_stamp = get_time(player_);
  EXPECT_EQ(detach_with_reading(dock_stamp - 1ms).error().code(), v1::UNAVAILABLE);
  EXPECT_EQ(detach_with_reading(dock_stamp + 1h).error().code(), v1::UNAVAILABLE);
  EXPECT_EQ(detach_with_reading(std::nullopt).error().code(), v1::UNAVAILABLE);
  advance_time(1min);
  EXPECT_EQ(detach_with_reading(dock_stamp).error().code(), v1::UNAVAILABLE);
  const UniverseTime read_time = get_time(player_);
  EXPECT_EQ(detach_with_reading(read_time).write().stamp(), read_time.value);
}

TEST_F(ThirdVesselTest, DetachOfVersion2IsStampedAtItsDecision) {
  command_version_ = 2;
  const UniverseTime read_time = get_time(player_);
  EXPECT_EQ(detach_with_reading(read_time).write().stamp(), (read_time + 50ms).value);
  const ClusterTime pair_time = find_head(host_)->pair_time;
  EXPECT_EQ(run_text(host_owner_, "set_offers < vessel_id: {} >", host_), kAccepted);
  EXPECT_EQ(find_head(host_)->pair_time, pair_time);
}

// Two buyers on shard 0 and a busy shop on shard 2 are docked to three carriers on shard 1. The
// parameter is the index of the shop's carrier, in order of id. A pilot updates that one.
class SharedCarrierTest : public TestUniverse, public testing::WithParamInterface<size_t> {
 protected:
  // Runs until the first trade has locked the shop's carrier. The second is one round behind.
  SharedCarrierTest() {
    constexpr std::string_view kOffer =
        "offer_id: 1 gives < good_id: 1 quantity: 1 > is_standing: true";
    const VesselId shop = launch(
        seller_,
        fmt::format("{} kind: VESSEL_KIND_STATION cargo < good_id: 1 quantity: 2 > offers < {} >",
                    kOpenAccess, kOffer));
    std::vector<std::pair<TestPlayer, VesselId>> buyers;
    for (size_t index = 0; index < 3; ++index) {
      const VesselId carrier = launch(pilot_, fmt::format("{} port_count: 1", kOpenAccess));
      if (index == GetParam()) {
        shop_carrier_ = carrier;
        dock_vessel(seller_, shop, carrier);
      } else {
        auto& [buyer, ship] = buyers.emplace_back(add_player(0), VesselId());
        ship = launch(buyer);
        dock_vessel(buyer, ship, carrier);
      }
    }
    shop_write_ = parse_text("rename < vessel_id: {} name: 'Shop' >", shop);
    for (auto& [buyer, ship] : buyers) {
      trade_calls_.push_back(
          submit(buyer, parse_text("trade < visitor_id: {} host_id: {} offer < {} > lot_count: 1 >",
                                   ship, shop, kOffer)));
      deliver(buyer.shard, seller_.shard);
      if (trade_calls_.size() == 1) deliver(seller_.shard, pilot_.shard);
    }
    const auto is_locked = [&] {
      return get_shard(pilot_.shard).get_locks().is_locked(shop_carrier_);
    };
    for (int round = 0; round < 3 && !is_locked(); ++round) run_round();
    EXPECT_TRUE(is_locked());
  }

  void dock_vessel(TestPlayer& owner, VesselId visitor, VesselId host) {
    EXPECT_EQ(run_text(owner, "dock < visitor_id: {} host_id: {} >", visitor, host), kAccepted);
  }

  // Before they arrive, the pilot sends an update, 300 ms pass and the shop is written.
  void deliver_carrier_reads() {
    v1::Request update = make_update(shop_carrier_, get_time(pilot_), ++pilot_.last_update_number);
    update.mutable_update()->mutable_state()->mutable_motion()->set_z_mm(carrier_z_mm_);
    submit(pilot_, update);
    advance_time(300ms);
    submit(seller_, shop_write_);
    deliver(pilot_.shard, seller_.shard);
  }

  void run_round() {
    deliver_carrier_reads();
    deliver(seller_.shard, pilot_.shard);
    reload_all();
  }

  // The buyers' shard gets no message before the last round, so no attempt is repeated.
  std::vector<v1::ErrorCode> finish_first_attempts() {
    for (int round = 0; round < 4; ++round) run_round();
    deliver(seller_.shard, ShardId(0));
    std::vector<v1::ErrorCode> codes;
    for (const uint64_t call : trade_calls_) {
      if (replies_.contains(call)) codes.push_back(get_code(call));
    }
    deliver_all();
    EXPECT_EQ(get_shard(pilot_.shard).get_locks().get_lock_count(), 0U);
    return codes;
  }

  TestPlayer pilot_ = add_player(1);
  TestPlayer seller_ = add_player(2);
  VesselId shop_carrier_;
  int64_t carrier_z_mm_ = 0;
  v1::Request shop_write_;
  std::vector<uint64_t> trade_calls_;
};

TEST_P(SharedCarrierTest, TradesWithTwoCarriersNeedNoRetry) {
  EXPECT_EQ(finish_first_attempts(), (std::vector{kAccepted, kAccepted}));
}

TEST_P(SharedCarrierTest, HeldReadFollowsTheWaitingUpdates) {
  carrier_z_mm_ = 9'000'000;
  EXPECT_EQ(finish_first_attempts(), (std::vector{kAccepted, v1::OUT_OF_RANGE}));
}

TEST_P(SharedCarrierTest, ReadStopsWaitingForAStalledIntent) {
  deliver_carrier_reads();
  const auto get_position = [&] {
    return get_shard(pilot_.shard).get_mailboxes().get_position(seller_.shard);
  };
  const uint64_t sent_count = get_position().last_sent_sequence;
  // The second trade's query arrives, but not the first trade's decision.
  const Mailboxes& source = get_shard(seller_.shard).get_mailboxes();
  apply(pilot_.shard,
        source.make_delivery(pilot_.shard, get_position().last_received_sequence + 1, 1));
  reload_all();
  advance_time(700ms);
  EXPECT_EQ(get_position().last_sent_sequence, sent_count);
  advance_time(1ms);
  EXPECT_EQ(get_position().last_sent_sequence, sent_count + 1);
  for (int round = 0; round < 10; ++round) {
    deliver_all();
    advance_time(100ms);
  }
  for (const uint64_t call : trade_calls_) EXPECT_EQ(get_code(call), kAccepted);
}

INSTANTIATE_TEST_SUITE_P(CarrierOrders, SharedCarrierTest, testing::Values(0, 2));

}  // namespace
}  // namespace subspace
