#include "harness/simulated_backup.h"

#include "backup/backup_plan.h"

namespace subspace {
namespace {

constexpr Milliseconds kLeadTime = 300ms;
constexpr int kMaxBlockAttempts = 20;

// `start` receives the callback for the result.
template <typename Outcome>
Outcome await_outcome(Simulation& simulation, auto start) {
  const auto outcome = std::make_shared<std::optional<Outcome>>();
  start([outcome](Outcome value) { *outcome = std::move(value); });
  simulation.run_until([&] { return outcome->has_value(); }, 3s);
  return outcome->value_or(absl::DeadlineExceededError("the node did not answer"));
}

StatusOr<BackupSource*> get_backup_source(SimulatedCluster& cluster, NodeId id) {
  Node* node = cluster.find_node(id);
  if (node == nullptr || cluster.get_machine(id).get_loop().is_paused() ||
      node->find_data_services() == nullptr) {
    return absl::AbortedError(fmt::format("node {} is down", id));
  }
  return &*node->find_data_services()->backup_source;
}

StatusOr<std::string> read_block(Simulation& simulation, SimulatedCluster& cluster, NodeId node,
                                 const internal::ReadBackupBlock& request) {
  for (int attempt = 1;; ++attempt) {
    SUBSPACE_ASSIGN_OR_RETURN(BackupSource * source, get_backup_source(cluster, node));
    auto block = await_outcome<StatusOr<std::string>>(
        simulation, [&](auto on_done) { source->read_block(request, on_done); });
    if (!absl::IsUnavailable(block.status()) || attempt == kMaxBlockAttempts) return block;
    simulation.run_for(100ms);
  }
}

Status download_shard(Simulation& simulation, SimulatedCluster& cluster, NodeId node,
                      uint32_t shard, BackupBlocks& backup) {
  internal::ReadBackupBlock request;
  request.set_cluster_time(backup.time.value);
  request.set_shard(shard);
  for (bool is_last = false; !is_last; request.set_block_index(request.block_index() + 1)) {
    SUBSPACE_ASSIGN_OR_RETURN(std::string block, read_block(simulation, cluster, node, request));
    SUBSPACE_ASSIGN_OR_RETURN(is_last, check_is_last_block(block));
    backup.blocks_by_shard[shard].push_back(std::move(block));
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<BackupRequests> start_backup(SimulatedCluster& cluster) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto status, cluster.get_status());
  SUBSPACE_ASSIGN_OR_RETURN(BackupRequests requests, plan_backup(status, kLeadTime));
  for (const auto& [node, request] : requests) {
    SUBSPACE_ASSIGN_OR_RETURN(BackupSource * source, get_backup_source(cluster, node));
    SUBSPACE_RETURN_IF_ERROR(source->start_backup(request));
  }
  return requests;
}

StatusOr<BackupBlocks> download_backup(Simulation& simulation, SimulatedCluster& cluster,
                                       const BackupRequests& requests) {
  BackupBlocks backup{ClusterTime(requests.begin()->second.cluster_time())};
  for (const auto& [node, request] : requests) {
    for (const uint32_t shard : request.shards())
      SUBSPACE_RETURN_IF_ERROR(download_shard(simulation, cluster, node, shard, backup));
  }
  return backup;
}

Status restore_backup(Simulation& simulation, SimulatedCluster& cluster, const BackupBlocks& backup,
                      bool separates_login_ids) {
  SUBSPACE_ASSIGN_OR_RETURN(internal::Topology topology, cluster.make_topology());
  for (const auto& [shard, blocks] : backup.blocks_by_shard) {
    for (const std::string& block : std::span(blocks).subspan(1)) {
      internal::RestoreBlock request;
      request.set_shard(shard);
      request.set_block(block);
      request.set_cluster_id(topology.cluster_id());
      for (const uint32_t id : topology.placements(static_cast<int>(shard)).nodes()) {
        RestoreTarget& target = cluster.find_node(NodeId(id))->get_context().restore_target;
        SUBSPACE_RETURN_IF_ERROR(await_outcome<Status>(
            simulation, [&](auto on_done) { target.write_block(request, on_done); }));
      }
    }
  }
  topology.set_epoch(2);
  topology.set_separates_login_ids(separates_login_ids);
  topology.set_start_time(backup.time.value);
  return cluster.find_node(NodeId(1))->initialize(topology);
}

}  // namespace subspace
