#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace subspace::bench {

using Json = nlohmann::ordered_json;

// JSON has no infinity.
inline constexpr double kInfiniteMs = 1e9;

// The main figures of `report`, for a terminal.
std::string format_summary(const Json& report);

}  // namespace subspace::bench
