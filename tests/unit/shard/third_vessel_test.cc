#include <gtest/gtest-spi.h>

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
    EXPECT_EQ(get_shard(host_owner_.shard).get_pair_writes().get_intent_count(), 0U);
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
  EXPECT_EQ(get_shard(host_owner_.shard).get_pair_writes().get_intent_count(), 0U);
}

TEST_F(ThirdVesselTest, TradesFromOneCarrierShareItsIntent) {
  EXPECT_TRUE(run_overlapping_trades(false));
}

// An expected failure; see "Known issues" in the README.
TEST_F(ThirdVesselTest, TradesFromAPilotedCarrierNeedNoRetry) {
  const bool are_decided = run_overlapping_trades(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_decided), "are_decided");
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

}  // namespace
}  // namespace subspace
