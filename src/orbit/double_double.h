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

inline DoubleDouble to_double_double(__uint128_t value) {
  const auto get_limb = [value](int shift) {
    return static_cast<double>(static_cast<int64_t>(value >> shift & 0xffff'ffff'ffff));
  };
  return add_exactly(get_limb(96) * 0x1p96, get_limb(48) * 0x1p48) + DoubleDouble{get_limb(0)};
}

// `value` must be positive.
inline DoubleDouble compute_sqrt(DoubleDouble value) {
  const DoubleDouble estimate{std::sqrt(value.high)};
  return add_exactly(estimate.high, (value - estimate * estimate).high / (2 * estimate.high));
}

}  // namespace subspace
