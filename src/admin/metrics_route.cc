#include "admin/metrics_route.h"

#include <sys/resource.h>

#include "admin/budget_metrics.h"
#include "admin/heap_monitor.h"
#include "admin/metric_set.h"
#include "admin/object_store_metrics.h"
#include "common/class_scheduler.h"
#include "common/path_counter.h"
#include "net/datagram_path.h"
#include "node/release_version.h"

namespace subspace {
namespace {

Duration to_duration(const timeval& time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

void add_loop_metrics(MetricSet& metrics, const std::string& name, const LoopTimes& times) {
  metrics.add_counter("loop_busy_seconds", "Time that an event loop spent outside its wait",
                      times.busy_time, {{"loop", name}});
  for (size_t index = 0; index < kSchedulingClassCount; ++index) {
    const std::string class_name(get_class_name(static_cast<SchedulingClass>(index)));
    metrics.add_counter("loop_class_seconds", "An event loop's busy time by scheduling class",
                        times.class_times[index], {{"loop", name}, {"class", class_name}});
  }
}

void add_process_metrics(MetricSet& metrics, const AdminContext& context) {
  metrics.add_gauge("node_info", "Always 1", 1,
                    {{"node", std::to_string(context.record.id())},
                     {"machine", context.record.machine()},
                     {"version", get_release_version()}});
  context.add_host_metrics(metrics);
  metrics.add_gauge("ready", "1 if the node reaches every shard and its replicas serve",
                    context.node.check_readiness().ok());
  const NodeContext& node = context.node.get_context();
  add_loop_metrics(metrics, "main", read_loop_times(node.loop));
  for (const SecondaryLoop& secondary : node.secondary_loops)
    add_loop_metrics(metrics, secondary.name, secondary.times.get_times());

  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  for (const auto& [mode, time] : {std::pair("user", usage.ru_utime), {"system", usage.ru_stime}}) {
    metrics.add_counter("cpu_seconds", "CPU time of all threads", to_duration(time),
                        {{"mode", mode}});
  }
  metrics.add_gauge("peak_resident_bytes", "Peak resident set size", usage.ru_maxrss * 1024);
  for (const PathCounter* path : get_path_counters()) {
    metrics.add_counter("rare_paths", "Executions of recovery and retry paths", path->get_count(),
                        {{"path", std::string(path->get_name())}});
  }
}

void add_peer_metrics(MetricSet& metrics, const PeerMesh& mesh) {
  const PeerCounters& peers = mesh.get_counters();
  const std::vector<NodeId> connected_peers = mesh.get_connected_peers();
  size_t queued_bytes = 0;
  for (const NodeId peer : connected_peers) queued_bytes += mesh.get_queued_bytes(peer);
  metrics.add_gauge("peer_links", "Connected peers", connected_peers.size());
  metrics.add_gauge("peer_relayed_links", "Peers that are reachable only through another node",
                    mesh.count_relayed_links());
  metrics.add_gauge("peer_queued_bytes", "Bytes waiting to be sent to peers", queued_bytes);
  metrics.add_counter("peer_sent_frames", "Frames to peers", peers.frames_sent);
  metrics.add_counter("peer_received_frames", "Frames from peers", peers.frames_received);
  metrics.add_counter("peer_sent_messages", "Messages to peers", peers.messages_sent);
  metrics.add_counter("peer_received_messages", "Messages from peers", peers.messages_received);
  metrics.add_counter("peer_sent_bytes", "Bytes to peers", peers.bytes_sent);
  metrics.add_counter("peer_received_bytes", "Bytes from peers", peers.bytes_received);
  metrics.add_counter("peer_link_resets", "Peer links that were reset", peers.link_resets);
}

void add_gateway_metrics(MetricSet& metrics, const GatewayStatistics& gateway) {
  metrics.add_gauge("client_connections", "Open client connections", gateway.connection_count);
  metrics.add_gauge("players", "Players logged in on this node", gateway.player_count);
  metrics.add_counter("client_received_frames", "Frames from clients",
                      gateway.received_frame_count);
  metrics.add_counter("client_sent_frames", "Frames to clients", gateway.sent_frame_count);
  metrics.add_counter("client_sent_bytes", "Bytes to clients", gateway.sent_bytes);
  metrics.add_counter("client_redirects", "Redirects to other nodes", gateway.redirect_count);
  for (int code = 1; code < v1::ErrorCode_ARRAYSIZE; ++code) {
    if (!v1::ErrorCode_IsValid(code)) continue;
    const MetricSet::Labels labels = {{"code", v1::ErrorCode_Name(code)}};
    metrics.add_counter("refusals", "Replies with an error", gateway.refusal_counts[code], labels);
    metrics.add_counter("disconnects", "Connections closed with an error",
                        gateway.disconnect_counts[code], labels);
  }
}

void add_view_metrics(MetricSet& metrics, const ViewStatistics& views) {
  metrics.add_gauge("view_viewers", "Viewers on this gateway", views.viewer_count);
  metrics.add_gauge("view_degraded_viewers", "Viewers whose view overload has degraded",
                    views.degraded_viewer_count);
  metrics.add_gauge("view_queued_landings", "Landings that wait for earlier ones to finish",
                    views.queued_landing_count);
  metrics.add_gauge("view_tables", "Scene tables that the viewers share", views.table_count);
  metrics.add_gauge("view_feeds", "Feeds that this gateway reads", views.feed_count);
  metrics.add_gauge("view_scenes", "Scenes that this gateway has open", views.scene_count);
  metrics.add_gauge("view_watches", "Watches that this gateway has open", views.watch_count);
  metrics.add_gauge("view_held_vessels", "Vessels held for views", views.held_vessel_count);
  metrics.add_gauge("view_held_versions", "Versions held for views", views.held_version_count);
  metrics.add_counter("view_opened_feeds", "Feeds opened", views.opened_feed_count);
  metrics.add_counter("view_opened_scenes", "Scenes opened", views.opened_scene_count);
  metrics.add_counter("view_received_versions", "Versions from feeds",
                      views.received_version_count);
  metrics.add_counter("view_deliveries", "Versions sent to players", views.delivery_count);
  metrics.add_counter("view_landings", "Landing views sent", views.landing_count);
  metrics.add_counter("view_propagations", "Orbit propagations", views.propagation_count);
  metrics.add_counter("view_reads", "One-shot reads requested", views.read_count);
}

void add_scene_metrics(MetricSet& metrics, const SceneStatistics& scenes) {
  metrics.add_gauge("scene_feeds", "Feeds that this node serves", scenes.feed_count);
  metrics.add_gauge("scene_scenes", "Scenes that this node serves", scenes.scene_count);
  metrics.add_gauge("scene_watches", "Watches that this node serves", scenes.watch_count);
  metrics.add_gauge("scene_members", "Pairs of a vessel and a scene or watch", scenes.member_count);
  metrics.add_counter("scene_queries", "Orbit index queries", scenes.scene_query_count);
  metrics.add_counter("scene_match_queries", "Look-ups of a written vessel among open scenes",
                      scenes.match_query_count);
  metrics.add_counter("scene_sent_versions", "Versions sent on feeds", scenes.sent_version_count);
  metrics.add_counter("scene_sent_bytes", "Bytes of versions and contacts sent on feeds",
                      scenes.sent_run_bytes);
  metrics.add_counter("scene_coalesced_writes", "Updates that feeds skipped for lack of credit",
                      scenes.coalesced_write_count);
  metrics.add_counter("scene_barriers", "Barriers served", scenes.barrier_count);
  metrics.add_counter("scene_reads", "One-shot reads served", scenes.read_count);
  const ReadCounters& reads = scenes.store_reads;
  metrics.add_counter("history_read_jobs", "Batches of versions read from the store",
                      reads.job_count);
  metrics.add_counter("history_read_vessels", "Vessels in those batches", reads.vessel_count);
  metrics.add_counter("history_read_lookups", "Their seeks and point lookups", reads.lookup_count);
}

void add_history_metrics(MetricSet& metrics, const HistoryStatistics& history) {
  metrics.add_gauge("vessels", "Live vessels in local replicas", history.live_vessel_count);
  const ArchiveCounters& archived = history.archived;
  metrics.add_counter("history_versions", "Versions sealed into chunks", archived.version_count);
  metrics.add_counter("history_keyframes", "Versions kept as keyframes", archived.keyframe_count);
  metrics.add_counter("history_closed_tubes", "Tubes closed", archived.closed_tube_count);
  const HistoryDiskBytes& disk = history.disk_bytes;
  for (const auto& [kind, byte_count] : {std::pair("heads", disk.heads),
                                         {"keyframes", disk.keyframes},
                                         {"detail", disk.detail},
                                         {"indexes", disk.indexes},
                                         {"definitions", disk.definitions}}) {
    metrics.add_gauge("history_bytes", "Disk space in the store", byte_count, {{"kind", kind}});
  }
}

void add_replication_metrics(MetricSet& metrics, const ReplicationCounters& counters) {
  metrics.add_counter("raft_proposed_commands", "Commands proposed", counters.proposed_commands);
  metrics.add_counter("raft_proposed_entries", "Log entries proposed", counters.proposed_entries);
  metrics.add_counter("raft_applied_entries", "Log entries applied", counters.applied_entries);
  metrics.add_counter("raft_sent_batches", "Message batches sent", counters.sent_batches);
  metrics.add_counter("raft_elections_won", "Elections won", counters.elections_won);
  metrics.add_counter("checkpoint_rounds", "Checkpoint rounds", counters.checkpoint_rounds);
  metrics.add_counter("snapshots_sent", "Snapshots sent", counters.snapshots_sent);
  metrics.add_counter("snapshots_installed", "Snapshots installed", counters.snapshots_installed);
  metrics.add_counter("replicas_damaged", "Replicas found corrupt", counters.replicas_damaged);
  metrics.add_counter("log_syncs", "Syncs of the write-ahead log", counters.log_syncs);
  metrics.add_counter("log_bytes", "Bytes written to the write-ahead log", counters.log_bytes);
  metrics.add_counter("log_sync_seconds", "Time spent in log syncs", counters.log_sync_time);
}

void add_latency_metrics(MetricSet& metrics, const LatencyMonitor& monitor) {
  for (const auto& [resource, name] : {std::pair(SlowResource::kDisk, "disk"),
                                       {SlowResource::kDiskReads, "disk_reads"},
                                       {SlowResource::kNetwork, "network"},
                                       {SlowResource::kCpu, "cpu"}}) {
    metrics.add_gauge("node_delay_seconds", "Mean log sync, read, round trip and loop wait",
                      std::chrono::duration<double>(monitor.get_delays()[resource]).count(),
                      {{"resource", name}});
    metrics.add_gauge("node_slow", "1 if the node sheds load because its peers are much quicker",
                      monitor.get_slow_resource() == resource, {{"resource", name}});
  }
}

void add_replica_metrics(MetricSet& metrics, const GroupStatus& group) {
  const MetricSet::Labels labels = {{"shard", fmt::format("{}", group.shard)}};
  uint64_t lag_entries = 0;
  for (const FollowerStatus& follower : group.followers) {
    lag_entries = std::max(lag_entries, follower.lag_entries);
  }
  metrics.add_gauge("replica_serving", "1 if the local replica serves", group.is_serving, labels);
  metrics.add_gauge("replica_leader", "1 if the local replica leads",
                    group.role == ReplicaRole::kLeader, labels);
  metrics.add_gauge("replication_lag_entries",
                    "Committed entries that the slowest follower lacks; 0 except on the leader",
                    lag_entries, labels);
}

std::string format_metrics(const AdminContext& context, const HeapMonitor& heap) {
  MetricSet metrics;
  add_process_metrics(metrics, context);
  heap.add_metrics(metrics);
  add_budget_metrics(metrics, context.node);
  add_peer_metrics(metrics, context.node.get_context().mesh);
  if (const GatewayServices* services = context.node.find_gateway_services()) {
    metrics.add_gauge("subspaces", "Subspaces with online players, in the whole cluster",
                      services->directory.subspaces.get_populated_count());
    metrics.add_gauge("view_complete", "1 if every shard has a current feed",
                      services->views.is_complete());
    metrics.add_counter("datagram_authentication_failures", "Forged, damaged or stray datagrams",
                        DatagramPath::get_total_authentication_failures());
    metrics.add_gauge("pressure", "Used share of the headroom, which limits new logins",
                      context.node.get_gateways().get_pressure());
  }
  for (const GatewayReport& report : context.node.get_gateways().collect_reports()) {
    add_gateway_metrics(metrics, report.gateway);
    add_view_metrics(metrics, report.views);
    for (const auto& [name, histogram] : report.waits) {
      metrics.add_histogram("wait_seconds",
                            "Time until a reply, view or delivery leaves the gateway", histogram,
                            {{"wait", name}});
    }
  }
  if (const DataServices* data = context.node.find_data_services(); data && data->replicas) {
    add_scene_metrics(metrics, data->scenes.get_statistics());
    add_history_metrics(metrics, data->history.get_statistics());
    add_object_store_metrics(metrics, data->history.get_cold_tier());
    add_replication_metrics(metrics, data->replicas->get_counters());
    add_latency_metrics(metrics, *data->latency_monitor);
    for (const ShardId shard : data->replicas->list_groups()) {
      if (const auto group = data->replicas->get_group_status(shard)) {
        add_replica_metrics(metrics, *group);
      }
    }
  }
  return std::move(metrics).serialize();
}

}  // namespace

void add_metrics_route(RouteTable& routes, const AdminContext& context) {
  const auto heap = std::make_shared<HeapMonitor>(context.node.get_context().loop);
  const auto handler = [&context, heap](const HttpRequest& /*request*/,
                                        const HttpResponder& respond) {
    respond({kHttpOk, format_metrics(context, *heap), "text/plain; version=0.0.4"});
  };
  routes.add_route("/metrics", {.summary = "This node's metrics in the Prometheus text format",
                                .access = Access::kMonitor,
                                .handler = handler});
}

}  // namespace subspace
