#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>

namespace subspace {
// Temporary: switches and counters in the file that SUBSPACE_SWITCHES names.
inline std::atomic<int64_t>& get_switch(int index) {
  static auto* const switches = static_cast<std::atomic<int64_t>*>(
      ::mmap(nullptr, 65536, PROT_READ | PROT_WRITE, MAP_SHARED,
             ::open(std::getenv("SUBSPACE_SWITCHES"), O_RDWR), 0));
  return switches[index];
}
inline std::atomic<int64_t> round_start_ns;
}  // namespace subspace
