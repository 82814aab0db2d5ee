#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/task_scope.h"
#include "common/timer.h"
#include "metadata/outlier_detector.h"
#include "node/node_context.h"
#include "node/scene_services.h"
#include "replication/replica_host.h"

namespace subspace {

// Measures a data node's delays, exchanges them with a few peers on Service::kLatency, and
// announces the verdict of its OutlierDetector through the router.
class LatencyMonitor final : private PeerHandler {
 public:
  LatencyMonitor(NodeContext& node, const ReplicaHost& replicas, const SceneServices& scenes,
                 bool is_bootstrap_member);
  ~LatencyMonitor() override;

  const NodeDelays& get_delays() const { return delays_; }
  SlowResource get_slow_resource() const { return detector_.get_slow_resource(); }
  const std::string& get_slow_reason() const { return detector_.get_reason(); }

 private:
  // The delays of one probe at a time.
  class DelayMeter {
   public:
    // False while the previous probe is pending.
    bool try_start(MonotonicTime now);
    void finish(MonotonicTime now);
    // The mean since the previous call, or the age of the pending probe if that is more.
    Duration take_mean(MonotonicTime now);

   private:
    std::optional<MonotonicTime> start_time_;
    Duration total_delay_{};
    int probe_count_ = 0;
  };

  struct Loop {
    DelayMeter delays;
    // At the end of the last probe, and of the last one before the previous sample.
    Duration cpu_time{};
    Duration sampled_cpu_time{};
  };

  struct Peer {
    DelayMeter round_trips;
    uint64_t sequence = 0;
    std::optional<NodeDelays> delays;
  };

  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_down(NodeId peer) override { peers_.erase(peer); }

  void on_timer();
  void probe_loops(MonotonicTime now);
  void probe_peers(MonotonicTime now);
  void choose_peers();
  void take_sample(MonotonicTime now);
  Duration take_sync_time();
  Duration take_read_time();
  bool has_warmed_up(MonotonicTime now);

  NodeContext& node_;
  const ReplicaHost& replicas_;
  const SceneServices& scenes_;
  OutlierDetector detector_;
  NodeDelays delays_;
  // The main loop, and then NodeContext::secondary_loops.
  std::vector<Loop> loops_;
  std::map<NodeId, Peer> peers_;
  uint64_t last_sequence_ = 0;
  ReplicationCounters sampled_counters_;
  ReadCounters sampled_reads_;
  MonotonicTime sample_time_;
  MonotonicTime next_sample_time_;
  // Empty until the replicas of a restarted node serve.
  std::optional<MonotonicTime> warm_up_end_time_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
