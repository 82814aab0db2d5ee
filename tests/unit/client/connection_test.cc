#include "scripted_cluster.h"

namespace subspace {
namespace {

using testing::ElementsAre;

class ClientConnectionTest : public ScriptedClusterTest {
 protected:
  Duration measure_write_gap() {
    send_update();
    const Duration gap = wait_for_outcomes(1);
    EXPECT_THAT(outcomes_, ElementsAre(kOk));
    RecordProperty("write_gap_ms", static_cast<int>(gap / 1ms));
    return gap;
  }
};

TEST_F(ClientConnectionTest, FollowsRedirectAtLogin) {
  handle_login_ = [this](ScriptedSession& session) {
    if (session.get_login().declines_redirect()) return send_welcome(session);
    session.send_redirect("node3:1");
    session.transport.reset();
  };
  connect_client();
  EXPECT_EQ(client_->get_address(), "node3:1");
  EXPECT_EQ(sessions_.size(), 2);
}

TEST_F(ClientConnectionTest, IdleClientSendsKeepalivesAndStays) {
  connect_client();
  simulation_.run_for(31s);
  ASSERT_EQ(sessions_.size(), 1);
  EXPECT_EQ(sessions_[0].frames.size(), 11);
}

TEST_F(ClientConnectionTest, SendsThreeKeepalivesWithinAShortTimeout) {
  welcome_.mutable_settings()->set_warp_timeout_ms(1500);
  connect_client();
  simulation_.run_for(1600ms);
  EXPECT_EQ(sessions_[0].frames.size(), 4);
}

TEST_F(ClientConnectionTest, ResumesAtOnceAfterKill) {
  connect_client();
  nodes_[0].kill_process();
  EXPECT_LT(measure_write_gap(), 10ms);
  const v1::Login& login = sessions_.back().get_login();
  EXPECT_TRUE(login.declines_redirect());
  EXPECT_EQ(login.previous_login_id(), 1);
  EXPECT_EQ(login.client_id(), sessions_[0].get_login().client_id());
}

TEST_F(ClientConnectionTest, ResumesAfterPause) {
  connect_client();
  nodes_[0].pause_process();
  EXPECT_LT(measure_write_gap(), 850ms);
}

TEST_F(ClientConnectionTest, ResumesWhenTheNextNodeIsSilentToo) {
  connect_client();
  simulation_.get_network().isolate_host("node1");
  handle_login_ = [this](ScriptedSession& session) {
    if (sessions_.size() > 2) send_welcome(session);
  };
  EXPECT_LT(measure_write_gap(), 1700ms);
  EXPECT_NE(&sessions_.at(1).machine, &sessions_.at(2).machine);
}

TEST_F(ClientConnectionTest, FirstLoginPassesTwoSilentNodesWithinASecond) {
  options_.addresses = addresses_;
  for (const char* host : {"node1", "node2"}) simulation_.get_network().isolate_host(host);
  for (int count = 0; count < 20; ++count) {
    create_client();
    ASSERT_TRUE(simulation_.run_until([this] { return client_->is_connected(); }, 900ms));
    EXPECT_EQ(client_->get_address(), "node3:1");
  }
  EXPECT_EQ(sessions_.size(), 20);
}

TEST_F(ClientConnectionTest, SlowLinkSendsOneLoginHoweverManyNodesAnswer) {
  options_.addresses = addresses_;
  simulation_.get_network().set_frame_faults("client", {.extra_latency = {600ms, 600ms}});
  connect_client();
  simulation_.run_for(10s);
  EXPECT_EQ(sessions_.size(), 2);
  EXPECT_EQ(std::ranges::count_if(sessions_, [](auto& session) { return !session.frames.empty(); }),
            1);
  EXPECT_TRUE(client_->is_connected());
}

TEST_F(ClientConnectionTest, IdleClientsOfASilentNodeSpreadTheirLoginsUntilFourSeconds) {
  std::vector<Duration> gaps;
  for (int count = 0; count < 30; ++count) {
    connect_client();
    v1::ServerFrame frame;
    frame.set_standby_address("node2:1");
    sessions_.back().send_frame(frame);
    simulation_.run_for(10ms);
    const MonotonicTime start_time = get_now();
    nodes_[0].pause_process();
    ASSERT_TRUE(simulation_.run_until([this] { return client_->get_address() == "node2:1"; }));
    nodes_[0].resume_process();
    gaps.push_back(get_now() - start_time);
  }
  EXPECT_LT(std::ranges::min(gaps), 2400ms);
  EXPECT_GT(std::ranges::max(gaps), 3600ms);
  EXPECT_LT(std::ranges::max(gaps), 4100ms);
}

TEST_F(ClientConnectionTest, IdleClientLeavesSilentNodeWithinThreeSeconds) {
  connect_client();
  nodes_[0].cut_power();
  simulation_.run_for(3s);
  EXPECT_TRUE(client_->is_connected());
  EXPECT_NE(client_->get_address(), "node1:1");
}

TEST_F(ClientConnectionTest, OwnStallsAndSlowRepliesCauseNoReconnection) {
  connect_client();
  ignore_requests();
  send_update();
  for (int stall = 0; stall < 5; ++stall) {
    simulation_.run_for(1s);
    // The partition makes the client's timer expire before the delayed frames arrive.
    simulation_.get_network().isolate_host("client");
    machine_.pause_process();
    simulation_.run_for(4s);
    machine_.resume_process();
    simulation_.get_network().heal();
  }
  simulation_.run_for(1s);
  EXPECT_EQ(sessions_.size(), 1);
}

TEST_F(ClientConnectionTest, TimeoutWidensUntilAnOverloadedClusterAnswers) {
  connect_client();
  handle_login_ = [this](ScriptedSession& session) {
    simulation_.schedule(2s, [this, &session] { send_welcome(session); });
  };
  sessions_[0].disconnect(v1::UNAVAILABLE);
  EXPECT_LT(measure_write_gap(), 6s);
  EXPECT_EQ(sessions_.size(), 5);
}

TEST_F(ClientConnectionTest, BacksOffFromNodesThatWelcomeAndDisconnect) {
  handle_login_ = [this](ScriptedSession& session) {
    send_welcome(session);
    session.disconnect(v1::UNAVAILABLE);
  };
  create_client();
  simulation_.run_for(10s);
  EXPECT_GT(sessions_.size(), 10);
  EXPECT_LT(sessions_.size(), 30);
}

TEST_F(ClientConnectionTest, BackoffGrowsWhileLoginsAreRefusedAsOverloaded) {
  handle_login_ = [](ScriptedSession& session) { session.disconnect(v1::OVERLOADED); };
  create_client();
  simulation_.run_for(120s);
  EXPECT_GE(sessions_.size(), 9);
  EXPECT_LE(sessions_.size(), 15);
}

TEST_F(ClientConnectionTest, RefusedLoginReturnsAtTheStatedTimeAndAcceptsARedirect) {
  handle_login_ = [](ScriptedSession& session) {
    v1::ServerFrame frame;
    frame.mutable_disconnect()->set_code(v1::OVERLOADED);
    frame.mutable_disconnect()->set_retry_after_ms(40'000);
    session.send_frame(frame);
  };
  create_client();
  simulation_.run_for(39s);
  EXPECT_EQ(sessions_.size(), 1);
  simulation_.run_for(2s);
  ASSERT_EQ(sessions_.size(), 2);
  EXPECT_FALSE(sessions_[1].get_login().declines_redirect());
}

TEST_F(ClientConnectionTest, LateFrameWidensTheTimeoutForSomeSeconds) {
  connect_client();
  ignore_requests();
  send_update();
  const auto stall_node = [this](Duration duration) {
    nodes_[0].pause_process();
    simulation_.run_for(duration);
    nodes_[0].resume_process();
    simulation_.run_for(300ms);
  };
  stall_node(520ms);
  stall_node(2s);
  EXPECT_EQ(sessions_.size(), 1);
  simulation_.run_for(6s);
  stall_node(1s);
  EXPECT_EQ(sessions_.size(), 2);
}

TEST_F(ClientConnectionTest, HalfOpenConnectionIsLeftAfterTheWidenedTimeout) {
  connect_client();
  nodes_[0].pause_process();
  simulation_.run_for(1600ms);
  nodes_[0].resume_process();
  simulation_.run_for(100ms);
  ASSERT_EQ(sessions_.size(), 1);
  simulation_.get_network().make_connections_half_open("client");
  const Duration gap = measure_write_gap();
  EXPECT_GT(gap, 3s);
  EXPECT_LT(gap, 3200ms);
}

TEST_F(ClientConnectionTest, RequestsUseTheOldNodeUntilAMoveCompletes) {
  connect_client();
  handle_login_ = [](ScriptedSession&) {};
  sessions_[0].send_redirect("node2:1");
  simulation_.run_for(10ms);
  v1::SetFocus set_focus;
  set_focus.mutable_focus()->set_vessel_id(5);
  send_request(set_focus);
  EXPECT_LT(wait_for_outcomes(1), 1ms);

  sessions_[0].disconnect(v1::UNAVAILABLE);
  send_update();
  send_welcome(sessions_.at(1));
  EXPECT_LT(wait_for_outcomes(2), 2ms);
  EXPECT_THAT(outcomes_, ElementsAre(kOk, kOk));
  EXPECT_EQ(sessions_[1].requests.at(0).set_focus().focus().vessel_id(), 5);
  EXPECT_EQ(sessions_.size(), 2);
}

TEST_F(ClientConnectionTest, ViewIsIncompleteOnceTheOldConnectionOfAMoveHasFailed) {
  connect_client();
  v1::ServerFrame frame;
  frame.mutable_view()->set_status(v1::VIEW_STATUS_COMPLETE);
  sessions_[0].send_frame(frame);
  handle_login_ = [](ScriptedSession&) {};
  sessions_[0].send_redirect("node2:1");
  simulation_.run_for(10ms);
  ASSERT_TRUE(client_->get_view().is_complete());
  sessions_[0].disconnect(v1::UNAVAILABLE);
  simulation_.run_for(10ms);
  EXPECT_FALSE(client_->get_view().is_complete());
  sessions_.at(1).disconnect(v1::UNAVAILABLE);
  simulation_.run_for(10ms);
  EXPECT_FALSE(client_->get_view().is_complete());
}

TEST_F(ClientConnectionTest, MoveAwaitsABusyNodeOnlyWhileTheOldConnectionServes) {
  connect_client();
  nodes_[1].pause_process();
  sessions_[0].send_redirect("node2:1");
  simulation_.run_for(2s);
  nodes_[1].resume_process();
  simulation_.run_for(10ms);
  ASSERT_EQ(client_->get_address(), "node2:1");

  simulation_.run_for(7s);
  nodes_[2].pause_process();
  sessions_.back().send_redirect("node3:1");
  simulation_.run_for(10ms);
  nodes_[1].kill_process();
  EXPECT_LT(measure_write_gap(), 1700ms);
}

TEST_F(ClientConnectionTest, MoveKeepsItsHandshakeWhenTheOldConnectionFails) {
  connect_client();
  simulation_.get_network().isolate_host("node3");
  simulation_.get_network().set_frame_faults("node2", {.extra_latency = {1200ms, 1200ms}});
  sessions_[0].send_redirect("node2:1");
  simulation_.run_for(1s);
  nodes_[0].kill_process();
  simulation_.run_for(190ms);
  simulation_.get_network().set_frame_faults("node2", {});
  simulation_.run_for(100ms);
  EXPECT_EQ(client_->get_address(), "node2:1");
}

TEST_F(ClientConnectionTest, HintToAPausedNodeChangesNothing) {
  connect_client();
  nodes_[1].pause_process();
  sessions_[0].send_redirect("node2:1");
  EXPECT_FALSE(simulation_.run_until([&] { return client_->get_address() != "node1:1"; }, 5s));
}

TEST_F(ClientConnectionTest, ClientBehindALoadBalancerUsesOnlyItsAddress) {
  options_.follows_redirects = false;
  options_.uses_advertised_addresses = false;
  connect_client();
  sessions_[0].send_redirect("node2:1");
  force_reconnection();
  EXPECT_TRUE(sessions_[0].get_login().declines_redirect());
  EXPECT_EQ(client_->get_address(), "node1:1");
  EXPECT_EQ(sessions_.size(), 2);
}

TEST_F(ClientConnectionTest, ReconnectsToANodeThatWasAddedAfterTheLogin) {
  addresses_ = {"node1:1", "node2:1"};
  connect_client();
  v1::ServerFrame frame;
  frame.add_addresses("node3:1");
  sessions_[0].send_frame(frame);
  force_reconnection();
  EXPECT_EQ(client_->get_address(), "node3:1");
  EXPECT_EQ(sessions_.size(), 2);
}

TEST_F(ClientConnectionTest, PrefersAdvertisedNodesToRemovedOnes) {
  options_.addresses = addresses_;
  addresses_ = {"node1:1", "node2:1"};
  connect_client();
  for (int count = 0; count < 20; ++count) {
    force_reconnection();
    EXPECT_NE(client_->get_address(), "node3:1");
    simulation_.run_for(7s);
  }
}

TEST_F(ClientConnectionTest, UnreachableHostsDoNotWidenTheTimeout) {
  for (const char* host : {"node1", "node2", "node3"}) simulation_.get_network().isolate_host(host);
  create_client();
  simulation_.run_for(30s);
  EXPECT_THAT(client_->get_last_error().message(), testing::HasSubstr("no frame for 1550 ms"));
}

TEST_F(ClientConnectionTest, ConnectionAgeCountsTowardTheBackoff) {
  handle_login_ = [this](ScriptedSession& session) {
    if (sessions_.size() > 20) return send_welcome(session);
    session.disconnect(v1::UNAVAILABLE);
  };
  create_client();
  ASSERT_TRUE(simulation_.run_until([this] { return client_->is_connected(); }, 20s));
  simulation_.run_for(1s);
  sessions_.back().machine.kill_process();
  EXPECT_LT(measure_write_gap(), 10ms);
}

TEST_F(ClientConnectionTest, IdleClientDelaysItsReconnectionUntilItHasARequest) {
  connect_client();
  sessions_[0].disconnect(v1::UNAVAILABLE);
  simulation_.run_for(options_.idle_reconnection_delay / 4);
  EXPECT_EQ(sessions_.size(), 1);
  send_update();
  EXPECT_LT(wait_for_outcomes(1), 5ms);
}

TEST_F(ClientConnectionTest, RefreshesARefusedTokenOncePerLogin) {
  std::string valid_token = "second";
  int refresh_count = 0;
  options_.refresh_token = [&](TokenCallback on_token) {
    ++refresh_count;
    on_token("second");
  };
  handle_login_ = [&](ScriptedSession& session) {
    if (session.get_login().token() == valid_token) return send_welcome(session);
    session.disconnect(v1::UNAUTHENTICATED);
  };
  connect_client();
  valid_token = "third";
  sessions_.back().disconnect(v1::UNAVAILABLE);
  simulation_.run_for(5s);
  EXPECT_EQ(refresh_count, 2);
  EXPECT_THAT(close_codes_, ElementsAre(v1::UNAUTHENTICATED));
}

TEST_F(ClientConnectionTest, RefreshesAgainATokenThatExpiredDuringAnOutage) {
  int refresh_count = 0;
  options_.refresh_token = [&](TokenCallback on_token) {
    on_token(std::to_string(++refresh_count));
  };
  const MonotonicTime outage_end_time = get_now() + 60s;
  handle_login_ = [&](ScriptedSession& session) {
    if (session.get_login().token() == "2") return send_welcome(session);
    const bool is_down = refresh_count == 1 && get_now() < outage_end_time;
    session.disconnect(is_down ? v1::UNAVAILABLE : v1::UNAUTHENTICATED);
  };
  create_client();
  simulation_.run_for(70s);
  EXPECT_TRUE(client_->is_connected());
}

TEST_F(ClientConnectionTest, RepeatsAMoveOnceWithARefreshedToken) {
  options_.refresh_token = [](TokenCallback on_token) { on_token("second"); };
  connect_client();
  handle_login_ = [](ScriptedSession& session) { session.disconnect(v1::UNAUTHENTICATED); };
  sessions_[0].send_redirect("node2:1");
  simulation_.run_for(1s);
  ASSERT_EQ(sessions_.size(), 3);
  EXPECT_EQ(sessions_[2].get_login().token(), "second");
  EXPECT_EQ(&sessions_[2].machine, &nodes_[1]);
  EXPECT_TRUE(client_->is_connected());
}

TEST_F(ClientConnectionTest, TerminalErrorRefusesOnlyUnsentRequests) {
  welcome_.mutable_settings()->set_max_pending_requests(1);
  connect_client();
  ignore_requests();
  send_update();
  send_update();
  simulation_.run_for(10ms);
  sessions_[0].disconnect(v1::LOGIN_REPLACED);
  simulation_.run_for(5s);
  send_update();
  wait_for_outcomes(3);
  EXPECT_THAT(outcomes_, ElementsAre(v1::OUTCOME_UNKNOWN, v1::LOGIN_REPLACED, v1::LOGIN_REPLACED));
  EXPECT_THAT(close_codes_, ElementsAre(v1::LOGIN_REPLACED));
  EXPECT_EQ(sessions_.size(), 1);
}

TEST_F(ClientConnectionTest, LogoutClosesWithoutError) {
  connect_client();
  send_request(v1::Logout());
  simulation_.run_for(5s);
  EXPECT_THAT(close_codes_, ElementsAre(kOk));
  EXPECT_EQ(sessions_.back().transport, nullptr);
}

TEST_F(ClientConnectionTest, EmptyAddressListIsATerminalError) {
  options_.addresses.clear();
  create_client();
  simulation_.run_for(1s);
  EXPECT_THAT(close_codes_, ElementsAre(v1::INVALID_ARGUMENT));
}

struct TrafficLog final : ClientObserver {
  void on_connection_open(uint64_t number, std::string_view) override { add_event("open", number); }
  void on_frame_sent(uint64_t number, const v1::ClientFrame& frame,
                     std::string_view bytes) override {
    EXPECT_EQ(frame.SerializeAsString(), bytes);
    add_event(frame.has_login() ? "login" : "request", number);
  }
  void on_frame_received(uint64_t number, const v1::ServerFrame& frame, std::string_view) override {
    add_event(frame.has_welcome() ? "welcome" : "reply", number);
  }
  void on_connection_close(uint64_t number, const v1::Error&) override {
    add_event("close", number);
  }
  void add_event(const char* event, uint64_t number) {
    text += fmt::format("{}{} ", event, number);
  }

  std::string text;
};

TEST_F(ClientConnectionTest, ObserverSeesEveryAttempt) {
  TrafficLog log;
  options_.observer = &log;
  connect_client();
  nodes_[0].pause_process();
  measure_write_gap();
  client_.reset();
  EXPECT_EQ(log.text,
            "open1 login1 welcome1 request1 close1 open2 login2 welcome2 request2 reply2 close2 ");
}

}  // namespace
}  // namespace subspace
