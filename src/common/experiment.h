#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

#include "common/time.h"

// Temporary: switches that scripts/alternate_variants.py changes while a cluster runs.
namespace subspace::experiment {

inline const volatile int* const kSwitches = []() -> const volatile int* {
  static int zeros[16];
  const char* path = std::getenv("SUBSPACE_SWITCHES");
  if (path == nullptr) return zeros;
  return static_cast<int*>(mmap(nullptr, 64, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
}();
inline thread_local MonotonicTime batch_time;

}  // namespace subspace::experiment
