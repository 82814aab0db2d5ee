#include "client/blocking_client.h"
#include "client/definition_cache.h"
#include "model/definition_frame.h"
#include "orbit/frames.h"
#include "scripted_cluster.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using ClientRequestTest = ScriptedClusterTest;

std::vector<std::string> format_requests(const ScriptedSession& session) {
  std::vector<std::string> texts;
  for (v1::Request request : session.requests) {
    request.clear_request_id();
    texts.push_back(request.ShortDebugString());
  }
  return texts;
}

TEST_F(ClientRequestTest, BatchesWithinLimitsAndResendsInOrder) {
  welcome_.mutable_settings()->set_max_pending_requests(3);
  connect_client();
  ignore_requests();
  for (int count = 0; count < 5; ++count) send_update();
  simulation_.run_for(10ms);
  ASSERT_EQ(sessions_[0].frames.size(), 2);
  ASSERT_EQ(sessions_[0].requests.size(), 3);

  sessions_[0].send_reply(sessions_[0].requests[1]);
  acknowledge_requests();
  force_reconnection();
  std::vector<uint64_t> numbers;
  for (const auto& request : sessions_[1].requests)
    numbers.push_back(request.update().update_number());
  EXPECT_THAT(numbers, ElementsAre(1, 3, 4, 5));
  EXPECT_EQ(sessions_[1].requests[0].DebugString(), sessions_[0].requests[0].DebugString());
  EXPECT_EQ(outcomes_, std::vector(5, kOk));
}

class QueuedUpdateTest : public ScriptedClusterTest {
 protected:
  void queue_during_outage(Duration duration, const std::vector<std::string>& requests) {
    connect_client();
    handle_login_ = [](ScriptedSession& session) { session.disconnect(v1::UNAVAILABLE); };
    sessions_[0].disconnect(v1::UNAVAILABLE);
    simulation_.run_for(duration);
    for (const std::string& text : requests) send_request(parse_message<v1::Request>(text));
    simulation_.run_for(10ms);
    handle_login_ = [this](ScriptedSession& session) { send_welcome(session); };
    wait_for_outcomes(requests.size());
  }

  std::vector<uint64_t> list_received_ids() {
    std::vector<uint64_t> ids;
    for (const v1::Request& request : sessions_.back().requests)
      ids.push_back(request.request_id());
    return ids;
  }
};

TEST_F(QueuedUpdateTest, AllAreSentAfterAFailover) {
  queue_during_outage(3s, std::vector<std::string>(3, "update { vessel_id: 1 stamp: 5 }"));
  EXPECT_EQ(outcomes_, std::vector(3, kOk));
}

TEST_F(QueuedUpdateTest, OnlyTheLastOfAVesselAndStampIsSentAfterALongOutage) {
  queue_during_outage(6s, {"update { vessel_id: 1 stamp: 4 }", "update { vessel_id: 1 stamp: 5 }",
                           "update { vessel_id: 2 stamp: 5 }", "update { vessel_id: 1 stamp: 5 }",
                           "separate { vessel_id: 1 stamp: 5 }", "update { vessel_id: 1 stamp: 5 }",
                           "update { vessel_id: 1 stamp: 5 expected_sequence: 9 }"});
  EXPECT_THAT(list_received_ids(), ElementsAre(1, 3, 4, 5, 6, 7));
  EXPECT_THAT(outcomes_, ElementsAre(v1::UNAVAILABLE, kOk, kOk, kOk, kOk, kOk, kOk));
}

