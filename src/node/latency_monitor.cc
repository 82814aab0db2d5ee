#include "node/latency_monitor.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {
namespace {

// The mean. Each interval is random, so that probes do not keep step with a CPU quota's period.
constexpr Duration kProbeInterval = 70ms;
// The cost of a node does not grow with the cluster.
constexpr size_t kMaxPeerCount = 4;
// A loop that has had a CPU for this share of a sample is delayed by its own work.
constexpr double kMinBusyCpuShare = 0.5;
// After a restart a node catches up, and takes players with cold caches. It is not judged until its
// replicas have served for this long.
constexpr Duration kWarmUpTime = 30s;

// A crowd may saturate any one loop but the main loop, whose work is the same on all nodes.
Duration combine_loop_delays(std::vector<Duration> delays) {
  const Duration main_loop_delay = delays.front();
  std::ranges::sort(delays);
  return std::max(main_loop_delay, delays[(delays.size() - 1) / 2]);
}

}  // namespace

bool LatencyMonitor::DelayMeter::try_start(MonotonicTime now) {
  if (start_time_) return false;
  start_time_ = now;
  return true;
}

void LatencyMonitor::DelayMeter::finish(MonotonicTime now) {
  if (!start_time_) return;
  total_delay_ += now - *std::exchange(start_time_, std::nullopt);
  ++probe_count_;
}

Duration LatencyMonitor::DelayMeter::take_mean(MonotonicTime now) {
  const Duration mean =
      std::exchange(total_delay_, {}) / std::max(std::exchange(probe_count_, 0), 1);
  return std::max(mean, now - start_time_.value_or(now));
}

LatencyMonitor::LatencyMonitor(NodeContext& node, const ReplicaHost& replicas,
                               const SceneServices& scenes, bool is_bootstrap_member)
    : node_(node),
      replicas_(replicas),
      scenes_(scenes),
      loops_(1 + node.secondary_loops.size()),
      sample_time_(node.loop.get_time()),
      next_sample_time_(node.loop.get_time()),
      timer_(node.loop, [this] { on_timer(); }),
      scope_(node.loop) {
  node_.mesh.set_handler(Service::kLatency, this);
  if (is_bootstrap_member) warm_up_end_time_ = node.loop.get_time();
  timer_.start(kProbeInterval);
}

LatencyMonitor::~LatencyMonitor() { node_.mesh.set_handler(Service::kLatency, nullptr); }

void LatencyMonitor::on_timer() {
  const MonotonicTime now = node_.loop.get_time();
  loops_[0].delays.finish(now);
  loops_[0].cpu_time = node_.loop.get_cpu_time();
  if (now >= next_sample_time_) {
    next_sample_time_ =
        std::max(next_sample_time_, now - kProbeInterval) + OutlierDetector::kSampleInterval;
    take_sample(now);
    choose_peers();
  }
  probe_loops(now);
  probe_peers(now);
  const Duration delay =
      kProbeInterval / 2 + Duration(node_.loop.generate_random() % kProbeInterval.count());
  loops_[0].delays.try_start(node_.loop.get_time() + delay);
  timer_.start(delay);
}

void LatencyMonitor::probe_loops(MonotonicTime now) {
  for (size_t index = 1; index < loops_.size(); ++index) {
    if (!loops_[index].delays.try_start(now)) continue;
    EventLoop& loop = node_.secondary_loops[index - 1].context.loop;
    auto finish = scope_.guard([this, index](MonotonicTime time, Duration cpu_time) {
      loops_[index].delays.finish(time);
      loops_[index].cpu_time = cpu_time;
    });
    loop.submit([&loop, &main_loop = node_.loop, finish = std::move(finish)]() mutable {
      main_loop.submit([finish = std::move(finish), time = loop.get_time(),
                        cpu_time = loop.get_cpu_time()]() mutable { finish(time, cpu_time); });
    });
  }
}

void LatencyMonitor::probe_peers(MonotonicTime now) {
  for (auto& [id, peer] : peers_) {
    // A peer that was still starting has dropped the probe.
    if (!peer.delays) peer.round_trips = {};
    if (!peer.round_trips.try_start(now)) continue;
    internal::LatencyProbe probe;
    if (peer.delays || peer.sequence == 0) peer.sequence = ++last_sequence_;
    probe.set_sequence(peer.sequence);
    node_.mesh.send(id, Service::kLatency, probe);
  }
}

