#pragma once

#include <array>
#include <span>

#include "index/orbit_key.h"

namespace subspace {

inline constexpr size_t kLeafRowCount = 4 * kBlockRowCount;

// The inputs of the plane, radius and surface filters for the rows of one leaf, each rounded to a
// byte within the leaf's range. A query is bound by memory, and this is a fifth of the floats.
struct alignas(64) QuantizedLeaf {
  static constexpr size_t kColumnCount = 7;

  // `key_column` is a component of the axis or the eccentricity, or kSemiLatusRectum.
  static constexpr size_t get_column_index(KeyColumn key_column) {
    if (key_column == KeyColumn::kSemiLatusRectum) return 6;
    return static_cast<size_t>(key_column) - (key_column < KeyColumn::kTubeRadius ? 0 : 1);
  }

  // The axes are those of get_tree_axis().
  QuantizedLeaf(std::span<const OrbitKey> keys, bool is_landed);

  double get_value(KeyColumn key_column, size_t row) const {
    const size_t index = get_column_index(key_column);
    return offsets[index] + double{steps[index]} * columns[index][row];
  }
  // These bound the rounding errors of a value, and of the vector that starts at `x_column`.
  float get_error(KeyColumn key_column) const { return steps[get_column_index(key_column)] / 2; }
  float get_vector_error(KeyColumn x_column) const {
    const size_t index = get_column_index(x_column);
    return (steps[index] + steps[index + 1] + steps[index + 2]) / 2;
  }

  // A value is offset + step * byte.
  std::array<float, kColumnCount> offsets{};
  std::array<float, kColumnCount> steps{};
  float max_tube_radius = 0;
  float max_eccentricity = 0;
  std::array<std::array<uint8_t, kLeafRowCount>, kColumnCount> columns{};
};

// The inputs of the azimuth filter for the rows of one leaf.
struct alignas(64) AzimuthLeaf {
  explicit AzimuthLeaf(std::span<const OrbitKey> keys);

  std::array<float, kLeafRowCount> mean_longitudes{};
  std::array<float, kLeafRowCount> margins{};
  std::array<double, kLeafRowCount> phase_factors{};
};

// A body-fixed position, or the orbit normal that points north.
std::array<float, 3> get_tree_axis(const OrbitKey& key, bool is_landed);

}  // namespace subspace
