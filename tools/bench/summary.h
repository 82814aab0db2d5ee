#pragma once

#include <string>

#include "bench/report_json.h"

namespace subspace::bench {

// The main figures of `report`, for a terminal.
std::string format_summary(const Json& report);

}  // namespace subspace::bench
