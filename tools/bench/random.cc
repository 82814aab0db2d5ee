#include "bench/random.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace subspace::bench {

Random::Random(uint64_t seed, uint64_t stream) : state_(seed) {
  state_ = draw_bits() ^ stream;
  state_ = draw_bits();
}

uint64_t Random::draw_bits() {
  uint64_t bits = state_ += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

double Random::draw_log_uniform(Range range) {
  return range.min * std::pow(range.max / range.min, draw_fraction());
}

double Random::draw_exponential(double mean) { return -mean * std::log1p(-draw_fraction()); }

double Random::draw_lognormal(double median, double p99) {
  constexpr double kNormalP99 = 2.3263;
  const double radius = std::sqrt(draw_exponential(2));
  const double normal = radius * std::cos(draw_symmetric(std::numbers::pi));
  return median * std::pow(p99 / median, normal / kNormalP99);
}

Vector3 Random::draw_vector(double limit) {
  return {draw_symmetric(limit), draw_symmetric(limit), draw_symmetric(limit)};
}

size_t Random::draw_weighted_index(std::span<const double> weights) {
  double remainder = draw_fraction() * std::accumulate(weights.begin(), weights.end(), 0.0);
  size_t index = 0;
  while (index + 1 < weights.size() && remainder >= weights[index]) remainder -= weights[index++];
  return index;
}

ZipfDistribution::ZipfDistribution(size_t count, double exponent) {
  double sum = 0;
  for (size_t rank = 1; rank <= count; ++rank) {
    cumulative_weights_.push_back(sum += std::pow(rank, -exponent));
  }
}

size_t ZipfDistribution::draw_index(Random& random) const {
  const double weight = random.draw_fraction() * cumulative_weights_.back();
  return std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin();
}

std::vector<uint32_t> ZipfDistribution::divide_total(uint32_t total) const {
  std::vector<uint32_t> parts;
  uint32_t start = 0;
  for (const double weight : cumulative_weights_) {
    const size_t later_part_count = cumulative_weights_.size() - parts.size() - 1;
    const auto end = std::clamp<uint32_t>(std::lround(total * weight / cumulative_weights_.back()),
                                          start + 1, total - later_part_count);
    parts.push_back(end - start);
    start = end;
  }
  return parts;
}

}  // namespace subspace::bench
