#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Gt;
using testing::Lt;
using testing::Pair;

class WaitMetricsTest : public SimulatedClusterTest {
 protected:
  // The mean in milliseconds of each wait between two clients that has samples.
  std::map<std::string, int64_t> get_mean_waits() {
    std::map<std::string, int64_t> means;
    for (const NodeId node : get_cluster().list_nodes()) {
      for (const auto& [name, histogram] :
           get_cluster().find_node(node)->find_gateway_services()->make_report().waits) {
        uint64_t count = 0;
        for (const uint64_t bucket_count : histogram.bucket_counts) count += bucket_count;
        if (count != 0) means[name] = histogram.sum / 1ms / static_cast<int64_t>(count);
      }
    }
    for (const char* name : {"update_ack", "command", "chat", "read", "landing", "login"}) {
      means.erase(name);
    }
    return means;
  }

  void fly_past_viewer(Milliseconds viewer_lead) {
    BlockingClient& pilot = create_player(1, 1);
    const VesselId vessel = pilot.launch(make_landed_vessel()).value();
    EXPECT_GRANTED(call_operator("create_accounts <accounts <player_id: 2 subspace_id: {}>>",
                                 get_day_start(1) + viewer_lead));
    connect_player(2, make_surface_focus());
    for (int count = 0; count < 300; ++count) {
      EXPECT_GRANTED(pilot.update(vessel, make_landed_state()));
      run_for(200ms);
    }
  }
};

TEST_F(WaitMetricsTest, SameSubspaceIsUpdateDelivery) {
  fly_past_viewer(0s);
  EXPECT_THAT(get_mean_waits(), ElementsAre(Pair("update_delivery", AllOf(Gt(5), Lt(100)))));
}

// The benchmark does not count such a viewer, who would otherwise add its lead to the wait.
TEST_F(WaitMetricsTest, LeadOfAViewerIsNoWait) {
  fly_past_viewer(1s);
  EXPECT_THAT(get_mean_waits(), ElementsAre(Pair("update_delivery", AllOf(Gt(5), Lt(100)))));
}

// The benchmark's wait includes the commit, which a delivery delay of 10 ms does not hide.
TEST_F(WaitMetricsTest, ChatDeliveryIsWithinTwoRoundsOfWhatAReaderMeasures) {
  options_.node.gateway.delivery_delay = 10ms;
  BlockingClient& sender = create_player(1);
  BlockingClient& reader = create_player(2);
  EXPECT_GRANTED(reader.join_channel(make_channel("a")));
  constexpr int kMessageCount = 200;
  Duration total_wait{};
  for (int count = 0; count < kMessageCount; ++count) {
    const Duration send_time = simulation_.get_time();
    EXPECT_GRANTED(sender.call(format_message("send_chat <channel <name: 'a'> text: 'x'>")));
    ASSERT_TRUE(reader.receive_chat().ok());
    total_wait += simulation_.get_time() - send_time;
    run_for(200ms);
  }
  EXPECT_NEAR(get_mean_waits()["chat_delivery"], total_wait / kMessageCount / 1ms, 16);
}

TEST_F(WaitMetricsTest, EarlierViewerIsReplay) {
  fly_past_viewer(-10s);
  EXPECT_THAT(get_mean_waits(), ElementsAre(Pair("replay", AllOf(Gt(5), Lt(100)))));
}

TEST_F(WaitMetricsTest, LaterViewerIsCorrection) {
  fly_past_viewer(1h);
  EXPECT_THAT(get_mean_waits(), ElementsAre(Pair("correction", AllOf(Gt(5), Lt(1000)))));
}

TEST_F(WaitMetricsTest, ChatReaderIsChatDelivery) {
  BlockingClient& sender = create_player(1);
  EXPECT_GRANTED(create_player(2).join_channel(make_channel("a")));
  for (int count = 0; count < 200; ++count) {
    EXPECT_GRANTED(sender.call(format_message("send_chat <channel <name: 'a'> text: 'x'>")));
    run_for(200ms);
  }
  EXPECT_THAT(get_mean_waits(), ElementsAre(Pair("chat_delivery", AllOf(Gt(5), Lt(100)))));
}

}  // namespace
}  // namespace subspace
