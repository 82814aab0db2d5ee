#include <span>

#include "checker_fixture.h"

namespace subspace::checker {

INSTANTIATE_TEST_SUITE_P(, CheckerTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Faulty" : "Correct";
});

namespace {

constexpr const char* kPairedWriteResult =
    "write { vessel_id: 7 sequence: 2 stamp: 2000 partner_sequence: 2 }";

TEST_P(CheckerTest, AcknowledgedUpdateReadsBack) {
  const TestVersion update = update_vessel(2, 1500, 5);
  if (!is_faulty()) read_back(update.to_text());
  expect_violations({"durable"}, {get_launch()});
}

TEST_P(CheckerTest, UpdateReadsBackUnaltered) {
  update_vessel(2, 1500, 5);
  expect_violations({"durable"}, {get_launch(), {7, 2, 1500, is_faulty() ? 6 : 5}});
}

TEST_P(CheckerTest, RefusedUpdateHasNoEffect) {
  call(1, make_update(7, 1500, 5),
       is_faulty() ? "error { code: UNAVAILABLE }" : "error { code: OUTCOME_UNKNOWN }");
  expect_violations({"durable"}, {get_launch(), {7, 2, 1500, 5}});
}

TEST_P(CheckerTest, OnlyAnEventOfAnUnrecordedPlayerNeedsNoRequestInASample) {
  options.is_record_complete = false;
  options.has_unrecorded_players = true;
  const std::string event = fmt::format(
      "write_kind: WRITE_KIND_SET_OFFERS state_age_ms: 500 actor_id: {}", is_faulty() ? 1 : 2);
  expect_violations({"durable"}, {get_launch(), {7, 2, 1500, 0, event}});
}

TEST_P(CheckerTest, SampleStillRequiresItsAcknowledgedUpdates) {
  options.is_record_complete = false;
  options.has_unrecorded_players = true;
  const TestVersion update = update_vessel(2, 1500, 5);
  if (!is_faulty()) read_back(update.to_text());
  expect_violations({"durable"}, {get_launch()});
}

TEST_P(CheckerTest, UnknownUpdateMayBeLostUnlessSeen) {
  send(1, make_update(7, 1500, 5));
  if (is_faulty()) receive(1, TestVersion{7, 2, 1500, 5}.to_text("tracked_versions"));
  expect_violations({"durable"}, {get_launch()});
}

TEST_P(CheckerTest, UnknownLaunchCreatesAtMostOneVessel) {
  TestVersion launch = launch_vessel(8, 50, false);
  if (is_faulty()) read_back(launch.to_text());
  launch.vessel_id = 9;
  expect_violations({"durable"}, {get_launch(), launch});
}

TEST_P(CheckerTest, RetryOnAnotherConnectionHasOneEffect) {
  send(1, "request_id: 90 " + make_update(7, 1500, 5));
  log_in(1, 2000);
  call(1, "request_id: 90 " + make_update(7, 1500, 5), "write {}");
  if (is_faulty()) read_back(TestVersion{7, 3, 1500, 5}.to_text());
  expect_violations({"once"}, {get_launch(), {7, 2, 1500, 5}});
}

TEST_P(CheckerTest, RequestIdIsRememberedForRequestRetention) {
  send(1, "request_id: 90 " + make_update(7, 1500, 5));
  advance_real_time(is_faulty() ? 9min : 10min);
  call(1, "request_id: 90 " + make_update(7, 1500, 5), "write { sequence: 3 }");
  expect_violations({"once"}, {get_launch(), {7, 2, 1500, 5}, {7, 3, 1500, 5}});
}

TEST_P(CheckerTest, AcknowledgementWithoutSequenceReadsBack) {
  call(1, make_update(7, 1500, 5), "write {}");
  if (!is_faulty()) read_back(TestVersion{7, 2, 1500, 5}.to_text());
  expect_violations({"durable"}, {get_launch()});
}

TEST_P(CheckerTest, RetryOfAcknowledgedWriteIsNotRefused) {
  const std::string request = "request_id: 90 " + make_update(7, 1500, 5);
  call(1, request, "write { sequence: 2 }");
  call(1, request, is_faulty() ? "error { code: NOT_PILOT }" : "write {}");
  expect_violations({"once"}, {get_launch(), {7, 2, 1500, 5}});
}

TEST_P(CheckerTest, StampsDoNotDecrease) {
  expect_violations({"no-rewrite"}, {get_launch(), update_vessel(2, is_faulty() ? 999 : 1000, 5)});
}

TEST_P(CheckerTest, DetailIsKeptForExactRetention) {
  update_vessel(2, 1200, 5);
  const TestVersion head = update_vessel(3, 1500, 6);
  advance_real_time(is_faulty() ? 9min : 10min);
  expect_violations({"durable"}, {get_launch(), head});
}

TEST_P(CheckerTest, ThinnedHistoryStaysWithinTolerance) {
  settings = "exact_retention_ms: 0";
  update_vessel(2, 1200, is_faulty() ? 26 : 24);
  expect_violations({"history-bound"}, {get_launch(), update_vessel(3, 1500, 100)});
}

TEST_P(CheckerTest, DetailPrecedesDroppedVersionOnlyAtPageBoundary) {
  settings = "exact_retention_ms: 0";
  const std::string first_page = to_text({get_launch(), update_vessel(2, 1100, 20)});
  update_vessel(3, 1200, -20);
  const TestVersion head = update_vessel(4, 1500, 100);
  if (is_faulty()) {
    read_back(first_page + head.to_text());
  } else {
    read_back(first_page + "has_more_versions: true");
    read_back(head.to_text());
  }
  expect_violations({"history-bound"}, {});
}

TEST_P(CheckerTest, KeyframeBeforePageBoundaryBoundsDroppedVersion) {
  settings = "exact_retention_ms: 0";
  read_back(to_text({get_launch(), update_vessel(2, 1100, 20)}) + "has_more_versions: true");
  update_vessel(3, 1200, is_faulty() ? -26 : -24);
  expect_violations({"history-bound"}, {update_vessel(4, 1500, 100)});
}

TEST_P(CheckerTest, KeyframeBeforePageBoundaryBoundsReturnedDetail) {
  settings = "exact_retention_ms: 0";
  const TestVersion page_end = update_vessel(2, 1100, is_faulty() ? 26 : 24);
  read_back(to_text({get_launch(), page_end}) + "has_more_versions: true");
  update_vessel(3, 1200, -20);
  expect_violations({"history-bound"}, {update_vessel(4, 1500, 100)});
}

TEST_P(CheckerTest, VersionInEffectAtCleanupFloorIsKept) {
  expect_violations({"durable"}, {update_vessel(2, 1500, 100)},
                    is_faulty() ? "cleanup_floor: 1499" : "cleanup_floor: 1500");
}

TEST_P(CheckerTest, DockWritesBothVessels) {
  const TestVersion host = launch_vessel(8, 0);
  send(1, "dock { visitor_id: 7 host_id: 8 }");
  if (!is_faulty()) {
    read_back(make_paired_version(8, 7, "DOCK", "occupied_ports { visitor_id: 7 }").to_text());
  }
  expect_violations({"durable"},
                    {get_launch(), host, make_paired_version(7, 8, "DOCK", "host_id: 8")});
}

TEST_P(CheckerTest, PortHoldsOneVessel) {
  const TestVersion host = launch_vessel(8, 0);
  send(1, "dock { visitor_id: 7 host_id: 8 }");
  const std::string other_visitor = is_faulty() ? "occupied_ports { visitor_id: 9 }" : "";
  expect_violations(
      {"conservation"},
      {get_launch(), host, make_paired_version(7, 8, "DOCK", "host_id: 8"),
       make_paired_version(8, 7, "DOCK", other_visitor + "occupied_ports { visitor_id: 7 }")});
}

TEST_P(CheckerTest, DockIsWithinRange) {
  const TestVersion launch = launch_vessel(8, is_faulty() ? 201 : 200);
  send(1, "dock { visitor_id: 7 host_id: 8 }");
  TestVersion host = make_paired_version(8, 7, "DOCK", "occupied_ports { visitor_id: 7 }");
  host.offset_m = launch.offset_m;
  expect_violations({"write-rules"},
                    {get_launch(), launch, host, make_paired_version(7, 8, "DOCK", "host_id: 8")});
}

TEST_P(CheckerTest, WriterIsWithinLeadLimit) {
  TestVersion launch = get_launch();
  launch.attributes =
      "access { piloting { everyone: true } lead_limit_ms: 50 } owner_subspace_id: 2000";
  const int64_t stamp = is_faulty() ? 5000 : 2050;
  log_in(2, stamp);
  // An advance excuses a lead only up to its target.
  log_in(kOperator, 0);
  call(kOperator, "operator_request { advance_idle_accounts { time: 2000 } }", "");
  call(2, "take_control { vessel_id: 7 }", "");
  call(2, make_update(7, stamp, 5), "write { sequence: 2 }");
  expect_violations({"write-rules"}, {launch, {7, 2, stamp, 5, "", launch.attributes}});
}

TEST_P(CheckerTest, TradeConservesGoods) {
  const TestVersion host = launch_vessel(8, 0);
  send(
      1,
      "trade { visitor_id: 7 host_id: 8 lot_count: 2 offer { gives { good_id: 1 quantity: 2 } } }");
  expect_violations({"conservation"},
                    {get_launch(), host, make_paired_version(7, 8, "TRADE", "", 14),
                     make_paired_version(8, 7, "TRADE", "", is_faulty() ? 7 : 6)});
}

TEST_P(CheckerTest, ViewShowsBothHalvesOfDock) {
  const TestVersion launch = launch_vessel(8, 0);
  receive_landing(1, {get_launch(), launch});
  send(1, "dock { visitor_id: 7 host_id: 8 }");
  const TestVersion visitor = make_paired_version(7, 8, "DOCK", "host_id: 8");
  const TestVersion host = make_paired_version(8, 7, "DOCK", "occupied_ports { visitor_id: 7 }");
  receive(1, "view {" + visitor.to_text() + (is_faulty() ? "" : host.to_text()) + "}");
  expect_violations({"complete-view"}, {get_launch(), launch, visitor, host});
}

TEST_P(CheckerTest, SecondPilotTakesControlFirst) {
  TestVersion launch = get_launch();
  launch.attributes = "access { piloting { everyone: true } }";
  log_in(2, 2000);
  call(2, "take_control { vessel_id: 7 }", is_faulty() ? "error { code: PILOTED }" : "");
  call(2, make_update(7, 1500, 5), "write { sequence: 2 }");
  expect_violations({"conservation"}, {launch, {7, 2, 1500, 5, "", launch.attributes}});
}

TEST_P(CheckerTest, WriterHasAccess) {
  TestVersion launch = get_launch();
  launch.attributes =
      fmt::format("access {{ piloting {{ player_ids: {} }} }}", is_faulty() ? 3 : 2);
  log_in(2, 2000);
  call(2, "take_control { vessel_id: 7 }", "");
  call(2, make_update(7, 1500, 5), "write { sequence: 2 }");
  expect_violations({"write-rules"}, {launch, {7, 2, 1500, 5, "", launch.attributes}});
}

TEST_P(CheckerTest, ExpectedSequenceHolds) {
  call(1, make_update(7, 1500, 5, is_faulty() ? "expected_sequence: 5" : "expected_sequence: 1"),
       "write { sequence: 2 }");
  expect_violations({"write-rules"}, {get_launch(), {7, 2, 1500, 5}});
}

TEST_P(CheckerTest, StampIsNotAfterWritersTime) {
  expect_violations({"write-rules"},
                    {get_launch(), update_vessel(2, is_faulty() ? 2001 : 2000, 5)});
}

TEST_P(CheckerTest, StampIsNotOlderThanMaxStampAge) {
  advance_real_time(20s);
  receive(1, "universe_time: 22000");
  expect_violations({"write-rules"},
                    {get_launch(), update_vessel(2, is_faulty() ? 11'999 : 12'000, 5)});
}

TEST_P(CheckerTest, StampIsNotBeforeLastSync) {
  call(1, "sync { latest: true }",
       "clock { clock { start_time: 9000 rate: 1 } time: 9000 subspace_id: 9000 }");
  receive(1, "universe_time: 9000 clock { start_time: 9000 rate: 1 }");
  expect_violations({"write-rules"},
                    {get_launch(), update_vessel(2, is_faulty() ? 8999 : 9000, 5)});
}

TEST_P(CheckerTest, WriterSharesSubspaceOfPilot) {
  TestVersion launch = get_launch();
  launch.attributes = "access { piloting { everyone: true } }";
  log_in(2, is_faulty() ? 1999 : 2000);
  receive(2, "universe_time: 2000");
  call(2, "change_definition { vessel_id: 7 }", "write { vessel_id: 7 sequence: 2 stamp: 2000 }");
  update_vessel(3, 2000, 5);
  expect_violations(
      {"write-rules"},
      {launch,
       {7, 2, 2000, 0, "write_kind: WRITE_KIND_CHANGE_DEFINITION actor_id: 2 state_age_ms: 1000",
        launch.attributes},
       {7, 3, 2000, 5, "", launch.attributes}});
}

TEST_P(CheckerTest, TradeMatchesOffer) {
  TestVersion host = launch_vessel(8, 0);
  host.attributes =
      fmt::format("offers {{ gives {{ good_id: 1 quantity: {} }} }}", is_faulty() ? 1 : 2);
  call(1,
       "trade { visitor_id: 7 host_id: 8 lot_count: 1 offer { gives { good_id: 1 quantity: 2 } } }",
       kPairedWriteResult);
  expect_violations({"write-rules"},
                    {get_launch(), host, make_paired_version(7, 8, "TRADE", "", 12),
                     make_paired_version(8, 7, "TRADE", "", 8)});
}

TEST_P(CheckerTest, PayingWithAnotherPlayersCargoNeedsMoreThanAPublicGrant) {
  TestVersion visitor = get_launch();
  visitor.attributes = fmt::format("access {{ piloting {{ everyone: true }} trading {{ {} }} }}",
                                   is_faulty() ? "everyone: true" : "player_ids: 2");
  TestVersion host = launch_vessel(8, 0);
  const std::string host_access = "access { trading { everyone: true } }";
  host.attributes = host_access + "offers { takes { good_id: 1 quantity: 2 } }";
  log_in(2, 2000);
  call(2,
       "trade { visitor_id: 7 host_id: 8 lot_count: 1 offer { takes { good_id: 1 quantity: 2 } } }",
       kPairedWriteResult);
  std::vector versions = {visitor, host, make_paired_version(7, 8, "TRADE", visitor.attributes, 8),
                          make_paired_version(8, 7, "TRADE", host_access, 12)};
  for (TestVersion& trade : std::span(versions).last(2))
    trade.event.replace(trade.event.find("actor_id: 1"), 11, "actor_id: 2");
  expect_violations({"write-rules"}, versions);
}

TEST_P(CheckerTest, DockIsRefusedDuringWarp) {
  const TestVersion host = launch_vessel(8, 0);
  send(1, "warp { rate: 10 }");
  receive(1, fmt::format("clock {{ start_time: 1990 rate: 10 stop_time: {} }}",
                         is_faulty() ? 2010 : 2000));
  call(1, "dock { visitor_id: 7 host_id: 8 }", kPairedWriteResult);
  expect_violations({"write-rules"},
                    {get_launch(), host, make_paired_version(7, 8, "DOCK", "host_id: 8"),
                     make_paired_version(8, 7, "DOCK", "occupied_ports { visitor_id: 7 }")});
}

TEST_P(CheckerTest, ParadoxHasWitness) {
  log_in(2, 500);
  call(2, "remove { vessel_id: 7 }",
       fmt::format("error {{ code: PARADOX vessel_id: 7 earliest_time: {} }}",
                   is_faulty() ? 1001 : 1000));
  expect_violations({"true-refusal"}, {get_launch()});
}

TEST_P(CheckerTest, ParadoxComesFromLaterSubspace) {
  log_in(2, is_faulty() ? 2000 : 1999);
  receive(1, "universe_time: 2010");
  const TestVersion update = update_vessel(2, 2010, 5);
  call(2, "remove { vessel_id: 7 }", "error { code: PARADOX vessel_id: 7 earliest_time: 2010 }");
  expect_violations({"true-refusal"}, {get_launch(), update});
}

TEST_P(CheckerTest, StaleHasWitness) {
  call(1, make_update(7, is_faulty() ? 1000 : 999, 5),
       "error { code: STALE " + get_launch().to_text("current_version") + "}");
  expect_violations({"true-refusal"}, {get_launch()});
}

TEST_P(CheckerTest, NotFoundIsTrueAtPlayersTime) {
  log_in(2, is_faulty() ? 1000 : 999);
  call(2, "get_vessel { vessel_id: 7 }", "error { code: NOT_FOUND }");
  expect_violations({"true-refusal"}, {get_launch()});
}

TEST_P(CheckerTest, ServerAcceptsSomeUpdates) {
  for (int index = 0; index < 20; ++index) {
    call(1, make_update(7, 1100 + index, 5), "error { code: UNAVAILABLE }");
  }
  if (!is_faulty()) read_back(update_vessel(2, 1500, 5).to_text());
  expect_violations({"liveness"}, {get_launch()});
}

TEST_P(CheckerTest, NoIntentRemains) {
  expect_violations({"liveness"}, {get_launch()}, is_faulty() ? "intent_count: 1" : "");
}

}  // namespace
}  // namespace subspace::checker
