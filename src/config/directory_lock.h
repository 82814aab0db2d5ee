#pragma once

#include <filesystem>

#include "common/status.h"
#include "net/unique_descriptor.h"

namespace subspace {

// Creates `directory` if it is absent, and locks it while the descriptor is open. Fails with
// kFailedPrecondition if another process holds the lock.
StatusOr<UniqueDescriptor> lock_directory(const std::filesystem::path& directory);

}  // namespace subspace
