#pragma once

#include <filesystem>
#include <memory>

#include "bench/cluster_access.h"
#include "bench/run_result.h"
#include "client/client_listener.h"

// The benchmark's use of the record checker.

namespace subspace::bench {

// One file of a record, shared by the clients of one thread.
class Recording {
 public:
  // With an empty `directory`, nothing is recorded.
  static StatusOr<std::unique_ptr<Recording>> open(const std::filesystem::path& directory,
                                                   const std::string& name);

  // For one client at a time. It lives as long as the recording, and is null if nothing is
  // recorded.
  ClientObserver* add_observer();
  Status finish();
};

Status read_back_universe(const std::filesystem::path& directory, const ClusterAccess& access);
StatusOr<CheckSummary> check_recording(const std::filesystem::path& directory);

}  // namespace subspace::bench
