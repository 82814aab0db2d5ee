#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "common/status.h"

namespace subspace::bench {

// Delays the fsync and fdatasync calls of the programs that this process starts from now on,
// through a preloaded library.
class SlowDisks {
 public:
  // It changes the environment, so no other thread may be running.
  static StatusOr<std::unique_ptr<SlowDisks>> install(std::filesystem::path control_file,
                                                      double base_delay_ms);

  // Adds to the delay of the files under `directory`. A negative `delay_ms` undoes that.
  Status add_delay(const std::filesystem::path& directory, double delay_ms);

 private:
  explicit SlowDisks(std::filesystem::path control_file) : control_file_(std::move(control_file)) {}

  std::filesystem::path control_file_;
  std::map<std::filesystem::path, double> delays_ms_;
};

}  // namespace subspace::bench
