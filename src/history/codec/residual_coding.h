#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "history/codec/bit_stream.h"

namespace subspace {

// Codes for the difference between a value and its prediction. Each has an overload that writes
// and one that reads, so that a single function template defines both directions of a format.

inline int64_t add_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

inline int64_t subtract_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right));
}

inline uint64_t encode_residual(int64_t value, int64_t prediction) {
  const int64_t difference = subtract_wrapping(value, prediction);
  return static_cast<uint64_t>(difference) << 1 ^ static_cast<uint64_t>(difference >> 63);
}

inline int64_t decode_residual(uint64_t residual, int64_t prediction) {
  return add_wrapping(prediction, static_cast<int64_t>(residual >> 1 ^ -(residual & 1)));
}

inline void code_flag(BitWriter& bits, bool flag) { bits.write_bits(flag, 1); }
inline void code_flag(BitReader& bits, bool& flag) { flag = bits.read_bits(1) != 0; }

// A scalar is the bit width of its residual, and the residual without its highest bit. It takes one
// bit if it is as predicted.
inline void code_scalar(BitWriter& bits, int64_t value, int64_t prediction) {
  const uint64_t residual = encode_residual(value, prediction);
  if (residual == 0) return bits.write_count(0);
  const int width = static_cast<int>(std::bit_width(residual));
  bits.write_count(width);
  bits.write_bits(residual ^ std::bit_floor(residual), width - 1);
}

inline void code_scalar(BitReader& bits, int64_t& value, int64_t prediction) {
  const int width = static_cast<uint8_t>(bits.read_count());
  value = decode_residual(
      width == 0 ? 0 : bits.read_bits(width - 1) | uint64_t{1} << (width - 1) % 64, prediction);
}

// A packed group is a bit width, followed by one residual of that width per component. It is faster
// than a Rice group, and about 6 bits longer. The highest code for a width stands for 64.
inline constexpr int kWidthCodeBits = 6;
inline constexpr int kMaxWidthCode = 63;

template <size_t kSize>
void code_packed_group(BitWriter& bits, const std::array<int64_t, kSize>& values,
                       const std::array<int64_t, kSize>& prediction) {
  std::array<uint64_t, kSize> residuals{};
  std::ranges::transform(values, prediction, residuals.begin(), encode_residual);
  uint64_t used_bits = 0;
  for (const uint64_t residual : residuals) used_bits |= residual;
  const int width = static_cast<int>(std::bit_width(used_bits));
  if (kWidthCodeBits + width * kSize <= kMaxAccessWidth) {
    uint64_t word = width;
    for (size_t index = 0; index < kSize; ++index) {
      word |= residuals[index] << (kWidthCodeBits + width * index);
    }
    return bits.write_bits(word, kWidthCodeBits + width * kSize);
  }
  bits.write_bits(std::min(width, kMaxWidthCode), kWidthCodeBits);
  for (const uint64_t residual : residuals) {
    bits.write_bits(residual, width < kMaxWidthCode ? width : 64);
  }
}

template <size_t kSize>
void code_packed_group(BitReader& bits, std::array<int64_t, kSize>& values,
                       const std::array<int64_t, kSize>& prediction) {
  const auto width = static_cast<int>(bits.read_bits(kWidthCodeBits));
  for (size_t index = 0; index < kSize; ++index) {
    values[index] =
        decode_residual(bits.read_bits(width < kMaxWidthCode ? width : 64), prediction[index]);
  }
}

// The binary logarithm of a magnitude, in quarters of a bit.
using Scale = uint8_t;
inline constexpr Scale kUnknownScale = 0;

inline Scale compute_scale(uint64_t magnitude) {
  const int zero_count = std::countl_zero(magnitude | 1);
  return 4 * (63 - zero_count) + (magnitude << zero_count >> 61) % 4;
}

// A Rice group is one Rice code per component: the quotient in unary, then the low bits. Their
// number follows `scale`, a moving average of the earlier residuals. A quotient of kEscapeQuotient
// precedes a new number, unless the scale is still unknown.
inline constexpr int kEscapeQuotient = 10;

template <size_t kSize>
Scale compute_mean_scale(const std::array<uint64_t, kSize>& residuals) {
  constexpr uint64_t kMaxTerm = UINT64_MAX / kSize;
  uint64_t sum = 0;
  for (const uint64_t residual : residuals) sum += std::min(residual, kMaxTerm);
  return std::max<Scale>(compute_scale(sum / kSize), kUnknownScale + 1);
}

inline Scale blend_scales(Scale average, Scale sample) { return (3 * average + sample + 2) / 4; }

template <size_t kSize>
void code_rice_group(BitWriter& bits, const std::array<int64_t, kSize>& values,
                     const std::array<int64_t, kSize>& prediction, Scale& scale) {
  std::array<uint64_t, kSize> residuals{};
  std::ranges::transform(values, prediction, residuals.begin(), encode_residual);
  const Scale sample = compute_mean_scale(residuals);
  const int wasted_bit_count = (scale - sample) * static_cast<int>(kSize) / 4;
  if (scale == kUnknownScale || std::ranges::max(residuals) >> scale / 4 >= kEscapeQuotient ||
      wasted_bit_count > kEscapeQuotient) [[unlikely]] {
    if (scale != kUnknownScale) bits.write_bits(0, kEscapeQuotient);
    scale = sample;
    bits.write_bits(scale / 4, kWidthCodeBits);
  }
  for (const uint64_t residual : residuals) bits.write_rice_code(residual, scale / 4);
  scale = blend_scales(scale, sample);
}

template <size_t kSize>
void code_rice_group(BitReader& bits, std::array<int64_t, kSize>& values,
                     const std::array<int64_t, kSize>& prediction, Scale& scale) {
  const bool is_escape = scale == kUnknownScale || bits.skip_zeros(kEscapeQuotient);
  const int low_bit_count =
      is_escape ? static_cast<int>(bits.read_bits(kWidthCodeBits)) : scale / 4;
  std::array<uint64_t, kSize> residuals{};
  for (uint64_t& residual : residuals) residual = bits.read_rice_code(low_bit_count);
  std::ranges::transform(residuals, prediction, values.begin(), decode_residual);
  const Scale sample = compute_mean_scale(residuals);
  scale = is_escape ? sample : blend_scales(scale, sample);
}

}  // namespace subspace
