#include "simulation/backup_check.h"

#include "backup/backup_plan.h"
#include "simulation/liveness.h"

namespace subspace {
namespace {

constexpr Milliseconds kLeadTime = 300ms;
constexpr int kMaxBlockAttempts = 20;

using VersionsBySequence = std::map<uint64_t, v1::VesselVersion>;

// `start` receives the callback for the result.
template <typename Outcome>
Outcome await_outcome(Simulation& simulation, auto start) {
  const auto outcome = std::make_shared<std::optional<Outcome>>();
  start([outcome](Outcome value) { *outcome = std::move(value); });
  simulation.run_until([&] { return outcome->has_value(); }, 3s);
  return outcome->value_or(absl::DeadlineExceededError("the node did not answer"));
}

StatusOr<BackupSource*> get_backup_source(RunContext& context, NodeId id) {
  Node* node = context.find_responsive_node(id);
  if (node == nullptr || node->find_data_services() == nullptr) {
    return absl::AbortedError(fmt::format("node {} is down", id));
  }
  return &*node->find_data_services()->backup_source;
}

StatusOr<std::string> read_block(RunContext& context, NodeId node,
                                 const internal::ReadBackupBlock& request) {
  for (int attempt = 1;; ++attempt) {
    SUBSPACE_ASSIGN_OR_RETURN(BackupSource * source, get_backup_source(context, node));
    auto block = await_outcome<StatusOr<std::string>>(
        context.simulation, [&](auto on_done) { source->read_block(request, on_done); });
    if (!absl::IsUnavailable(block.status()) || attempt == kMaxBlockAttempts) return block;
    context.simulation.run_for(100ms);
  }
}

Status download_shard(RunContext& context, NodeId node, uint32_t shard, SimulatedBackup& backup) {
  internal::ReadBackupBlock request;
  request.set_cluster_time(backup.time.value);
  request.set_shard(shard);
  for (bool is_last = false; !is_last; request.set_block_index(request.block_index() + 1)) {
    SUBSPACE_ASSIGN_OR_RETURN(std::string block, read_block(context, node, request));
    SUBSPACE_ASSIGN_OR_RETURN(is_last, check_is_last_block(block));
    backup.blocks_by_shard[shard].push_back(std::move(block));
  }
  return absl::OkStatus();
}

Status restore_backup(Simulation& simulation, SimulatedCluster& cluster,
                      const SimulatedBackup& backup) {
  SUBSPACE_ASSIGN_OR_RETURN(internal::Topology topology, cluster.make_topology());
  for (const auto& [shard, blocks] : backup.blocks_by_shard) {
    for (const std::string& block : std::span(blocks).subspan(1)) {
      internal::RestoreBlock request;
      request.set_shard(shard);
      request.set_block(block);
      for (const uint32_t id : topology.placements(static_cast<int>(shard)).nodes()) {
        RestoreTarget& target = cluster.find_node(NodeId(id))->get_context().restore_target;
        SUBSPACE_RETURN_IF_ERROR(await_outcome<Status>(
            simulation, [&](auto on_done) { target.write_block(request, on_done); }));
      }
    }
  }
  topology.set_epoch(2);
  topology.set_start_time(backup.time.value);
  SUBSPACE_RETURN_IF_ERROR(cluster.find_node(NodeId(1))->initialize(topology));
  return cluster.wait_until_ready();
}

StatusOr<VersionsBySequence> read_versions(BlockingClient& client, VesselId vessel) {
  VersionsBySequence versions;
  v1::ListVersions request;
  request.set_vessel_id(vessel.value);
  while (true) {
    const auto page = client.call_operator(request);
    if (!page.ok()) return absl::InternalError(page.error().ShortDebugString());
    if (page->versions().empty() && !versions.empty()) {
      // Valid only if cleanup deleted the vessel between two pages, which empties the first too.
      request.clear_after_sequence();
      const auto first_page = client.call_operator(request);
      if (!first_page.ok()) return absl::InternalError(first_page.error().ShortDebugString());
      if (first_page->versions().empty()) return VersionsBySequence();
    }
    for (const v1::VesselVersion& version : page->versions()) {
      versions[version.sequence()] = version;
      request.set_after_sequence(version.sequence());
    }
    if (!page->has_more_versions()) return versions;
  }
}

// Cleanup deletes all versions of a removed vessel, which must then be removed in the original too,
// unless `is_removable`.
Status check_has_sequence(BlockingClient& original, BlockingClient& restored, VesselId vessel,
                          uint64_t sequence, bool is_removable) {
  SUBSPACE_ASSIGN_OR_RETURN(VersionsBySequence versions, read_versions(restored, vessel));
  if (versions.empty()) {
    if (is_removable) return absl::OkStatus();
    SUBSPACE_ASSIGN_OR_RETURN(versions, read_versions(original, vessel));
    if (versions.empty() || versions.rbegin()->second.write_kind() == v1::WRITE_KIND_REMOVE)
      return absl::OkStatus();
  } else if (versions.rbegin()->first >= sequence) {
    return absl::OkStatus();
  }
  return absl::InternalError(fmt::format("vessel {} lacks sequence {}", vessel, sequence));
}

Status compare_vessels(BlockingClient& original, BlockingClient& restored,
                       const SimulatedBackup& backup) {
  std::map<VesselId, uint64_t> required_sequences = backup.seen_sequences;
  for (const auto& [vessel, seen_sequence] : backup.seen_sequences) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto original_versions, read_versions(original, vessel));
    SUBSPACE_ASSIGN_OR_RETURN(const auto restored_versions, read_versions(restored, vessel));
    for (const auto& [sequence, version] : restored_versions) {
      const auto expected = original_versions.find(sequence);
      // A request that was in flight at the backup's time is decided anew after the restore.
      if (sequence <= seen_sequence && expected != original_versions.end() &&
          expected->second.SerializeAsString() != version.SerializeAsString()) {
        return absl::InternalError(fmt::format("version {} differs from the original {}",
                                               version.ShortDebugString(),
                                               expected->second.ShortDebugString()));
      }
      if (version.partner_id() == 0) continue;
      uint64_t& required_sequence = required_sequences[VesselId(version.partner_id())];
      required_sequence = std::max(required_sequence, version.partner_sequence());
    }
  }
  for (const auto& [vessel, sequence] : required_sequences) {
    SUBSPACE_RETURN_IF_ERROR(check_has_sequence(original, restored, vessel, sequence,
                                                backup.removable_vessels.contains(vessel)));
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<SimulatedBackup> take_backup(RunContext& context, const World& world) {
  SimulatedBackup backup;
  for (const auto& [id, vessel] : world.get_vessels()) backup.seen_sequences[id] = vessel.sequence;
  std::vector<bool> was_decided;
  for (const auto& removal : world.get_removals()) was_decided.push_back(removal.is_decided);
  SUBSPACE_ASSIGN_OR_RETURN(const auto status, context.cluster.get_status());
  SUBSPACE_ASSIGN_OR_RETURN(const auto requests, plan_backup(status, kLeadTime));
  for (const auto& [node, request] : requests) {
    backup.time = ClusterTime(request.cluster_time());
    SUBSPACE_ASSIGN_OR_RETURN(BackupSource * source, get_backup_source(context, node));
    SUBSPACE_RETURN_IF_ERROR(source->start_backup(request));
  }
  for (const auto& [node, request] : requests) {
    for (const uint32_t shard : request.shards())
      SUBSPACE_RETURN_IF_ERROR(download_shard(context, node, shard, backup));
  }
  for (size_t index = 0; index < world.get_removals().size(); ++index) {
    if (index < was_decided.size() && was_decided[index]) continue;
    backup.removable_vessels.insert(world.get_removals()[index].vessel);
  }
  return backup;
}

Status check_restore(RunContext& context, const SimulatedBackup& backup) {
  const RunConfig& config = context.config;
  Simulation simulation(context.get_random().generate_bits());
  SimulatedClusterOptions options{.settings = config.cluster.settings, .node = config.cluster.node};
  // Each leadership transfer would restart the login timeout that is awaited below.
  options.node.control.min_busiest_cores = ControlOptions().min_busiest_cores;
  SimulatedCluster cluster(simulation, options);
  SUBSPACE_RETURN_IF_ERROR(restore_backup(simulation, cluster, backup));
  // The logins in the backup have no clients.
  simulation.run_for(Milliseconds(config.cluster.settings.login_timeout_ms()) + 2s);
  const auto restored = cluster.connect_operator();
  SUBSPACE_RETURN_IF_ERROR(check_idle_universe(restored->call(v1::GetUniverseStatus())));
  BlockingClient original(context.cluster.make_client_runtime(), context.make_client_options());
  return compare_vessels(original, *restored, backup);
}

}  // namespace subspace