TEST_F(ClientRequestTest, AttachesAFlightPlanWithoutAViewMirror) {
  options_.mirrors_view = false;
  connect_client();
  EXPECT_TRUE(sessions_[0].get_login().requests_bodies());
  const Location approach{kMoon, {{7e7, 8e6, 0}, {-2000, 0, 0}}};
  v1::Update update;
  *update.mutable_state() = make_vessel_state(
      kEarth, convert_to_frame(SolarSystem::get_built_in(), approach, kEarth, {}));
  send_request(update);
  update.mutable_flight_plan();
  send_request(update);
  wait_for_outcomes(2);
  ASSERT_EQ(sessions_[0].requests[0].update().flight_plan().legs_size(), 1);
  EXPECT_EQ(sessions_[0].requests[0].update().flight_plan().legs(0).motion().body_id(),
            kMoon.value);
  EXPECT_EQ(sessions_[0].requests[1].update().flight_plan().legs_size(), 0);
}

TEST_F(ClientRequestTest, RetriesUnknownOutcomeButNoRefusal) {
  connect_client();
  handle_request_ = [](ScriptedSession& session, const v1::Request& request) {
    EXPECT_EQ(request.request_id(), 1);
    session.send_error(request,
                       session.requests.size() < 4 ? v1::OUTCOME_UNKNOWN : v1::UNAVAILABLE);
  };
  send_request(v1::Dock());
  simulation_.run_for(40s);
  EXPECT_THAT(outcomes_, ElementsAre(v1::UNAVAILABLE));
  EXPECT_EQ(sessions_[0].requests.size(), 4);
}

TEST_F(ClientRequestTest, StopsRetryingBeforeTheServerForgets) {
  welcome_.mutable_settings()->set_request_retention_ms(8000);
  connect_client();
  simulation_.get_network().isolate_host("client");
  send_update();
  simulation_.run_for(1s);
  send_update();
  EXPECT_EQ(wait_for_outcomes(2), 4s);
  EXPECT_THAT(outcomes_, ElementsAre(v1::OUTCOME_UNKNOWN, v1::UNAVAILABLE));
}

TEST_F(ClientRequestTest, DownloadOutlastsTheRequestTimeoutOnlyWhileItsConnectionLasts) {
  connect_client();
  ignore_requests();
  for (int count = 0; count < 2; ++count) send_request(v1::GetDefinition());
  send_update();
  simulation_.run_for(40s);
  EXPECT_THAT(outcomes_, ElementsAre(v1::OUTCOME_UNKNOWN));
  sessions_[0].send_reply(sessions_[0].requests.at(0));
  simulation_.run_for(1s);
  simulation_.get_network().isolate_host("client");
  simulation_.run_for(5s);
  EXPECT_THAT(outcomes_, ElementsAre(v1::OUTCOME_UNKNOWN, kOk, v1::OUTCOME_UNKNOWN));
}

