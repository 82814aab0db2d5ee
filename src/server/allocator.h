#pragma once

#include "common/status.h"

namespace subspace {

// Makes jemalloc take all further memory from a HugePageRegion, and starts the threads that
// maintain it for the rest of the process. Call it once, before any other thread exists.
Status configure_allocator();

}  // namespace subspace
