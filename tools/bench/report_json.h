#pragma once

#include <cmath>

#include <nlohmann/json.hpp>

namespace subspace::bench {

using Json = nlohmann::ordered_json;

// JSON has no infinity.
inline constexpr double kInfiniteMs = 1e9;

inline double round_value(double value) { return std::round(value * 1e3) / 1e3; }

double compute_ratio(auto numerator, auto denominator) {
  return denominator == 0
             ? 0
             : round_value(static_cast<double>(numerator) / static_cast<double>(denominator));
}

inline double get_number(const Json& object, const char* key) { return object.value(key, 0.0); }

inline double get_ms(const Json& wait, const char* key) {
  return get_number(wait, key) < kInfiniteMs ? get_number(wait, key) : INFINITY;
}

}  // namespace subspace::bench
