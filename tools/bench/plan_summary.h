#pragma once

#include <string>

#include "bench/plan.h"

namespace subspace::bench {

// What a run of `plan` would create and offer at its start, with a checksum of the vessels.
std::string format_plan(const Plan& plan);

}  // namespace subspace::bench