bool LatencyMonitor::on_message(Endpoint sender, std::string_view message) {
  internal::LatencyProbe probe;
  if (!probe.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
  if (!probe.is_response()) {
    probe.set_is_response(true);
    probe.clear_delays_us();
    for (const Duration delay : delays_.values)
      probe.add_delays_us(std::min<int64_t>(delay / 1us, UINT32_MAX));
    node_.mesh.send(sender, Service::kLatency, probe);
    return true;
  }
  NodeDelays delays;
  if (std::cmp_not_equal(probe.delays_us_size(), delays.values.size())) return false;
  const auto peer = peers_.find(sender.node);
  if (peer == peers_.end() || peer->second.sequence != probe.sequence()) return true;
  std::ranges::transform(probe.delays_us(), delays.values.begin(),
                         [](uint32_t delay_us) { return delay_us * 1us; });
  peer->second.delays = delays;
  peer->second.round_trips.finish(node_.loop.get_time());
  return true;
}

// The linked data nodes that follow this one by id. Those on its machine would share its faults.
void LatencyMonitor::choose_peers() {
  const internal::Topology& topology = *node_.topologies.find_topology();
  const internal::NodeRecord* local_record = find_node_record(topology, node_.id);
  std::vector<std::tuple<bool, bool, NodeId>> candidates;
  for (const internal::NodeRecord& record : topology.nodes()) {
    const NodeId id(record.id());
    if (id == node_.id || record.is_gateway_only() || !node_.mesh.is_link_up(id)) continue;
    const bool shares_machine = local_record && record.machine() == local_record->machine();
    candidates.emplace_back(shares_machine, id < node_.id, id);
  }
  std::ranges::sort(candidates);
  std::map<NodeId, Peer> peers;
  for (const auto& [shares_machine, is_lower, id] : candidates) {
    if (peers.size() == kMaxPeerCount || (shares_machine && peers.size() >= 2)) break;
    peers[id] = peers_[id];
  }
  peers_ = std::move(peers);
}

Duration LatencyMonitor::take_sync_time() {
  const ReplicationCounters counters = replicas_.get_counters();
  const ReplicationCounters previous = std::exchange(sampled_counters_, counters);
  const auto sync_count = std::max<int64_t>(counters.log_syncs - previous.log_syncs, 1);
  return std::max((counters.log_sync_time - previous.log_sync_time) / sync_count,
                  replicas_.get_log_sync_age());
}

// A sample in which no read has ended repeats the previous one, because reads may be rare or
// blocked.
Duration LatencyMonitor::take_read_time() {
  const ReadCounters reads = scenes_.get_statistics().store_reads;
  const ReadCounters previous = std::exchange(sampled_reads_, reads);
  const auto job_count = static_cast<int64_t>(reads.local_job_count - previous.local_job_count);
  return job_count == 0 ? delays_[SlowResource::kDiskReads]
                        : (reads.local_job_time - previous.local_job_time) / job_count;
}

bool LatencyMonitor::has_warmed_up(MonotonicTime now) {
  const auto is_serving = [this](ShardId group) {
    return replicas_.get_group_status(group)->is_serving;
  };
  if (!warm_up_end_time_ && std::ranges::all_of(replicas_.list_groups(), is_serving))
    warm_up_end_time_ = now + kWarmUpTime;
  return warm_up_end_time_ && now >= *warm_up_end_time_;
}

void LatencyMonitor::take_sample(MonotonicTime now) {
  const Duration elapsed_time = now - std::exchange(sample_time_, now);
  std::vector<Duration> loop_delays;
  std::vector<Duration> busy_delays;
  for (Loop& loop : loops_) {
    const Duration cpu_time = loop.cpu_time - std::exchange(loop.sampled_cpu_time, loop.cpu_time);
    loop_delays.push_back(loop.delays.take_mean(now));
    busy_delays.push_back(cpu_time >= kMinBusyCpuShare * elapsed_time ? loop_delays.back() : 0s);
  }
  delays_[SlowResource::kCpu] = combine_loop_delays(std::move(loop_delays));
  delays_[SlowResource::kDisk] = take_sync_time();
  delays_[SlowResource::kDiskReads] = take_read_time();

  std::vector<NodeDelays> peer_delays;
  std::vector<Duration> round_trips;
  bool is_peer_slow = false;
  for (auto& [id, peer] : peers_) {
    if (!peer.delays) continue;
    peer_delays.push_back(*peer.delays);
    round_trips.push_back(peer.round_trips.take_mean(now));
    is_peer_slow |= node_.router.get_slow_resource(id) != SlowResource::kNone;
  }
  delays_[SlowResource::kNetwork] = round_trips.empty() ? 0s : std::ranges::min(round_trips);

  if (!has_warmed_up(now)) return;
  detector_.add_sample(delays_, combine_loop_delays(std::move(busy_delays)), peer_delays,
                       is_peer_slow);
  if (detector_.needs_load_test() && node_.generate_cpu_load)
    node_.generate_cpu_load(OutlierDetector::kSampleInterval);
  const SlowResource resource = detector_.get_slow_resource();
  if (resource == node_.router.get_slow_resource(node_.id)) return;
  if (resource == SlowResource::kNone) {
    log_info("node {} keeps up with its peers again", node_.id);
  } else {
    SUBSPACE_COUNT_PATH("slow_node_announced");
    log_warning("node {} sheds load because of its {}", node_.id, detector_.get_reason());
  }
  node_.router.announce_slow_resource(resource);
}

}  // namespace subspace
