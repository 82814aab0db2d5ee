#pragma once

#include <algorithm>
#include <chrono>
#include <string_view>
#include <vector>

#include <fmt/core.h>

#include "common/time.h"

namespace subspace {

double measure_ms(const auto& action) {
  const auto start_time = std::chrono::steady_clock::now();
  action();
  return (std::chrono::steady_clock::now() - start_time) / 1.0ms;
}

inline void print_quantiles(std::string_view name, std::vector<double> times_ms) {
  std::ranges::sort(times_ms);
  fmt::print("{:<40} p50 {:7.2f} ms  p99 {:7.2f} ms\n", name, times_ms[times_ms.size() / 2],
             times_ms[times_ms.size() * 99 / 100]);
}

}  // namespace subspace
