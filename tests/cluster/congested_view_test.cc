#include "simulated_fixture.h"

namespace subspace {
namespace {

// Records the status and the size of the view at each stated time.
class ViewRecorder final : public ConnectionHandler {
 public:
  struct Sample {
    UniverseTime time;
    v1::ViewStatus status = v1::VIEW_STATUS_COMPLETE;
    std::set<uint64_t> vessel_ids;
  };

  void on_frame(std::string_view bytes) override {
    v1::ServerFrame frame;
    ASSERT_TRUE(frame.ParseFromString(std::string(bytes)));
    Sample sample = samples.empty() ? Sample() : samples.back();
    sample.time = UniverseTime(frame.universe_time());
    if (frame.has_view()) sample.status = frame.view().status();
    for (const auto& version : frame.view().versions())
      sample.vessel_ids.insert(version.vessel_id());
    samples.push_back(sample);
  }
  void on_close(const Status& reason) override { ADD_FAILURE() << reason; }

  std::vector<Sample> samples;
};

// A player with a complete view, whose connection holds an unread definition.
class CongestedViewTest : public SimulatedClusterTest {
 protected:
  void SetUp() override {
    v1::NewVessel station = make_landed_vessel();
    station.set_definition(std::string(4 << 20, 'x'));
    const VesselId station_id = import_vessels({station})[0];
    pilot_ = &create_player(1);
    viewer_ = connect_raw_player(2);
    v1::Request request = format_message("request_id: 1");
    *request.mutable_set_focus()->mutable_focus() = make_surface_focus();
    EXPECT_GRANTED(viewer_->call(request));
    viewer_->get_connection().set_handler(recorder_, 16 << 20);
    viewer_->get_connection().set_reading_paused(true);
    // The simulated receive window takes the first frame whole.
    for (const int request_id : {2, 3}) {
      viewer_->send_requests({format_message("request_id: {} get_definition <vessel_id: {}>",
                                             request_id, station_id)});
      run_for(250ms);
    }
  }
  void TearDown() override {
    viewer_.reset();
    SimulatedClusterTest::TearDown();
  }

  void request_replies_and_resume_reading() {
    for (int request_id = 10; request_id < 40; ++request_id) {
      viewer_->send_requests({format_message("request_id: {} track <>", request_id)});
      run_for(200ms);
    }
    viewer_->get_connection().set_reading_paused(false);
    run_for(1s);
  }

  ViewRecorder recorder_;
  BlockingClient* pilot_ = nullptr;
  std::unique_ptr<RawClient> viewer_;
};

TEST_F(CongestedViewTest, RepliesDoNotStateNewTimesForAnOldCompleteView) {
  const VesselId ship = pilot_->launch(make_landed_vessel(60)).value();
  const UniverseTime launch_time = pilot_->get_time();
  request_replies_and_resume_reading();
  ASSERT_GT(recorder_.samples.size(), 30);
  for (const auto& [time, status, vessel_ids] : recorder_.samples) {
    if (status != v1::VIEW_STATUS_COMPLETE || vessel_ids.contains(ship.value)) continue;
    ASSERT_LE((time - launch_time).count(), 1000);
  }
  EXPECT_EQ(recorder_.samples.back().status, v1::VIEW_STATUS_COMPLETE);
  EXPECT_TRUE(recorder_.samples.back().vessel_ids.contains(ship.value));
}

TEST_F(CongestedViewTest, UnchangedViewIsCompleteAgainAfterTheCongestion) {
  request_replies_and_resume_reading();
  EXPECT_EQ(recorder_.samples.back().status, v1::VIEW_STATUS_COMPLETE);
}

TEST_F(CongestedViewTest, ViewDoesNotStayCompleteAcrossAFastWarp) {
  const UniverseTime start_time = pilot_->get_time();
  viewer_->send_requests(
      {format_message("request_id: 4 warp <rate: 100000 stop_time: {}>", (start_time + 1h).value)});
  request_replies_and_resume_reading();
  const auto after_warp = std::ranges::find_if(
      recorder_.samples, [&](const auto& sample) { return sample.time > start_time + 1min; });
  ASSERT_NE(after_warp, recorder_.samples.end());
  EXPECT_NE(after_warp->status, v1::VIEW_STATUS_COMPLETE);
  EXPECT_EQ(recorder_.samples.back().status, v1::VIEW_STATUS_COMPLETE);
}

}  // namespace
}  // namespace subspace
