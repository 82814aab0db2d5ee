#pragma once

#include <memory>

#include "backup/object_backup.h"
#include "cluster/topology_store.h"
#include "common/task_scope.h"
#include "storage/key_value_store.h"
#include "subspace/internal/backup.pb.h"

namespace subspace {

// Writes a backup's records into the store of a node that is in no cluster yet. They become the
// initial state of the replicas that the same process then founds.
class RestoreTarget {
 public:
  // Reads the store, so it blocks. `object_store` may be null.
  RestoreTarget(EventLoop& loop, KeyValueStore& store, ObjectStore* object_store,
                const TopologyStore& topologies);

  // Such a node must not found a cluster: its replicas would differ from the others.
  bool has_orphaned_records() const {
    return has_records_ && topologies_.find_topology() == nullptr;
  }

  // The block is any but the first of a snapshot. `on_done` may run before this returns.
  void write_block(internal::RestoreBlock request, Callback<void(Status)> on_done);

 private:
  ClusterBucket& get_bucket(uint64_t cluster_id);
  void probe_bucket(const internal::RestoreBlock& request, Callback<void(Status)> on_done);
  void upload_object(uint64_t cluster_id, const BackupObject& object,
                     Callback<void(Status)> on_done);

  EventLoop& loop_;
  KeyValueStore& store_;
  ObjectStore* const object_store_;
  // Of the cluster that the newest restore founds.
  uint64_t cluster_id_ = 0;
  std::unique_ptr<ClusterBucket> bucket_;
  const TopologyStore& topologies_;
  bool has_records_ = false;
  // Of the restore whose records the store holds. Only the store's background queue uses it.
  const std::shared_ptr<uint64_t> records_cluster_id_ = std::make_shared<uint64_t>();
  TaskScope scope_;
};

}  // namespace subspace
