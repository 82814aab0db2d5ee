#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace subspace {

// Keys are "<category>.<name>", such as "fault.power_loss".
using Counts = std::map<std::string, uint64_t>;

struct RunResult {
  std::vector<std::string> failures;
  Counts counts;
  uint64_t trace_hash = 0;
};

}  // namespace subspace
