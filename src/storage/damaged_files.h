#pragma once

#include <chrono>
#include <filesystem>

#include "common/status.h"

namespace subspace {

// Removes the log segments ("damaged-*") and stores ("*.damaged-*") in `data_directory` that were
// quarantined before `cutoff`. Nothing can erase redacted text from them. It blocks.
Status remove_damaged_files(const std::filesystem::path& data_directory,
                            std::chrono::system_clock::time_point cutoff);

}  // namespace subspace
