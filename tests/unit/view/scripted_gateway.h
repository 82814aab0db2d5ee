#pragma once

#include <map>
#include <set>

#include <gtest/gtest.h>

#include "feed/flow_control.h"
#include "feed/run_format.h"
#include "feed_cluster.h"
#include "subspace/internal/feed.pb.h"

namespace subspace {

// Reads `shards` from the first data node, and grants credit only on request.
class ScriptedGateway final : private PeerHandler {
 public:
  struct Run {
    RunHeader header;
    // That of its last version, or zero.
    uint64_t sequence = 0;
  };

  explicit ScriptedGateway(FeedCluster& cluster, const std::vector<uint32_t>& shards = {0})
      : loop_(cluster.simulation), network_(cluster.get_peer_hub(), loop_, NodeId(10)) {
    network_.set_handler(Service::kFeedClient, this);
    internal::FeedRequest request;
    request.mutable_opened_shards()->Add(shards.begin(), shards.end());
    request.set_ends_reopening(true);
    send_request(request);
  }

  void open_scene(uint64_t id, const Motion& centre) {
    internal::FeedRequest request;
    internal::OpenSubscription& scene = *request.add_opened_subscriptions();
    scene.set_subscription_id(id);
    scene.set_start_time(centre.epoch.value);
    scene.set_end_time((centre.epoch + 60s).value);
    encode_motion(centre, *scene.mutable_centre());
    scene.set_centre_epoch(centre.epoch.value);
    scene.set_radius_m(25e3);
    scene.set_member_limit(100'000);
    send_request(request);
  }

  void open_watch(uint64_t id, VesselId vessel, UniverseTime time) {
    internal::FeedRequest request;
    internal::OpenSubscription& watch = *request.add_opened_subscriptions();
    watch.set_subscription_id(id);
    watch.set_start_time(time.value);
    watch.set_end_time((time + 60s).value);
    watch.add_vessel_ids(vessel.value);
    send_request(request);
  }

  void send_barrier(uint64_t barrier_id, const std::vector<uint64_t>& subscription_ids) {
    internal::FeedRequest request;
    request.mutable_barrier()->set_barrier_id(barrier_id);
    for (const uint64_t id : subscription_ids) request.mutable_barrier()->add_subscription_ids(id);
    send_request(request);
  }

  void close_shard(uint32_t shard) {
    internal::FeedRequest request;
    request.add_closed_shards(shard);
    send_request(request);
  }

  void grant_credit() {
    internal::FeedRequest request;
    request.mutable_credit()->set_applied_update_count(std::exchange(update_count_, 0));
    request.mutable_credit()->set_window_bytes(kMinFeedWindowBytes);
    send_request(request);
  }

  uint64_t get_sequence(VesselId vessel) {
    return runs[vessel].empty() ? 0 : runs[vessel].back().sequence;
  }

  std::map<VesselId, std::vector<Run>> runs;
  size_t run_bytes = 0;
  std::set<uint64_t> loaded_ids;
  std::set<uint64_t> confirmed_ids;
  std::set<uint64_t> lagging_ids;
  ClusterTime log_time;
  ClusterTime resolved_time;
  ClusterTime resume_timestamp;

 private:
  void send_request(const internal::FeedRequest& request) {
    internal::FeedServerMessage message;
    *message.mutable_feed() = request;
    message.mutable_feed()->set_feed_id(1);
    network_.send(NodeId(1), Service::kFeedServer, message);
  }

  bool on_message(Endpoint /*sender*/, std::string_view bytes) override {
    internal::FeedClientMessage message;
    EXPECT_TRUE(message.ParseFromString(std::string(bytes)));
    EXPECT_FALSE(message.has_lost_shard());
    for (const internal::FeedUpdate& update : message.updates()) record_update(update);
    return true;
  }

  void record_update(const internal::FeedUpdate& update) {
    ++update_count_;
    run_bytes += update.runs().size();
    for (ByteReader reader(update.runs()); !reader.is_empty();) {
      FeedRun run;
      ASSERT_TRUE(read_run(reader, run));
      uint64_t& sequence = runs[run.header.vessel].emplace_back(Run{run.header}).sequence;
      if (run.difference) sequence = run.header.first_sequence;
      for (ByteReader records(run.records); !records.is_empty();) {
        sequence = sequence != 0 && read_difference_flag(records)
                       ? sequence + read_difference(records).value().sequence_step
                       : read_version_record(records).header.sequence;
      }
    }
    for (const auto& loaded : update.loaded_subscriptions())
      loaded_ids.insert(loaded.subscription_id());
    for (const uint64_t id : update.confirmed_subscription_ids()) confirmed_ids.insert(id);
    resolved_time = std::max(resolved_time, ClusterTime(update.resolved_time()));
    resume_timestamp = std::max(resume_timestamp, ClusterTime(update.resume_timestamp()));
    if (update.log_times().empty()) return;
    log_time = ClusterTime(update.log_times(0));
    lagging_ids = std::set(update.lagging_scene_ids().begin(), update.lagging_scene_ids().end());
  }

  SimulatedEventLoop loop_;
  FakePeerNetwork network_;
  uint32_t update_count_ = 0;
};

}  // namespace subspace
