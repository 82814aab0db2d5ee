#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/status.h"
#include "storage/file_system.h"

namespace subspace {

// A large file has at most about this much in the device's queue, where a sync of the write-ahead
// log waits behind it. See journal/decisions/checkpoint-rate.md.
inline constexpr size_t kWritebackBytes = size_t{1} << 20;

// Creates the absolute path `directory` and its parents, and syncs the parent of each new one.
Status create_durable_directory(const std::filesystem::path& directory);

// Creates `directory` and its parents if they do not exist. A write bypasses the page cache if its
// address, offset and size are multiples of kDiskBlockBytes.
StatusOr<std::unique_ptr<FileSystem>> open_posix_file_system(const std::string& directory);

}  // namespace subspace
