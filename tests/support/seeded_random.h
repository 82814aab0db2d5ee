#pragma once

#include <cstdint>
#include <iterator>

#include "common/time.h"

namespace subspace {

// Both bounds are inclusive.
struct DurationRange {
  Duration min;
  Duration max;
};

// SplitMix64. Unlike the distributions of <random>, its results are the same on every platform.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  uint64_t generate_bits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  // Uniform in [0, bound).
  uint64_t generate_below(uint64_t bound) {
    return static_cast<uint64_t>(static_cast<__uint128_t>(generate_bits()) * bound >> 64);
  }

  // Uniform in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_bits() >> 11) * 0x1p-53; }

  bool generate_bool(double probability) {
    return probability > 0 && generate_fraction() < probability;
  }

  Duration generate_duration(DurationRange range) {
    return range.min + Duration(generate_below((range.max - range.min).count() + 1));
  }

  // `container` must not be empty.
  auto& choose_element(auto& container) {
    return *std::next(std::begin(container), generate_below(std::size(container)));
  }

 private:
  uint64_t state_;
};

}  // namespace subspace
