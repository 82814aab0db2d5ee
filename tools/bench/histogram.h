#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

namespace subspace::bench {

// Counts integers in buckets at most 1/32 wide relative to their values. It holds no pointer, so it
// can live in shared memory.
class Histogram {
 public:
  // Values from this one up count as infinite.
  static constexpr uint64_t kInfinity = uint64_t{1} << 30;

  void add_sample(uint64_t value) { ++counts_[get_bucket_index(std::min(value, kInfinity))]; }
  void add_samples(const Histogram& other);
  // For serialization.
  std::span<uint64_t> get_buckets() { return counts_; }
  std::span<const uint64_t> get_buckets() const { return counts_; }

  uint64_t get_count() const;
  uint64_t get_infinite_count() const { return counts_.back(); }
  // The largest value of the bucket that holds the quantile, or zero without samples.
  double get_quantile(double fraction) const;

 private:
  static constexpr int kPrecisionBits = 5;
  static constexpr size_t kBucketCount = ((31 - kPrecisionBits) << kPrecisionBits) + 1;

  static size_t get_bucket_index(uint64_t value) {
    const size_t shift = std::bit_width(value >> (kPrecisionBits + 1));
    return (shift << kPrecisionBits) + (value >> shift);
  }

  std::array<uint64_t, kBucketCount> counts_{};
};

}  // namespace subspace::bench
