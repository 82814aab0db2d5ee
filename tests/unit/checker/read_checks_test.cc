#include "checker_fixture.h"

namespace subspace::checker {
namespace {

constexpr const char* kReadChannel = "read_chat { channel { name: 'all' } }";

std::string make_chat_send(const std::string& text) {
  return "send_chat { channel { name: 'all' } text: '" + text + "' }";
}

std::string make_chat_message(const std::string& field, int sequence, const std::string& text) {
  return fmt::format("{} {{ channel {{ name: 'all' }} sequence: {} sender_id: 1 text: '{}' }}",
                     field, sequence, text);
}

std::string make_chat_page(const std::vector<std::string>& texts) {
  std::string page = fmt::format("chat {{ sequence: {} ", texts.size());
  int sequence = 0;
  for (const std::string& text : texts) page += make_chat_message("messages", ++sequence, text);
  return page + "}";
}

TEST_P(CheckerTest, TimeDoesNotDecreaseOnConnection) {
  receive(1, is_faulty() ? "universe_time: 1999" : "universe_time: 2000");
  expect_violations({"monotonic"}, {get_launch()});
}

TEST_P(CheckerTest, TimeDoesNotDecreaseAcrossLogins) {
  if (is_faulty()) receive(1, "universe_time: 2001");
  log_in(1, 2000);
  expect_violations({"monotonic"}, {get_launch()});
}

TEST_P(CheckerTest, ClockDoesNotOutrunRealTime) {
  advance_real_time(is_faulty() ? 50s : 60s);
  receive(1, "universe_time: 62000");
  expect_violations({"clock-rules"}, {get_launch()});
}

TEST_P(CheckerTest, RefusedSyncDoesNotMovePlayer) {
  call(1, "sync { latest: true }",
       is_faulty() ? "error { code: UNAVAILABLE }" : "error { code: OUTCOME_UNKNOWN }");
  log_in(1, 9000);
  expect_violations({"clock-rules"}, {get_launch()});
}

TEST_P(CheckerTest, LoginStatesNoSubspaceBeyondAnUnreadGrant) {
  const uint64_t request_id = send(1, "sync { latest: true }");
  log_in(1, is_faulty() ? 9001 : 8999);
  receive(1, fmt::format("replies {{ request_id: {} clock {{ clock {{ start_time: 9000 rate: 1 }} "
                         "time: 9000 subspace_id: 9000 }} }}",
                         request_id));
  expect_violations({"clock-rules"}, {get_launch()});
}

TEST_P(CheckerTest, SyncRespectsMaxTime) {
  call(1, fmt::format("sync {{ latest: true max_time: {} }}", is_faulty() ? 8999 : 9000),
       "clock { clock { start_time: 9000 rate: 1 } time: 9000 subspace_id: 9000 }");
  expect_violations({"clock-rules"}, {get_launch()});
}

TEST_P(CheckerTest, WarpStopsAtCeiling) {
  log_in(kOperator, 0);
  call(kOperator, "operator_request { set_event { name: 'event' } }",
       fmt::format(
           "operator_result {{ subspaces {{ subspaces {{ subspace_id: {} is_ceiling: true }} }} }}",
           is_faulty() ? 2899 : 2900));
  call(
      1, "warp { rate: 10 stop_time: 3000 }",
      "clock { clock { start_time: 2000 rate: 10 stop_time: 3000 } time: 2000 subspace_id: 2900 }");
  expect_violations({"clock-rules"}, {get_launch()});
}

TEST_P(CheckerTest, DeletedCeilingDoesNotShortenFollowedWarp) {
  log_in(kOperator, 0);
  log_in(2, 2000);
  call(
      1, "warp { rate: 10 stop_time: 4000 }",
      "clock { clock { start_time: 2000 rate: 10 stop_time: 4000 } time: 2000 subspace_id: 3800 }");
  call(kOperator, "operator_request { set_event { name: 'a' subspace_id: 2900 is_ceiling: true } }",
       "operator_result { subspaces { subspaces { subspace_id: 2900 is_ceiling: true } } }");
  if (is_faulty()) call(kOperator, "operator_request { set_event { name: 'a' } }", "");
  call(2, "sync { player_id: 1 follow: true }",
       "clock { clock { start_time: 2000 rate: 10 stop_time: 3000 } time: 2000 subspace_id: 2900 "
       "is_warping: true }");
  expect_violations({"clock-rules"}, {get_launch()});
}

TEST_P(CheckerTest, TrackingShowsNothingFromFuture) {
  log_in(2, is_faulty() ? 999 : 1000);
  receive(2, get_launch().to_text("tracked_versions"));
  expect_violations({"no-future"}, {get_launch()});
}

TEST_P(CheckerTest, ErrorShowsNothingFromFuture) {
  log_in(2, is_faulty() ? 999 : 1000);
  call(2, make_update(7, 900, 5),
       "error { code: STALE " + get_launch().to_text("current_version") + "}");
  expect_violations({"no-future"}, {get_launch()});
}

TEST_P(CheckerTest, DefinitionIsNotFromFuture) {
  log_in(2, is_faulty() ? 999 : 1000);
  call(2, "get_definition { vessel_id: 7 }", "definition {}");
  expect_violations({"no-future"}, {get_launch()});
}

TEST_P(CheckerTest, LandingHoldsEveryVesselInRadius) {
  const TestVersion other = launch_vessel(8, is_faulty() ? 24'700 : 24'800);
  log_in(2, 2000);
  receive_landing(2, {get_launch()});
  expect_violations({"complete-view"}, {get_launch(), other});
}

TEST_P(CheckerTest, LandingHoldsNoVesselBeyondRadius) {
  const TestVersion other = launch_vessel(8, is_faulty() ? 25'300 : 25'200);
  log_in(2, 2000);
  receive_landing(2, {get_launch(), other});
  expect_violations({"complete-view"}, {get_launch(), other});
}

TEST_P(CheckerTest, LandingReflectsWritesAcknowledgedBeforeLogin) {
  if (!is_faulty()) log_in(2, 2000);
  const TestVersion update = update_vessel(2, 1500, 5);
  if (is_faulty()) log_in(2, 2000);
  receive_landing(2, {get_launch()});
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(CheckerTest, IncompleteLandingMayLackVesselsButHoldsNoOutdatedVersion) {
  const TestVersion other = launch_vessel(8, 100);
  const TestVersion update = update_vessel(2, 1500, 5);
  log_in(2, 2000);
  receive_landing(2, {is_faulty() ? get_launch() : update}, "status: VIEW_STATUS_INCOMPLETE");
  expect_violations({"complete-view"}, {get_launch(), update, other});
}

TEST_P(CheckerTest, LandingReflectsWritesAcknowledgedBeforeWarpEnd) {
  const std::string clock = "clock { start_time: 2000 rate: 10 stop_time: 102000 }";
  log_in(2, 2000);
  call(2, "warp { rate: 10 stop_time: 102000 }",
       "clock {" + clock + "time: 2000 subspace_id: 92000 }");
  receive(2, clock + "view { status: VIEW_STATUS_SUSPENDED }");
  advance_real_time(is_faulty() ? 5s : 10s);
  const TestVersion update = update_vessel(2, 1500, 5);
  advance_real_time(5s);
  receive(2, "universe_time: 102000");
  receive_landing(2, {get_launch()});
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(CheckerTest, WarpEndDatesALandingDespiteAnEarlierFocusAndALaterWarp) {
  const std::string clock = "clock { start_time: 2000 rate: 10 stop_time: 102000 }";
  const std::string slow_clock =
      "clock { start_cluster_time: 10000 start_time: 102000 rate: 2 stop_time: 104000 }";
  log_in(2, 2000);
  call(2, "warp { rate: 10 stop_time: 102000 }",
       "clock {" + clock + "time: 2000 subspace_id: 92000 }");
  receive(2, clock + "view { status: VIEW_STATUS_SUSPENDED }");
  const uint64_t focus_id = send(2, "set_focus { focus { vessel_id: 7 } }");
  advance_real_time(is_faulty() ? 5s : 10s);
  const TestVersion update = update_vessel(2, 1500, 5);
  advance_real_time(5s);
  receive(2, "universe_time: 102000");
  call(2, "warp { rate: 2 stop_time: 104000 }",
       "clock {" + slow_clock + "time: 102000 subspace_id: 93000 }");
  receive(2, slow_clock + "view { is_landing: true focus { vessel_id: 7 }" +
                 get_launch().to_text() + fmt::format("}} replies {{ request_id: {} }}", focus_id));
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(CheckerTest, UnsampledLandingHoldsNoVesselBeyondRadius) {
  options.max_scan_count = 0;
  const TestVersion other = launch_vessel(8, is_faulty() ? 25'300 : 25'200);
  log_in(2, 2000);
  receive_landing(2, {get_launch(), other});
  expect_violations({"complete-view"}, {get_launch(), other});
}

TEST_P(CheckerTest, CutViewHoldsNearestVessels) {
  settings = "max_view_size: 2";
  const TestVersion near = launch_vessel(8, 100);
  const TestVersion far = launch_vessel(9, 200);
  log_in(2, 2000);
  receive_landing(2, {get_launch(), is_faulty() ? far : near}, "cut_distance_m: 200");
  expect_violations({"complete-view"}, {get_launch(), near, far});
}

TEST_P(CheckerTest, LandingMayOmitVesselThatEntersByWriteInFlight) {
  const TestVersion distant = launch_vessel(8, 30'000);
  if (!is_faulty()) log_in(2, 2000);
  call(1, make_update(8, 1500, 100), "write { sequence: 2 }");
  if (is_faulty()) log_in(2, 2000);
  receive_landing(2, {get_launch()});
  expect_violations({"complete-view"}, {get_launch(), distant, {8, 2, 1500, 100}});
}

TEST_P(CheckerTest, ViewIsCutOnlyAtMaxViewSize) {
  settings = is_faulty() ? "max_view_size: 3" : "max_view_size: 2";
  const TestVersion near = launch_vessel(8, 100);
  const TestVersion far = launch_vessel(9, 200);
  log_in(2, 2000);
  receive_landing(2, {get_launch(), near}, "cut_distance_m: 100");
  expect_violations({"complete-view"}, {get_launch(), near, far});
}

TEST_P(CheckerTest, ListingHoldsEveryVesselOfOwner) {
  log_in(2, is_faulty() ? 1000 : 999);
  call(2, "list_vessels { owner_id: 1 }", "vessels {}");
  expect_violations({"complete-view"}, {get_launch()});
}

TEST_P(CheckerTest, ExistingFocusHasView) {
  log_in(2, is_faulty() ? 1000 : 999);
  receive_landing(2, {}, "status: VIEW_STATUS_NO_FOCUS");
  expect_violations({"complete-view"}, {get_launch()});
}

TEST_P(CheckerTest, ViewDoesNotStepBackward) {
  const TestVersion update = update_vessel(2, 1500, 5);
  receive_landing(1, {is_faulty() ? update : get_launch()});
  receive(1, "view {" + (is_faulty() ? get_launch() : update).to_text() + "}");
  expect_violations({"complete-view"}, {get_launch(), update});
}

TEST_P(CheckerTest, ServerShowsSomeViews) {
  for (int index = 0; index < 20; ++index) send(1, "set_focus { focus { vessel_id: 7 } }");
  if (!is_faulty()) receive_landing(1, {get_launch()});
  expect_violations({"liveness"}, {get_launch()});
}

TEST_P(CheckerTest, AcknowledgedChatMessageReadsBack) {
  call(1, make_chat_send("a"),
       is_faulty() ? "chat { sequence: 1 }" : "error { code: OUTCOME_UNKNOWN }");
  read_back(make_chat_page({}), kReadChannel);
  expect_violations({"chat-order"}, {get_launch()});
}

TEST_P(CheckerTest, ChatMessageIsStoredOnce) {
  call(1, make_chat_send("a"), "chat { sequence: 1 }");
  send(1, make_chat_send("b"));
  read_back(make_chat_page({"a", is_faulty() ? "a" : "b"}), kReadChannel);
  expect_violations({"chat-order"}, {get_launch()});
}

TEST_P(CheckerTest, ChatDeliveryHasNoGap) {
  send(1, "join_channel { channel { name: 'all' } after_sequence: 0 }");
  for (const char* text : {"a", "b", "c"}) send(1, make_chat_send(text));
  receive(1, make_chat_message("chat_messages", 1, "a"));
  if (!is_faulty()) receive(1, make_chat_message("chat_messages", 2, "b"));
  receive(1, make_chat_message("chat_messages", 3, "c"));
  read_back(make_chat_page({"a", "b", "c"}), kReadChannel);
  expect_violations({"chat-order"}, {get_launch()});
}

TEST_P(CheckerTest, JoinRestartsChatDeliveryOnlyOnce) {
  const std::string rejoin = "join_channel { channel { name: 'all' } after_sequence: 1 }";
  call(1, "join_channel { channel { name: 'all' } }", "chat {}");
  for (const char* text : {"a", "b"}) send(1, make_chat_send(text));
  receive(1, make_chat_message("chat_messages", 1, "a"));
  call(1, rejoin, "chat { sequence: 2 }");
  receive(1, make_chat_message("chat_messages", 2, "b"));
  if (!is_faulty()) call(1, rejoin, "chat { sequence: 2 }");
  receive(1, make_chat_message("chat_messages", 2, "b"));
  read_back(make_chat_page({"a", "b"}), kReadChannel);
  expect_violations({"chat-order"}, {get_launch()});
}

TEST_P(CheckerTest, LastChatMessageIsDelivered) {
  options.checks_lag = true;
  call(1, "join_channel { channel { name: 'all' } }", "chat {}");
  call(1, make_chat_send("a"), "chat { sequence: 1 }");
  advance_real_time(2s);
  receive(1, is_faulty() ? "" : make_chat_message("chat_messages", 1, "a"));
  read_back(make_chat_page({"a"}), kReadChannel);
  expect_violations({"chat-order"}, {get_launch()});
}

TEST_P(CheckerTest, DirectMessageReachesOnlyItsRecipient) {
  const std::string channel = "channel { player_id: 2 }";
  const std::string message = "{" + channel + "sequence: 1 sender_id: 1 text: 'a' }";
  log_in(2, 2000);
  const uint64_t reader = is_faulty() ? 1 : 2;
  send(reader, "join_channel {" + channel + "after_sequence: 0 }");
  call(1, "send_chat {" + channel + "text: 'a' }", "chat { sequence: 1 }");
  receive(reader, "chat_messages" + message);
  read_back("chat { sequence: 1 messages" + message + "}", "read_chat {" + channel + "}");
  expect_violations({"chat-order"}, {get_launch()});
}

TEST_P(CheckerTest, ChatReadersAgree) {
  send(1, "join_channel { channel { name: 'all' } after_sequence: 0 }");
  for (const char* text : {"a", "b"}) send(1, make_chat_send(text));
  receive(1, make_chat_message("chat_messages", 1, is_faulty() ? "b" : "a"));
  read_back(make_chat_page({"a", "b"}), kReadChannel);
  expect_violations({"chat-order"}, {get_launch()});
}

TEST(RecordFormatTest, RefusesUnknownVersionAndTruncatedEntry) {
  const Record record = RecordBuilder().finish_record("");
  std::string bytes(record[0].bytes);
  EXPECT_TRUE(check_record({{"stream", bytes}}, {}).ok());
  bytes.pop_back();
  EXPECT_EQ(check_record({{"stream", bytes}}, {}).status().code(), absl::StatusCode::kDataLoss);
  bytes[bytes.find('\n') + 1] = 5;
  EXPECT_EQ(check_record({{"stream", bytes}}, {}).status().message(),
            "stream has format version 5, but this program reads versions 3 to 4");
}

TEST(RecordFormatTest, RefusesRecordWithoutReadBack) {
  const Recorder recorder([] { return MonotonicTime(); });
  EXPECT_EQ(check_record(recorder.get_record(), {}).status().message(),
            "the record has no read-back");
}

}  // namespace
}  // namespace subspace::checker
