#pragma once

#include <cstdint>

#include "common/time.h"

namespace subspace::bench {

// One of the processes that share a run. Part 0 has no bots, and only observes its machine.
struct RunPart {
  bool is_observer() const { return number == 0; }

  uint32_t number = 1;
  uint32_t count = 1;
};

// Relates this machine's monotonic clock to that of part 1.
struct PartClock {
  // Add it to a local time.
  Duration offset{};
  // A bound on the error of `offset`.
  Duration uncertainty{};
};

}  // namespace subspace::bench
