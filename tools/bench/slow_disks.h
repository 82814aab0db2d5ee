#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "common/status.h"

namespace subspace::bench {

// Delays the syncs, and a tenth of the reads, of the programs that this process starts from now on,
// through a preloaded library.
class SlowDisks {
 public:
  // It changes the environment, so no other thread may be running. `base_sync_delay_ms` applies to
  // all files.
  static StatusOr<std::unique_ptr<SlowDisks>> install(std::filesystem::path control_directory,
                                                      double base_sync_delay_ms);

  // Adds to the delay of the files under `directory`. A negative `delay_ms` undoes that.
  Status add_delay(const std::filesystem::path& directory, double delay_ms);

 private:
  SlowDisks(std::filesystem::path control_directory, double base_sync_delay_ms)
      : control_directory_(std::move(control_directory)), base_sync_delay_ms_(base_sync_delay_ms) {}

  Status write_control_files() const;

  std::filesystem::path control_directory_;
  double base_sync_delay_ms_;
  std::map<std::filesystem::path, double> delays_ms_;
};

}  // namespace subspace::bench
