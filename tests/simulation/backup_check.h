#pragma once

#include "harness/simulated_backup.h"
#include "simulation/workload.h"

namespace subspace {

struct SimulatedBackup {
  BackupBlocks blocks;
  // What clients had seen before the backup was requested.
  std::map<VesselId, uint64_t> seen_sequences;
  // Their removal was in flight during the backup, so the restored cluster may decide it anew.
  std::set<VesselId> removable_vessels;
};

// Runs the simulation until the backup is complete, or a fault has made it fail.
StatusOr<SimulatedBackup> take_backup(RunContext& context, const World& world);

// Restores `backup` into a new cluster. It must hold everything that had been seen, only versions
// that equal those of the original cluster, and both versions of every two-vessel write.
Status check_restore(RunContext& context, const SimulatedBackup& backup);

}  // namespace subspace
