#pragma once

#include <cmath>
#include <cstdint>

namespace subspace {

// The unevaluated sum high + low, which carries about 104 bits.
struct DoubleDouble {
  double high = 0;
  double low = 0;
};

inline DoubleDouble add_exactly(double left, double right) {
  const double sum = left + right;
  const double rounded_right = sum - left;
  return {sum, (left - (sum - rounded_right)) + (right - rounded_right)};
}

inline DoubleDouble to_double_double(int64_t value) {
  const int64_t low_bits = value & 0xffffffff;
  return add_exactly(static_cast<double>(value - low_bits), static_cast<double>(low_bits));
}

inline DoubleDouble operator+(DoubleDouble left, DoubleDouble right) {
  const DoubleDouble sum = add_exactly(left.high, right.high);
  return add_exactly(sum.high, sum.low + (left.low + right.low));
}

inline DoubleDouble operator-(DoubleDouble left, DoubleDouble right) {
  return left + DoubleDouble{-right.high, -right.low};
}

inline DoubleDouble operator*(DoubleDouble left, DoubleDouble right) {
  const double product = left.high * right.high;
  const double rounding_error = std::fma(left.high, right.high, -product);
  return add_exactly(product, rounding_error + (left.high * right.low + left.low * right.high));
}

inline DoubleDouble operator/(DoubleDouble left, DoubleDouble right) {
  const DoubleDouble estimate{left.high / right.high};
  return add_exactly(estimate.high, (left - estimate * right).high / right.high);
}

// `value` must be positive.
inline DoubleDouble compute_sqrt(DoubleDouble value) {
  const DoubleDouble estimate{std::sqrt(value.high)};
  return add_exactly(estimate.high, (value - estimate * estimate).high / (2 * estimate.high));
}

}  // namespace subspace
