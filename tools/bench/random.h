#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/time.h"
#include "orbit/vector.h"

namespace subspace::bench {

struct Range {
  double min = 0;
  double max = 0;
};

// Dividing a duration by this gives seconds as a double.
inline constexpr std::chrono::duration<double> kSecond{1};

constexpr Duration to_duration(double seconds) {
  return Duration(static_cast<int64_t>(seconds * 1e9));
}

constexpr Milliseconds to_milliseconds(double seconds) {
  return Milliseconds(static_cast<int64_t>(seconds * 1e3));
}

// SplitMix64. Its state is one word, so every bot can have its own.
class Random {
 public:
  // Generators with different `stream` values are independent.
  explicit Random(uint64_t seed, uint64_t stream = 0);

  uint64_t draw_bits();
  size_t draw_index(size_t count) { return draw_bits() % count; }
  // In [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_bernoulli(double probability) { return draw_fraction() < probability; }
  double draw_uniform(Range range) { return range.min + (range.max - range.min) * draw_fraction(); }
  double draw_symmetric(double limit) { return draw_uniform({-limit, limit}); }
  double draw_log_uniform(Range range);
  double draw_exponential(double mean);
  double draw_lognormal(double median, double p99);
  // Each component is within `limit` of zero.
  Vector3 draw_vector(double limit);
  // Requires a positive sum of `weights`.
  size_t draw_weighted_index(std::span<const double> weights);

 private:
  uint64_t state_;
};

// Index i has a probability proportional to (i + 1)^-exponent.
class ZipfDistribution {
 public:
  ZipfDistribution(size_t count, double exponent);

  size_t draw_index(Random& random) const;
  // Divides `total`, which must be at least the index count, into positive parts.
  std::vector<uint32_t> divide_total(uint32_t total) const;

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace subspace::bench
