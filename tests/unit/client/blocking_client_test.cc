#include "client/blocking_client.h"

#include "scripted_cluster.h"

namespace subspace {
namespace {

using testing::ElementsAre;

class BlockingClientTest : public ScriptedClusterTest {
 protected:
  BlockingClientTest() {
    EXPECT_TRUE(player_.join_channel(make_channel("traffic")).ok());
    EXPECT_TRUE(player_.track({VesselId(1)}).ok());
    handle_request_ = [](ScriptedSession& session, const v1::Request& request) {
      session.send_error(request, v1::LIMIT_EXCEEDED);
    };
  }

  BlockingClient player_{{machine_.get_loop(), machine_.get_network(),
                          [this](Callback<bool()> predicate, Duration timeout) {
                            return simulation_.run_until(std::move(predicate), timeout);
                          }},
                         options_,
                         this};
};

TEST_F(BlockingClientTest, ReceiveChatReturnsTheErrorThatEndedAChannelOnce) {
  sessions_.back().disconnect(v1::UNAVAILABLE);
  EXPECT_EQ(player_.receive_chat().code(), v1::LIMIT_EXCEEDED);
  EXPECT_EQ(player_.receive_chat().code(), v1::UNAVAILABLE);
}

TEST_F(BlockingClientTest, ReceiveChatReturnsTheErrorThatClosedTheClient) {
  sessions_.back().disconnect(v1::LOGIN_REPLACED);
  EXPECT_EQ(player_.receive_chat().code(), v1::LOGIN_REPLACED);
}

TEST_F(BlockingClientTest, ListenerGetsEpochChangesAndRestorationErrors) {
  welcome_.set_epoch(2);
  sessions_.back().disconnect(v1::UNAVAILABLE);
  player_.run_for(5s);
  EXPECT_EQ(epoch_change_count_, 1);
  EXPECT_THAT(channel_errors_, ElementsAre(v1::LIMIT_EXCEEDED));
  EXPECT_THAT(tracking_errors_, ElementsAre(v1::LIMIT_EXCEEDED));
}

TEST_F(BlockingClientTest, DownloadOutlastsTwiceTheRequestTimeout) {
  ignore_requests();
  Timer reply_timer(nodes_[0].get_loop(),
                    [this] { sessions_.back().send_reply(sessions_.back().requests.back()); });
  reply_timer.start(3 * options_.request_timeout);
  EXPECT_EQ(player_.get_definition(VesselId(1)).code(), kOk);
}

TEST_F(BlockingClientTest, UploadOutlastsTwiceTheRequestTimeout) {
  ignore_requests();
  Timer reply_timer(nodes_[0].get_loop(),
                    [this] { sessions_.back().send_reply(sessions_.back().requests.back()); });
  reply_timer.start(3 * options_.request_timeout);
  EXPECT_EQ(player_.change_definition(VesselId(1), std::string(100'000, 'x')).code(), kOk);
}

TEST_F(BlockingClientTest, TrackAfterALateRefusalDeliversItsVessels) {
  // Like a gateway, this sends only the vessels that the connection has not been tracking.
  bool is_tracking = true;
  sessions_[0].send_frame(parse_message<v1::ServerFrame>("tracked_versions { vessel_id: 1 }"));
  ignore_requests();
  EXPECT_EQ(player_.track({VesselId(2)}).code(), v1::OUTCOME_UNKNOWN);
  handle_request_ = [&](ScriptedSession& session, const v1::Request& request) {
    session.send_reply(request);
    if (!std::exchange(is_tracking, request.track().vessel_ids_size() > 0) && is_tracking)
      session.send_frame(parse_message<v1::ServerFrame>("tracked_versions { vessel_id: 1 }"));
  };
  sessions_[0].send_error(sessions_[0].requests.back(), v1::LIMIT_EXCEEDED);
  EXPECT_TRUE(player_.track({VesselId(1)}).ok());
  player_.run_for(2s);
  EXPECT_NE(player_.get_view().find_tracked_vessel(VesselId(1)), nullptr);
}

TEST_F(BlockingClientTest, LateAcknowledgementOfATrackDropsTheFormerVessels) {
  ignore_requests();
  EXPECT_EQ(player_.track({VesselId(2)}).code(), v1::OUTCOME_UNKNOWN);
  sessions_[0].send_frame(parse_message<v1::ServerFrame>("tracked_versions { vessel_id: 1 }"));
  sessions_[0].send_reply(sessions_[0].requests.back());
  player_.run_for(1s);
  EXPECT_EQ(player_.get_view().find_tracked_vessel(VesselId(1)), nullptr);
}

TEST_F(BlockingClientTest, LateLandingSetsTheFocusAlthoughASyncIsThenRefused) {
  ignore_requests();
  EXPECT_EQ(player_.set_focus(VesselId(9)).code(), v1::OUTCOME_UNKNOWN);
  handle_request_ = [](ScriptedSession& session, const v1::Request& request) {
    session.send_frame(
        parse_message<v1::ServerFrame>("view { is_landing: true focus { vessel_id: 9 } }"));
    session.send_error(request, v1::NOT_FOUND);
  };
  EXPECT_FALSE(player_.sync(parse_message<v1::Sync>("latest: true focus { vessel_id: 5 }")).ok());
  acknowledge_requests();
  sessions_[0].disconnect(v1::UNAVAILABLE);
  player_.run_for(5s);
  EXPECT_EQ(sessions_.at(1).get_login().focus().vessel_id(), 9);
}

}  // namespace
}  // namespace subspace
