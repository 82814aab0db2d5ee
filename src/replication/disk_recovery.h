#pragma once

#include <map>
#include <span>

#include "replication/group_log.h"
#include "storage/log_recovery.h"

namespace subspace {

struct RecoveredDisk {
  std::map<ShardId, StoredReplica> replicas;
  LogRecovery log;
};

// Finishes interrupted snapshot installations and reads every replica's log. A corrupt log yields
// the state before the damage, which the restart rule treats like any old disk; it is an error only
// if `local_node` is the sole voter of a group, apart from `fenced_nodes`. Blocks.
StatusOr<RecoveredDisk> recover_disk(FileSystem& files, KeyValueStore& store, NodeId local_node,
                                     std::span<const NodeId> fenced_nodes);

}  // namespace subspace
