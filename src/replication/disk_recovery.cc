#include "replication/disk_recovery.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"
#include "replication/snapshot_installer.h"

namespace subspace {
namespace {

// If the staged snapshot is damaged, the replica becomes an empty one.
Status resume_installation(FileSystem& files, KeyValueStore& store, ShardId shard,
                           ReplicaRecord& record) {
  SUBSPACE_COUNT_PATH("snapshot_installation_resumed");
  record.is_installing = false;
  Status status = SnapshotInstaller(files, store, shard, record).install_slice(UINT64_MAX).status();
  if (!absl::IsDataLoss(status)) return status;

  log_error("shard {}: discarding a partly installed snapshot: {}", shard, status.ToString());
  record = {.replica_id = record.replica_id + 1,
            .member_hint = record.checkpoint.configuration.voters};
  WriteBatch batch;
  erase_shard_records(batch, store, shard);
  put_replica_record(batch, shard, record);
  SUBSPACE_RETURN_IF_ERROR(store.write(batch));
  return store.flush();
}

Status remove_staged_snapshots(FileSystem& files) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<std::string> names, files.list_files());
  for (const std::string& name : names) {
    if (name.starts_with(kStagedSnapshotPrefix)) SUBSPACE_RETURN_IF_ERROR(files.remove_file(name));
  }
  return absl::OkStatus();
}

// Fails if `log` may lack acknowledged entries of `replica`.
Status check_log_is_complete(const LogRecovery& log, const StoredReplica& replica) {
  SUBSPACE_RETURN_IF_ERROR(log.corruption);
  if (log.segments.empty()) return absl::DataLossError("every log-* file is missing");
  // Only the founding checkpoint, at index 1, can be durable before the log has a base, and no
  // segment is released until it has one.
  const bool is_founding = replica.record.checkpoint.position.index <= LogIndex(1) &&
                           log.segments.front() == SegmentNumber(1);
  if (replica.has_base || is_founding) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the segment before {} is missing, or the store is older than the log",
                  make_segment_name(log.segments.front())));
}

Status check_sole_voters(const RecoveredDisk& disk, NodeId local_node,
                         std::span<const NodeId> fenced_nodes) {
  for (const auto& [shard, replica] : disk.replicas) {
    std::vector<NodeId> voters = replica.record.checkpoint.configuration.voters;
    std::erase_if(voters, [&](NodeId node) { return std::ranges::count(fenced_nodes, node) != 0; });
    if (voters != std::vector{local_node}) continue;
    const Status status = check_log_is_complete(disk.log, replica);
    if (status.ok()) continue;
    return absl::DataLossError(fmt::format("the log is damaged and shard {} has no other voter: {}",
                                           shard, std::string(status.message())));
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<RecoveredDisk> recover_disk(FileSystem& files, KeyValueStore& store, NodeId local_node,
                                     std::span<const NodeId> fenced_nodes) {
  RecoveredDisk disk;
  SUBSPACE_ASSIGN_OR_RETURN(auto records, read_replica_records(store));
  for (auto& [shard, record] : records) {
    if (record.is_installing)
      SUBSPACE_RETURN_IF_ERROR(resume_installation(files, store, shard, record));
    disk.replicas[shard].record = std::move(record);
  }
  SUBSPACE_RETURN_IF_ERROR(remove_staged_snapshots(files));

  const auto replay_record = [&](std::string_view record) {
    return replay_log_record(record, disk.replicas);
  };
  SUBSPACE_ASSIGN_OR_RETURN(disk.log, read_log(files, replay_record));
  SUBSPACE_RETURN_IF_ERROR(check_sole_voters(disk, local_node, fenced_nodes));
  if (!disk.log.corruption.ok()) {
    SUBSPACE_COUNT_PATH("log_corruption_detected");
    log_error("the log is corrupt; peers will resend the entries after the damage: {}",
              disk.log.corruption.ToString());
  }
  return disk;
}

}  // namespace subspace
