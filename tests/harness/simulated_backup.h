#pragma once

#include <map>
#include <string>
#include <vector>

#include "harness/simulated_cluster.h"

// What `subspace backup` does, without HTTP and files. All of these run the simulation.

namespace subspace {

using BackupRequests = std::map<NodeId, internal::StartBackup>;

struct BackupBlocks {
  ClusterTime time;
  std::map<uint32_t, std::vector<std::string>> blocks_by_shard;
};

StatusOr<BackupRequests> start_backup(SimulatedCluster& cluster);
StatusOr<BackupBlocks> download_backup(Simulation& simulation, SimulatedCluster& cluster,
                                       const BackupRequests& requests);
// `cluster` is not initialized. Does not wait until it is ready.
Status restore_backup(Simulation& simulation, SimulatedCluster& cluster, const BackupBlocks& backup,
                      bool separates_login_ids = true);

}  // namespace subspace
