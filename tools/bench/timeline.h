#pragma once

#include <vector>

#include "bench/scenario.h"

namespace subspace::bench {

inline constexpr uint32_t kWindowS = 30;
inline constexpr uint32_t kFaultGraceS = 5;

// Seconds [start_s, end_s) of the measurement, all within one window and one phase.
struct Segment {
  uint32_t start_s = 0;
  uint32_t end_s = 0;
  // The latency limits do not apply just after a fault.
  bool is_after_fault = false;
};

// True if at the end of `fault` a node or a link returns to a running cluster, and nothing fails.
bool has_return(const Fault& fault);

// Consecutive segments that cover the scenario's duration.
std::vector<Segment> make_segments(const Scenario& scenario);

}  // namespace subspace::bench
