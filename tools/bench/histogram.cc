#include "bench/histogram.h"

#include <cmath>
#include <limits>
#include <numeric>

namespace subspace::bench {

void Histogram::add_samples(const Histogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) counts_[index] += other.counts_[index];
}

uint64_t Histogram::get_count() const { return std::reduce(counts_.begin(), counts_.end()); }

double Histogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(get_count())));
  uint64_t count = 0;
  for (size_t index = 0; index + 1 < kBucketCount; ++index) {
    count += counts_[index];
    if (count < rank) continue;
    const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
    return static_cast<double>(((index - (shift << kPrecisionBits) + 1) << shift) - 1);
  }
  return std::numeric_limits<double>::infinity();
}

}  // namespace subspace::bench