TEST_F(ClientRequestTest, UploadOutlastsTheRequestTimeoutOnlyWhileItsConnectionLasts) {
  connect_client();
  ignore_requests();
  v1::ChangeDefinition upload;
  upload.set_definition(std::string(100'000, 'x'));
  for (int count = 0; count < 2; ++count) send_request(upload);
  simulation_.run_for(40s);
  sessions_[0].send_reply(sessions_[0].requests.at(0));
  simulation_.run_for(1s);
  simulation_.get_network().isolate_host("client");
  simulation_.run_for(5s);
  EXPECT_THAT(outcomes_, ElementsAre(kOk, v1::OUTCOME_UNKNOWN));
}

TEST_F(ClientRequestTest, RestoresSubscriptionsThatTookEffectAfterTheirTimeout) {
  connect_client();
  ignore_requests();
  send_request(parse_message<v1::SetFocus>("focus { vessel_id: 3 }"));
  send_request(parse_message<v1::Track>("vessel_ids: 4"));
  send_request(parse_message<v1::JoinChannel>("channel { group_id: 2 }"));
  send_request(parse_message<v1::JoinChannel>("channel { group_id: 3 }"));
  simulation_.run_for(40s);
  EXPECT_EQ(outcomes_, std::vector(4, v1::OUTCOME_UNKNOWN));
  ScriptedSession& session = sessions_[0];
  session.send_frame(
      parse_message<v1::ServerFrame>("view { is_landing: true focus { vessel_id: 3 } }"));
  session.send_reply(session.requests.at(1));
  session.send_reply(session.requests.at(2), parse_message<v1::Reply>("chat { sequence: 6 }"));
  session.send_error(session.requests.at(3), v1::PERMISSION_DENIED);
  simulation_.run_for(1s);
  EXPECT_THAT(channel_errors_, ElementsAre(v1::PERMISSION_DENIED));
  acknowledge_requests();
  force_reconnection();
  EXPECT_EQ(sessions_[1].frames.at(0).login().focus().vessel_id(), 3);
  EXPECT_THAT(format_requests(sessions_[1]),
              ElementsAre("track { vessel_ids: 4 }",
                          "join_channel { channel { group_id: 2 } after_sequence: 6 }"));
}

TEST_F(ClientRequestTest, DelayedRetryIsDroppedOnceItIsSuperseded) {
  connect_client();
  ignore_requests();
  send_request(parse_message<v1::SetFocus>("focus { vessel_id: 3 }"));
  ScriptedSession& session = sessions_[0];
  for (size_t index = 0; index < 2; ++index) {
    simulation_.run_for(10ms);
    session.send_error(session.requests.at(index), v1::OUTCOME_UNKNOWN);
  }
  simulation_.run_for(10ms);
  acknowledge_requests();
  send_request(parse_message<v1::SetFocus>("focus { vessel_id: 4 }"));
  simulation_.run_for(2s);
  EXPECT_EQ(session.requests.back().set_focus().focus().vessel_id(), 4);
  EXPECT_THAT(outcomes_, ElementsAre(v1::OUTCOME_UNKNOWN, kOk));
}

TEST_F(ClientRequestTest, RefusesLocallyWhatWouldEndTheConnection) {
  options_.max_queued_requests = 1;
  connect_client();
  v1::ChangeDefinition oversized;
  oversized.mutable_definition()->resize(kMaxClientFrameBytes);
  send_request(oversized);
  v1::SendChat malformed;
  malformed.set_text("\xff");
  send_request(malformed);
  send_update();
  send_update();
  EXPECT_TRUE(outcomes_.empty());
  wait_for_outcomes(4);
  EXPECT_THAT(outcomes_,
              ElementsAre(v1::LIMIT_EXCEEDED, v1::INVALID_ARGUMENT, v1::LIMIT_EXCEEDED, kOk));
}

TEST_F(ClientRequestTest, RestoresFocusTrackingAndChannels) {
  connect_client();
  send_request(parse_message<v1::Sync>("latest: true focus { vessel_id: 9 }"));
  send_request(parse_message<v1::Track>("vessel_ids: 4"));
  send_request(parse_message<v1::JoinChannel>("channel { name: 'a' }"));
  send_request(parse_message<v1::JoinChannel>("channel { group_id: 2 } after_sequence: 6"));
  send_request(parse_message<v1::JoinChannel>("channel { name: 'left' }"));
  send_request(parse_message<v1::LeaveChannel>("channel { name: 'left' }"));
  wait_for_outcomes(6);
  sessions_[0].send_frame(
      parse_message<v1::ServerFrame>("chat_messages { channel { name: 'a' } sequence: 1 }"));
  force_reconnection();
  EXPECT_EQ(sessions_[1].get_login().focus().vessel_id(), 9);
  EXPECT_THAT(format_requests(sessions_[1]),
              ElementsAre("track { vessel_ids: 4 }",
                          "join_channel { channel { name: \"a\" } after_sequence: 1 }",
                          "join_channel { channel { group_id: 2 } after_sequence: 6 }"));
}

TEST_F(ClientRequestTest, RetriedRestorationDoesNotUndoANewerRequest) {
  connect_client();
  send_request(parse_message<v1::Track>("vessel_ids: 4"));
  wait_for_outcomes(1);
  ignore_requests();
  force_reconnection();
  ScriptedSession& session = sessions_.at(1);
  session.send_error(session.requests.at(0), v1::RATE_LIMITED);
  send_request(parse_message<v1::Track>("vessel_ids: 5"));
  simulation_.run_for(1s);
  session.send_reply(session.requests.at(1));
  simulation_.run_for(1s);
  EXPECT_EQ(session.requests.back().track().vessel_ids(0), 5);
}

TEST_F(ClientRequestTest, RestoresTheFocusOfTheLaterRequestWhateverTheOrderOfReplies) {
  connect_client();
  ignore_requests();
  send_request(parse_message<v1::Sync>("latest: true focus { vessel_id: 8 }"));
  send_request(parse_message<v1::SetFocus>("focus { vessel_id: 9 }"));
  simulation_.run_for(10ms);
  sessions_[0].send_reply(sessions_[0].requests.at(1));
  sessions_[0].send_reply(sessions_[0].requests.at(0));
  force_reconnection();
  EXPECT_EQ(sessions_[1].get_login().focus().vessel_id(), 9);
  EXPECT_TRUE(sessions_[1].requests.empty());
}

TEST_F(ClientRequestTest, ResentSyncDoesNotUndoALaterFocus) {
  connect_client();
  ignore_requests();
  send_request(parse_message<v1::Sync>("latest: true focus { vessel_id: 8 }"));
  send_request(parse_message<v1::SetFocus>("focus { vessel_id: 9 }"));
  simulation_.run_for(10ms);
  sessions_[0].send_reply(sessions_[0].requests.at(1));
  acknowledge_requests();
  force_reconnection();
  EXPECT_THAT(format_requests(sessions_[1]),
              ElementsAre("sync { latest: true focus { vessel_id: 8 } }",
                          "set_focus { focus { vessel_id: 9 } }"));
}

TEST_F(ClientRequestTest, RetriedRestorationOfTrackingTakesOneRead) {
  connect_client();
  send_request(parse_message<v1::Track>("vessel_ids: 4"));
  wait_for_outcomes(1);
  ignore_requests();
  force_reconnection();
  ScriptedSession& session = sessions_.at(1);
  session.send_error(session.requests.at(0), v1::RATE_LIMITED);
  simulation_.run_for(1s);
  EXPECT_THAT(format_requests(session),
              ElementsAre("track { vessel_ids: 4 }", "track { vessel_ids: 4 }"));
}

TEST_F(ClientRequestTest, ReportsARefusedRestorationOfTracking) {
  connect_client();
  send_request(parse_message<v1::Track>("vessel_ids: 4"));
  wait_for_outcomes(1);
  sessions_[0].send_frame(parse_message<v1::ServerFrame>("tracked_versions { vessel_id: 4 }"));
  handle_request_ = [](ScriptedSession& session, const v1::Request& request) {
    session.send_error(request, v1::LIMIT_EXCEEDED);
  };
  force_reconnection();
  EXPECT_THAT(tracking_errors_, ElementsAre(v1::LIMIT_EXCEEDED));
  EXPECT_EQ(client_->get_view().find_tracked_vessel(VesselId(4)), nullptr);
}

TEST_F(ClientRequestTest, RefusedRestorationIsReportedOnlyIfTheNewerTrackFails) {
  connect_client();
  send_request(parse_message<v1::Track>("vessel_ids: [4, 5]"));
  wait_for_outcomes(1);
  for (const bool is_newer_refused : {false, true}) {
    ignore_requests();
    force_reconnection();
    send_request(parse_message<v1::Track>("vessel_ids: 4"));
    simulation_.run_for(1s);
    handle_request_ = [=](ScriptedSession& session, const v1::Request& request) {
      if (is_newer_refused) return session.send_error(request, v1::LIMIT_EXCEEDED);
      session.send_reply(request);
    };
    sessions_.back().send_error(sessions_.back().requests.at(0), v1::LIMIT_EXCEEDED);
    handle_request_(sessions_.back(), sessions_.back().requests.at(1));
    simulation_.run_for(2s);
    EXPECT_EQ(tracking_errors_.size(), is_newer_refused ? 1 : 0);
  }
}

TEST_F(ClientRequestTest, LooksUpTheTrackedVesselsThatANewConnectionDoesNotSend) {
  connect_client();
  send_request(parse_message<v1::Track>("vessel_ids: [4, 5, 6, 7]"));
  wait_for_outcomes(1);
  sessions_[0].send_frame(parse_message<v1::ServerFrame>(
      "tracked_versions [{ vessel_id: 4 }, { vessel_id: 5 }, { vessel_id: 6 }]"));
  std::set<uint64_t> looked_up_ids;
  handle_request_ = [&](ScriptedSession& session, const v1::Request& request) {
    if (request.has_track()) {
      session.send_frame(parse_message<v1::ServerFrame>("tracked_versions { vessel_id: 6 }"));
      return session.send_reply(request);
    }
    const uint64_t vessel_id = *looked_up_ids.insert(request.get_vessel().vessel_id()).first;
    session.send_error(request, vessel_id == 4 ? v1::UNAVAILABLE : v1::NOT_FOUND);
  };
  force_reconnection();
  simulation_.run_for(3s);
  EXPECT_THAT(looked_up_ids, ElementsAre(4, 5));
  ASSERT_EQ(client_->get_view().get_tracked_vessels().size(), 3);
  for (const auto& [vessel, version] : client_->get_view().get_tracked_vessels()) {
    EXPECT_EQ(version.write_kind() == v1::WRITE_KIND_REMOVE, vessel == VesselId(5));
  }
}

TEST_F(ClientRequestTest, RefusedLeaveKeepsTheChannel) {
  connect_client();
  send_request(parse_message<v1::JoinChannel>("channel { group_id: 2 } after_sequence: 6"));
  wait_for_outcomes(1);
  handle_request_ = [](ScriptedSession& session, const v1::Request& request) {
    session.send_error(request, v1::RATE_LIMITED);
  };
  send_request(parse_message<v1::LeaveChannel>("channel { group_id: 2 }"));
  wait_for_outcomes(2);
  acknowledge_requests();
  force_reconnection();
  EXPECT_THAT(format_requests(sessions_[1]),
              ElementsAre("join_channel { channel { group_id: 2 } after_sequence: 6 }"));
}

TEST_F(ClientRequestTest, JoinIsNotSentAgainAfterAnAcknowledgedLeave) {
  connect_client();
  ignore_requests();
  for (const char* text : {"channel { name: 'resent' }", "channel { name: 'retried' }"}) {
    send_request(parse_message<v1::JoinChannel>(text));
    send_request(parse_message<v1::LeaveChannel>(text));
  }
  simulation_.run_for(10ms);
  ScriptedSession& session = sessions_[0];
  session.send_reply(session.requests.at(1));
  session.send_reply(session.requests.at(3));
  session.send_error(session.requests.at(2), v1::OUTCOME_UNKNOWN);
  simulation_.run_for(500ms);
  EXPECT_EQ(session.requests.size(), 4);
  force_reconnection();
  EXPECT_TRUE(sessions_[1].requests.empty());
  EXPECT_THAT(outcomes_, ElementsAre(kOk, kOk, v1::OUTCOME_UNKNOWN, v1::OUTCOME_UNKNOWN));
}

TEST_F(ClientRequestTest, StampFromAPauseOfBothClocksBlocksNoRequest) {
  connect_client();
  machine_.pause_process();
  simulation_.run_for(60s);
  time_offset_ -= 50'000;
  sessions_[0].disconnect(v1::LOGIN_TIMED_OUT);
  send_update();
  send_request(v1::TakeControl());
  machine_.resume_process();
  EXPECT_LT(wait_for_outcomes(2), 5s);
  EXPECT_LE(client_->get_stamp().value, get_true_time());
}

TEST_F(ClientRequestTest, RetriesARejoinUntilItIsDenied) {
  connect_client();
  send_request(parse_message<v1::JoinChannel>("channel { group_id: 2 }"));
  wait_for_outcomes(1);
  handle_request_ = [](ScriptedSession& session, const v1::Request& request) {
    session.send_error(request,
                       session.requests.size() < 3 ? v1::UNAVAILABLE : v1::PERMISSION_DENIED);
  };
  force_reconnection();
  simulation_.run_for(10s);
  EXPECT_EQ(sessions_[1].requests.size(), 3);
  EXPECT_THAT(channel_errors_, ElementsAre(v1::PERMISSION_DENIED));
  force_reconnection();
  EXPECT_TRUE(sessions_[2].requests.empty());
}

TEST_F(ClientRequestTest, NewEpochResendsNothingAndResetsTime) {
  connect_client();
  send_request(parse_message<v1::JoinChannel>("channel { group_id: 2 } after_sequence: 6"));
  wait_for_outcomes(1);
  const UniverseTime old_stamp = client_->get_stamp();
  send_update();
  welcome_.set_epoch(2);
  time_offset_ -= 500'000;
  force_reconnection();
  EXPECT_EQ(epoch_change_count_, 1);
  EXPECT_THAT(outcomes_, ElementsAre(kOk, v1::OUTCOME_UNKNOWN));
  EXPECT_THAT(format_requests(sessions_[1]),
              ElementsAre("join_channel { channel { group_id: 2 } }"));
  EXPECT_LT(client_->get_stamp(), old_stamp);
}

TEST_F(ClientRequestTest, NoStampArrivesEarlyAfterTimeStoodStill) {
  connect_client();
  int64_t newest_stamp = 0;
  handle_request_ = [&](ScriptedSession& session, const v1::Request& request) {
    EXPECT_LE(request.update().stamp(), get_true_time());
    EXPECT_GE(request.update().stamp(), std::exchange(newest_stamp, request.update().stamp()));
    session.send_reply(request);
  };
  const int64_t outage_time = get_true_time();
  nodes_[0].cut_power();
  simulation_.get_network().isolate_host("client");
  for (int count = 0; count < 25; ++count) {
    simulation_.run_for(200ms);
    send_update();
  }
  handle_login_ = [&](ScriptedSession& session) {
    time_offset_ -= get_true_time() - outage_time;
    send_welcome(session);
  };
  simulation_.get_network().heal(/*reset_probability=*/1);
  wait_for_outcomes(25);
  EXPECT_EQ(outcomes_, std::vector(25, kOk));
  EXPECT_GT(newest_stamp, outage_time + 500);
}

TEST(ClientClockTest, StampAdvancesAtOneTimesDuringAWarp) {
  PlayerClock clock;
  const MonotonicTime start;
  clock.accept_clock(
      {.start_time = UniverseTime(1000), .rate = 100, .stop_time = UniverseTime(101'000)});
  clock.accept_time(UniverseTime(11'000), start);
  EXPECT_TRUE(clock.is_warping());
  EXPECT_EQ(clock.estimate_time(start + 100ms).value, 21'000);
  EXPECT_EQ(clock.estimate_time(start + 1s).value, 101'100);
  // A local clock that is 1% fast has counted 1,010 ms after a real second.
  EXPECT_THAT(clock.issue_stamp(start + 1010ms).value,
              testing::AllOf(testing::Gt(11'950), testing::Le(12'000)));
  EXPECT_EQ(clock.get_stamp_delay(UniverseTime(999'999), start + 2s), 0ms);
}

constexpr const char* kLanding = R"(view {
  is_landing: true focus { vessel_id: 3 }
  versions { vessel_id: 1 sequence: 1 attributes { name: "far" definition_hash: "1" }
             state { motion { body_id: 4 is_landed: true x_mm: 6371000000 y_mm: 9000 } } }
  versions { vessel_id: 2 sequence: 1 attributes { host_id: 1 definition_hash: "1" } }
  versions { vessel_id: 3 sequence: 1 attributes { definition_hash: "3" }
             state { motion { body_id: 4 is_landed: true x_mm: 6371000000 } } } })";

TEST(ViewMirrorTest, CarriesAttributesOverAndLocatesVisitorsAtTheirHost) {
  ViewMirror view;
  auto landing = parse_message<v1::ServerFrame>(kLanding);
  append_bodies(SolarSystem::get_built_in(), *landing.mutable_welcome());
  view.apply_frame(landing);
  const UniverseTime time(5000);
  EXPECT_EQ(view.locate_vessel(VesselId(2), time).value(), view.locate_vessel(VesselId(1), time));
  view.apply_frame(parse_message<v1::ServerFrame>(
      "view { versions { vessel_id: 1 sequence: 2 } left_vessel_ids: 3 cut_distance_m: 8 }"));
  EXPECT_EQ(view.find_vessel(VesselId(1))->sequence(), 2);
  EXPECT_EQ(view.find_vessel(VesselId(3)), nullptr);
  EXPECT_EQ(view.get_cut_distance_m(), 8);
  view.apply_frame(
      parse_message<v1::ServerFrame>("view { is_landing: true versions { vessel_id: 1 } }"));
  EXPECT_EQ(view.get_vessels().size(), 1);
  EXPECT_EQ(view.find_vessel(VesselId(1))->attributes().name(), "far");
  view.apply_frame(parse_message<v1::ServerFrame>("view { status: VIEW_STATUS_SUSPENDED }"));
  EXPECT_TRUE(view.get_vessels().empty());
}

TEST_F(ClientRequestTest, FetchesEachDefinitionOnceNearestFirst) {
  connect_client();
  handle_request_ = [](ScriptedSession& session, const v1::Request& request) {
    // Each reply holds only the first definition.
    const uint64_t vessel_id = request.get_view_definitions().vessel_ids(0);
    v1::Reply reply;
    v1::Definition& definition = *reply.mutable_definitions()->add_definitions();
    definition.set_hash(std::to_string(vessel_id));
    definition.set_zstd_frame(compress_definition_frame(fmt::format("craft {}", vessel_id)));
    session.send_reply(request, reply);
  };
  sessions_[0].send_frame(parse_message<v1::ServerFrame>(kLanding));
  simulation_.run_for(10ms);
  DefinitionCache definitions(machine_.get_loop(), *client_);
  definitions.fetch_missing();
  simulation_.run_for(10ms);
  ASSERT_THAT(
      format_requests(sessions_[0]),
      ElementsAre(
          "get_view_definitions { vessel_ids: 3 vessel_ids: 1 vessel_ids: 2 accepts_zstd: true }",
          "get_view_definitions { vessel_ids: 1 vessel_ids: 2 accepts_zstd: true }"));
  EXPECT_EQ(*definitions.find_definition(VesselId(2)), "craft 1");
}

TEST_F(ClientRequestTest, BlockingClientRunsInTheSimulator) {
  const ClientRuntime runtime{machine_.get_loop(), machine_.get_network(),
                              [this](Callback<bool()> predicate, Duration timeout) {
                                return simulation_.run_until(std::move(predicate), timeout);
                              }};
  handle_request_ = [this](ScriptedSession& session, const v1::Request& request) {
    if (!request.has_launch()) return session.send_error(request, v1::PARADOX);
    EXPECT_NEAR(request.launch().stamp(), get_true_time(), 5);
    session.send_reply(request, parse_message<v1::Reply>("write { vessel_id: 12 }"));
  };
  BlockingClient player(runtime, options_);
  EXPECT_EQ(player.launch({}).value(), VesselId(12));
  const Result<v1::WriteResult> docking = player.dock(VesselId(12), VesselId(13));
  EXPECT_EQ(docking.code(), v1::PARADOX);
  EXPECT_THROW(docking.value(), RequestError);
}

}  // namespace
}  // namespace subspace
