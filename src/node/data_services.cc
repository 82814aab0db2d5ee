#include "node/data_services.h"

#include <algorithm>
#include <functional>

#include "common/log.h"
#include "storage/whole_file.h"

namespace subspace {
namespace {

constexpr std::string_view kSharedLocationFile = "bucket";
constexpr Duration kCorruptionCheckInterval = 200ms;
constexpr Duration kFindObjectTimeout = 5s;
constexpr Duration kRemoteReadTimeout = 10s;

// A process that first sees a later version may have missed replica moves, so it recovers instead.
bool is_bootstrap_member(const NodeContext& node, const internal::Topology& topology) {
  return topology.version() == 1 &&
         find_node_record(topology, node.id)->founding_boot_id() == node.options.mesh.boot_id;
}

ReplicationOptions make_replication_options(const NodeContext& node, size_t group_count) {
  const NodeOptions& options = node.options;
  ReplicationOptions replication = options.replication;
  replication.relays_updates = !node.gateway_loops.empty();
  // A main loop that serves no views commits about 135,000 updates a second at its usual load. This
  // holds them until their periodic checkpoints. See journal/decisions/checkpoint-rate.md.
  if (!node.scene_contexts.empty()) replication.preferred_log_memory_bytes = size_t{624} << 20;
  // If the windows of all groups could overflow a link's queue, a follower that is far behind would
  // reset the link with every attempt to catch up.
  replication.max_inflight_bytes = std::min(
      replication.max_inflight_bytes, options.mesh.link.max_queued_bytes * 3 / 4 / group_count);
  return replication;
}

// A random linked data node, on another machine if possible. Zero if there is none.
NodeId choose_data_peer(NodeContext& node) {
  const internal::Topology& topology = *node.topologies.find_topology();
  const internal::NodeRecord* local_record = find_node_record(topology, node.id);
  std::tuple<bool, uint64_t, NodeId> best;
  for (const internal::NodeRecord& record : topology.nodes()) {
    const NodeId id(record.id());
    if (id == node.id || record.is_gateway_only() || !node.mesh.is_link_up(id)) continue;
    const bool is_on_other_machine = local_record && record.machine() != local_record->machine();
    best = std::max(best, std::tuple(is_on_other_machine, node.loop.generate_random(), id));
  }
  return std::get<NodeId>(best);
}

RemoteRangeReader make_remote_range_reader(NodeContext& node, ControlChannel& channel) {
  return [&node, &channel](const ObjectRange& range,
                           Callback<void(StatusOr<std::string>)> on_done) {
    internal::ControlRequest request;
    request.mutable_read_object_range()->set_name(range.name);
    request.mutable_read_object_range()->set_offset(range.offset);
    request.mutable_read_object_range()->set_size(range.size);
    auto on_result = [on_done =
                          std::move(on_done)](StatusOr<internal::ControlResult> result) mutable {
      if (!result.ok()) return on_done(result.status());
      on_done(std::move(*result->mutable_object_range()));
    };
    channel.call_node(choose_data_peer(node), request, kRemoteReadTimeout, std::move(on_result));
  };
}

// Without the file, the next process only waits for all data nodes again.
void store_shared_location(NodeContext& node, std::string location) {
  const auto write_file = [&files = node.files, location = std::move(location)] {
    const Status status = replace_whole_file(files, kSharedLocationFile, location);
    if (!status.ok())
      log_error("cannot write the file {}: {}", kSharedLocationFile, status.ToString());
  };
  node.loop.run_in_background(BackgroundQueue::kMaintenance, write_file, [] {});
}

ColdTierDependencies make_cold_tier_dependencies(NodeContext& node, ControlChannel& channel) {
  const auto list_nodes = [&topologies = node.topologies, &mesh = node.mesh,
                           &router = node.router] {
    const internal::Topology& topology = *topologies.find_topology();
    DataNodeList nodes;
    for (const internal::NodeRecord& record : topology.nodes()) {
      const NodeId id(record.id());
      const auto has_replica = [&](const internal::Placement& placement) {
        return std::ranges::count(placement.nodes(), id.value) != 0;
      };
      if (record.is_gateway_only()) continue;
      // A node that has been absent for so long that its replicas were rebuilt is not awaited.
      // A peer that has lost access to the store cannot register, so it counts as absent too.
      if (mesh.is_link_up(id) &&
          (id == mesh.get_local_node() || !router.has_lost_store_access(id))) {
        nodes.boot_ids[id] = mesh.find_boot_id(id);
      } else if (std::ranges::any_of(topology.placements(), has_replica)) {
        nodes.boot_ids[id] = 0;
      }
    }
    if (!mesh.check_accepts_links().ok()) nodes.boot_ids[mesh.get_local_node()] = 0;
    for (const uint32_t id : topology.removed_node_ids()) nodes.removed_nodes.emplace_back(id);
    return nodes;
  };
  const auto find_remote_object = [&channel](NodeId peer, const std::string& name,
                                             Callback<void(Status)> on_done) {
    internal::ControlRequest request;
    request.set_find_object(name);
    channel.call_node(
        peer, request, kFindObjectTimeout,
        [on_done = std::move(on_done)](const auto& result) mutable { on_done(result.status()); });
  };
  return {node.object_store,
          node.topologies.find_topology()->cluster_id(),
          node.id,
          list_nodes,
          find_remote_object,
          make_remote_range_reader(node, channel),
          read_whole_file(node.files, kSharedLocationFile).value_or(""),
          std::bind_front(store_shared_location, std::ref(node))};
}

}  // namespace

DataServices::DataServices(NodeContext& node, const UniverseRules& rules, ShardClient& shards,
                           ControlChannel& channel)
    : history(node.loop, *node.tracking_store, node.files, rules.solar_system,
              make_history_options(rules.settings, node.options.history),
              make_cold_tier_dependencies(node, channel)),
      block_copier(node.loop, node.store, history.get_cold_tier(), rules.settings.shard_count()),
      scenes(node, history),
      shard_server(
          {node.loop, node.mesh, node.router, *node.tracking_store, history, shards, rules.settings,
           [&node] { return node.get_real_time() - Milliseconds(node.clock.get_time().value); }},
          node.options.shard_server),
      metadata(node.topologies),
      controller(node.loop, metadata, channel, node.options.control),
      storage_monitor(node.loop, node.store, node.files),
      store_access_monitor(node.loop, history.get_cold_tier().get_bucket(), node.router, node.id,
                           history.get_cold_tier().get_options().upload_interval) {}

Status DataServices::open_replicas(NodeContext& node, std::shared_ptr<const UniverseRules> rules) {
  const internal::Topology& topology = *node.topologies.find_topology();
  shard_server.set_settings_version(topology.settings_version());
  // A load may outlast the node, and reads the solar system of `rules`.
  const auto load_state_machine =
      [rules = std::move(rules), metadata_id = get_metadata_group_id(topology),
       load_metadata = metadata.make_loader(),
       load_shard = shard_server.make_loader(get_founding_settings(topology), topology.epoch(),
                                             topology.separates_login_ids())](
          ShardId id, const KeyValueReader& store) {
        return id == metadata_id ? load_metadata(id, store) : load_shard(id, store);
      };
  const auto on_fatal_error = [&node](const Status& error) { node.on_fatal_error(error); };
  const auto may_recover_alone = [&node] {
    return node.topologies.has_newest_topology() && node.lifecycle.check_trusts_disk().ok();
  };
  const std::vector<NodeId> fenced_nodes(topology.fenced_node_ids().begin(),
                                         topology.fenced_node_ids().end());
  SUBSPACE_ASSIGN_OR_RETURN(
      replicas,
      open_replica_host({node.loop, node.mesh, node.router, node.clock, node.files, node.store,
                         load_state_machine, on_fatal_error, may_recover_alone, fenced_nodes},
                        make_replication_options(node, topology.placements_size())));
  reconciler.emplace(node.loop, node.mesh, node.router, topology, *replicas,
                     is_bootstrap_member(node, topology));
  leader_balancer.emplace(node.loop, topology, node.router, *replicas, node.options.control,
                          is_bootstrap_member(node, topology));
  latency_monitor.emplace(node, *replicas, scenes, is_bootstrap_member(node, topology));
  feed_shedder.emplace(node);
  backup_source.emplace(node.loop, node.clock, node.store, *replicas, history.get_cold_tier());
  corruption_timer.emplace(node.loop, [this, &store = *node.tracking_store] {
    for (const ShardId shard : store.take_corrupt_shards()) replicas->rebuild_group(shard);
  });
  corruption_timer->start_periodic(kCorruptionCheckInterval);
  update_vacated_shards(node);
  return absl::OkStatus();
}

void DataServices::update_vacated_shards(NodeContext& node) {
  const uint32_t shard_count = node.topologies.find_topology()->settings().shard_count();
  for (uint32_t index = 0; index < shard_count; ++index) {
    const ShardId shard(index);
    if (replicas->has_group(shard)) {
      vacated_shard_purgers.erase(shard);
    } else {
      vacated_shard_purgers.try_emplace(shard, node.loop, node.store, shard,
                                        node.options.shard_server.purge_interval,
                                        /*stored_redaction_count=*/1);
    }
  }
}

}  // namespace subspace
