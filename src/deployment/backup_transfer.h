#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "deployment/admin_client.h"
#include "subspace/internal/backup.pb.h"

// Both transfers block, and use one thread per node.

namespace subspace {

struct TransferProgress {
  size_t finished_file_count = 0;
  size_t file_count = 0;
  uint64_t byte_count = 0;
};

// Called from any thread, but never concurrently.
using ProgressCallback = std::function<void(const TransferProgress&)>;

// Copies the running cluster of `member`, as of one cluster time, into an empty `directory`.
Status create_backup(const AdminClient& member, const std::filesystem::path& directory,
                     const ProgressCallback& on_progress);

// Founds a cluster with the backup's data, in a new epoch. `topology` is the result of
// plan_cluster() for `nodes` and the backup's settings. A damaged backup changes no node.
Status restore_backup(const std::vector<AdminClient>& nodes, internal::Topology topology,
                      const std::filesystem::path& directory, const ProgressCallback& on_progress);

}  // namespace subspace
