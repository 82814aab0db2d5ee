#include "simulation/backup_check.h"

#include "simulation/liveness.h"

namespace subspace {
namespace {

using VersionsBySequence = std::map<uint64_t, v1::VesselVersion>;
// Fails unless the restored cluster itself removes the vessel, at or after the given sequence.
using RemovalCheck = std::function<Status(VesselId, uint64_t)>;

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
// unless `check_removal` passes.
Status check_has_sequence(BlockingClient& original, BlockingClient& restored, VesselId vessel,
                          uint64_t sequence, const RemovalCheck& check_removal) {
  SUBSPACE_ASSIGN_OR_RETURN(VersionsBySequence versions, read_versions(restored, vessel));
  if (versions.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(versions, read_versions(original, vessel));
    if (versions.empty() || versions.rbegin()->second.write_kind() == v1::WRITE_KIND_REMOVE)
      return absl::OkStatus();
    return check_removal(vessel, sequence);
  }
  if (versions.rbegin()->first >= sequence) return absl::OkStatus();
  return absl::InternalError(fmt::format("vessel {} lacks sequence {}", vessel, sequence));
}

Status compare_vessels(BlockingClient& original, BlockingClient& restored,
                       const SimulatedBackup& backup, const RemovalCheck& check_removal) {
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
    SUBSPACE_RETURN_IF_ERROR(
        check_has_sequence(original, restored, vessel, sequence, check_removal));
  }
  return absl::OkStatus();
}

Status run_on_restored_cluster(const RunConfig& config, const SimulatedBackup& backup,
                               uint64_t seed, bool runs_cleanup,
                               const std::function<Status(BlockingClient&)>& check) {
  Simulation simulation(seed);
  SimulatedClusterOptions options{.settings = config.cluster.settings,
                                  .node = config.cluster.node,
                                  .has_object_store = config.cluster.has_object_store};
  // Each leadership transfer would restart the login timeout that is awaited below.
  options.node.control.min_busiest_cores = ControlOptions().min_busiest_cores;
  if (!runs_cleanup) options.node.replication.checkpoint_interval = 24h;
  SimulatedCluster cluster(simulation, options);
  SUBSPACE_RETURN_IF_ERROR(restore_backup(simulation, cluster, backup.blocks));
  SUBSPACE_RETURN_IF_ERROR(cluster.wait_until_ready());
  // The logins in the backup have no clients.
  simulation.run_for(Milliseconds(config.cluster.settings.login_timeout_ms()) + 2s);
  const auto restored = cluster.connect_operator();
  SUBSPACE_RETURN_IF_ERROR(check_idle_universe(restored->call(v1::GetUniverseStatus())));
  return check(*restored);
}

}  // namespace

StatusOr<SimulatedBackup> take_backup(RunContext& context, const World& world) {
  SimulatedBackup backup;
  for (const auto& [id, vessel] : world.get_vessels()) backup.seen_sequences[id] = vessel.sequence;
  std::vector<bool> was_decided;
  for (const auto& removal : world.get_removals()) was_decided.push_back(removal.is_decided);
  SUBSPACE_ASSIGN_OR_RETURN(const BackupRequests requests, start_backup(context.cluster));
  SUBSPACE_ASSIGN_OR_RETURN(backup.blocks,
                            download_backup(context.simulation, context.cluster, requests));
  for (size_t index = 0; index < world.get_removals().size(); ++index) {
    if (index < was_decided.size() && was_decided[index]) continue;
    backup.removable_vessels.insert(world.get_removals()[index].vessel);
  }
  return backup;
}

Status check_restore(RunContext& context, const SimulatedBackup& backup) {
  const uint64_t seed = context.get_random().generate_bits();
  // Cleanup leaves no trace of the removal, so a second restore without it has to show one.
  const auto check_removal = [&](VesselId vessel, uint64_t sequence) {
    const auto check_versions = [&](BlockingClient& restored) -> Status {
      SUBSPACE_ASSIGN_OR_RETURN(const auto versions, read_versions(restored, vessel));
      if (backup.removable_vessels.contains(vessel) && !versions.empty() &&
          versions.rbegin()->first >= sequence &&
          versions.rbegin()->second.write_kind() == v1::WRITE_KIND_REMOVE) {
        return absl::OkStatus();
      }
      return absl::InternalError(fmt::format("vessel {} is missing without a removal", vessel));
    };
    return run_on_restored_cluster(context.config, backup, seed, /*runs_cleanup=*/false,
                                   check_versions);
  };
  const auto compare_with_original = [&](BlockingClient& restored) {
    BlockingClient original(context.cluster.make_client_runtime(), context.make_client_options());
    return compare_vessels(original, restored, backup, check_removal);
  };
  return run_on_restored_cluster(context.config, backup, seed, /*runs_cleanup=*/true,
                                 compare_with_original);
}

}  // namespace subspace
