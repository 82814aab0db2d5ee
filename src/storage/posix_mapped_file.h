#pragma once

#include <memory>

#include "storage/file_system.h"

namespace subspace {

// Returns null, and sets errno, if it fails. The first call installs a handler of SIGBUS.
std::unique_ptr<MappedFile> map_posix_file(int descriptor, size_t size);

}  // namespace subspace
