#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "backup/object_backup.h"
#include "cluster/cluster_clock.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "replication/replica_host.h"
#include "subspace/internal/backup.pb.h"

namespace subspace {

// One node's share of a backup: it captures replicas at a cluster time and serves them as snapshot
// blocks. An effect never has a lower cluster time than its cause, so the states of all shards at
// one cluster time form a consistent cut.
class BackupSource {
 public:
  using BlockCallback = Callback<void(StatusOr<std::string>)>;

  BackupSource(EventLoop& loop, const ClusterClock& clock, KeyValueStore& store,
               ReplicaHost& replicas, ColdTier& cold_tier);

  // Replaces any earlier backup. One that is not read for a minute is dropped.
  Status start_backup(const internal::StartBackup& request);
  // Fails with kUnavailable until the shard is captured. `on_done` may run before this returns.
  void read_block(const internal::ReadBackupBlock& request, BlockCallback on_done);

 private:
  struct Capture;

  StatusOr<std::shared_ptr<Capture>> find_capture(const internal::ReadBackupBlock& request) const;
  void read_object_block(Capture& capture, BlockCallback on_done);

  EventLoop& loop_;
  const ClusterClock& clock_;
  KeyValueStore& store_;
  ReplicaHost& replicas_;
  ColdTier& cold_tier_;
  ClusterTime time_;
  std::optional<BackupLease> lease_;
  std::map<uint32_t, std::shared_ptr<Capture>> captures_;
  Timer expiry_timer_;
  TaskScope scope_;
};

}  // namespace subspace
