#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/status.h"
#include "storage/file_system.h"

namespace subspace {

// Creates the absolute path `directory` and its parents, and syncs the parent of each new one.
Status create_durable_directory(const std::filesystem::path& directory);

// Creates `directory` and its parents if they do not exist. A write bypasses the page cache if its
// address, offset and size are multiples of kDiskBlockBytes.
StatusOr<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& directory);

}  // namespace subspace
