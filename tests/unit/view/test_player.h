#pragma once

#include <gtest/gtest.h>

#include <set>

#include "common/timer.h"
#include "feed_cluster.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

inline v1::Focus make_focus(VesselId vessel, VesselId target = {}) {
  v1::Focus focus;
  focus.set_vessel_id(vessel.value);
  focus.set_target_id(target.value);
  return focus;
}

// Plays the gateway and the client of one viewer, and checks every frame: nothing from the future,
// no step backward, right attributes, and no half of a two-vessel write.
class TestPlayer final : public ViewerHost, private LogTimeSource {
 public:
  using Versions = std::map<VesselId, VersionPtr>;

  TestPlayer(FeedCluster& cluster, UniverseTime time, const v1::Focus& focus,
             ViewerFeatures features = {})
      : clock{cluster.get_log_time(), time},
        cluster_(cluster),
        frame_timer_(cluster.gateway_loop, [this] { receive_frame(); }) {
    viewer = cluster.views->create_viewer(*this, features);
    viewer->set_focus(focus);
  }

  const Clock& get_clock() const override { return clock; }
  ClusterTime get_log_time() const override {
    return std::clamp(cluster_.get_log_time() - log_time_lag, min_log_time, max_log_time);
  }
  // Each player has a shard of its own.
  const LogTimeSource& get_shard() const override { return *this; }
  void on_landing_ready() override { frame_timer_.start(0ms); }
  void on_view_output(const FrameRequest& request) override {
    output_age = request.age;
    if (!frame_timer_.is_running()) frame_timer_.start(frame_delay);
  }

  void start_warp(uint32_t rate, Milliseconds distance) {
    clock = {get_log_time(), get_time(), rate, get_time() + distance};
    viewer->on_clock_changed();
  }

  bool wait_for_landing(Duration timeout = 250ms) {
    return cluster_.simulation.run_until([&] { return !viewer->is_landing_pending(); }, timeout);
  }

  std::set<VesselId> get_visible_vessels() const {
    std::set<VesselId> vessels;
    for (const auto& entry : view) vessels.insert(entry.first);
    return vessels;
  }

  void receive_frame() {
    std::string bytes;
    viewer->append_output(get_time(), bytes);
    v1::ServerFrame frame;
    ASSERT_TRUE(frame.ParseFromString(bytes));
    ++frame_count;
    if (frame.has_view()) last_update = frame.view();
    if (frame.view().is_landing() || frame.view().status() == v1::VIEW_STATUS_SUSPENDED)
      view.clear();
    landing_count += frame.view().is_landing();
    for (const auto& version : frame.view().versions()) apply_version(version, view);
    for (const uint64_t id : frame.view().left_vessel_ids()) EXPECT_EQ(view.erase(VesselId(id)), 1);
    for (const auto& version : frame.tracked_versions()) apply_version(version, tracked);
    for (const Versions* shown : {&view, &tracked}) {
      for (const auto& entry : *shown) check_pair_writes(*entry.second);
    }
    if (frame.view().is_landing() && on_landing) on_landing();
  }

  Clock clock;
  Milliseconds log_time_lag{};
  ClusterTime min_log_time;
  ClusterTime max_log_time{kEndOfTime.value};
  Duration frame_delay = 30ms;
  Milliseconds output_age{};
  Task on_landing;
  Versions view;
  Versions tracked;
  v1::ViewUpdate last_update;
  int frame_count = 0;
  int landing_count = 0;
  std::unique_ptr<Viewer> viewer;

 private:
  void apply_version(const v1::VesselVersion& message, Versions& shown) {
    const VesselId vessel(message.vessel_id());
    const VersionPtr& version = cluster_.histories.at(vessel).at(message.sequence() - 1).first;
    const VersionPtr previous = std::exchange(shown[vessel], version);
    EXPECT_EQ(decode_version(message).motion, version->motion);
    EXPECT_LE(message.stamp(), get_time().value);
    EXPECT_GT(version->sequence, previous ? previous->sequence : 0);
    ASSERT_TRUE(previous || message.has_attributes());
    EXPECT_EQ(message.has_attributes() ? message.attributes().SerializeAsString()
                                       : previous->attributes->get_encoded(),
              version->attributes->get_encoded());
  }

  void check_pair_writes(const Version& newest) {
    for (const auto& [version, commit_time] : cluster_.histories.at(newest.vessel)) {
      if (version->sequence > newest.sequence) return;
      if (version->partner == VesselId()) continue;
      for (const Versions* shown : {&view, &tracked}) {
        const auto partner = shown->find(version->partner);
        if (partner == shown->end()) continue;
        ASSERT_GE(partner->second->sequence, version->partner_sequence)
            << "half of a write: vessel " << partner->first.value
            << ", tracked: " << (shown == &tracked) << ", write_kind " << version->write_kind
            << ", stamp " << version->stamp.value << ", time " << get_time().value << ", status "
            << last_update.status();
      }
    }
  }

  FeedCluster& cluster_;
  Timer frame_timer_;
};

}  // namespace subspace
