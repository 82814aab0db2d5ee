#pragma once

#include <string>
#include <string_view>

#include "storage/file_system.h"

namespace subspace {

// Fails with kNotFound, and creates nothing, if the file does not exist. Blocks.
StatusOr<std::string> read_whole_file(FileSystem& files, std::string_view name);

// Replaces the file atomically and durably, through "<name>.tmp". Blocks.
Status replace_whole_file(FileSystem& files, std::string_view name, std::string_view bytes);

}  // namespace subspace
