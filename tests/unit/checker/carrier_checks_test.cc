#include "checker_fixture.h"

namespace subspace::checker {
namespace {

// Vessel 7 is docked to vessel 8, and vessel 9 is nearby.
class CarrierTest : public CheckerTest {
 protected:
  CarrierTest() {
    versions_ = {get_launch(), launch_vessel(8, 0), launch_vessel(9, 0), visitor_,
                 make_paired_version(8, 7, "DOCK", kPorts)};
    call(1, "dock { visitor_id: 7 host_id: 8 }",
         "write { vessel_id: 7 sequence: 2 stamp: 2000 partner_sequence: 2 }");
  }

  void move_carrier(int64_t offset_m) {
    call(1, make_update(8, 2000, offset_m), "write { sequence: 3 }");
    versions_.push_back({8, 3, 2000, offset_m, "", kPorts});
  }

  static constexpr const char* kPorts = "occupied_ports { visitor_id: 7 }";
  static constexpr const char* kTrade =
      "trade { visitor_id: 7 host_id: 9 lot_count: 1 offer { gives { good_id: 1 quantity: 2 } } }";
  const TestVersion visitor_ = make_paired_version(7, 8, "DOCK", "host_id: 8");
  std::vector<TestVersion> versions_;
};

INSTANTIATE_TEST_SUITE_P(Histories, CarrierTest, testing::Bool());

TEST_P(CarrierTest, TradeIsWithinRangeOfTheCarrier) {
  versions_[2].attributes = "offers { gives { good_id: 1 quantity: 2 } }";
  move_carrier(is_faulty() ? 2501 : 2500);
  call(1, kTrade, "write { vessel_id: 7 sequence: 3 stamp: 2000 partner_sequence: 2 }");
  versions_.emplace_back(make_paired_version(7, 9, "TRADE", "host_id: 8", 12)).sequence = 3;
  versions_.push_back({9, 2, 2000, 0,
                       "write_kind: WRITE_KIND_TRADE actor_id: 1 partner_id: 7 partner_sequence: 3 "
                       "state_age_ms: 1000",
                       "", 8});
  expect_violations({"write-rules"}, versions_);
}

TEST_P(CarrierTest, OnlyATradeHasAParadoxOfTheCarrier) {
  log_in(2, 2000);
  call(1, "sync { latest: true }", "error { code: OUTCOME_UNKNOWN }");
  log_in(1, 9000);
  call(1, make_update(8, 9000, 0), "write { sequence: 3 }");
  versions_.push_back({8, 3, 9000, 0, "", kPorts});
  call(2, is_faulty() ? "dock { visitor_id: 7 host_id: 9 }" : kTrade,
       "error { code: PARADOX vessel_id: 8 earliest_time: 9000 }");
  expect_violations({"true-refusal"}, versions_);
}

TEST_P(CarrierTest, DetachContinuesFromTheHostsVersionAtItsOwnStamp) {
  const std::string open_host =
      fmt::format("access {{ piloting {{ everyone: true }} }} {}", kPorts);
  versions_[1].attributes = "access { piloting { everyone: true } }";
  versions_[4].attributes = open_host;
  log_in(2, 2005);
  call(2, "take_control { vessel_id: 8 }", "");
  call(2, make_update(8, 2005, 100), "write { sequence: 3 }");
  versions_.push_back({8, 3, 2005, 100, "", open_host});
  send(1, "request_id: 90 detach { visitor_id: 7 }");
  receive(1,
          "universe_time: 2010 replies { request_id: 90 write { vessel_id: 7 sequence: 3 stamp: "
          "2010 } }");
  versions_.push_back(
      {7, 3, 2010, is_faulty() ? 0 : 100, "write_kind: WRITE_KIND_DETACH actor_id: 1"});
  expect_violations({"write-rules"}, versions_);
}

TEST_P(CarrierTest, VisitorIsListedOnlyUnderTheCarriersBody) {
  call(1, fmt::format("list_vessels {{ body_id: {} }}", is_faulty() ? 5 : 4),
       "vessels { next_after_vessel_id: 7 vessels { time: 2000 status: VESSEL_STATUS_DOCKED " +
           visitor_.to_text("version") + "}}");
  expect_violations({"complete-view"}, versions_);
}

}  // namespace
}  // namespace subspace::checker
