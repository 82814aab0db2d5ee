#include "index/quantized_leaf.h"

#include <algorithm>

#include "common/check.h"

namespace subspace {

QuantizedLeaf::QuantizedLeaf(std::span<const OrbitKey> keys, bool is_landed) {
  using enum KeyColumn;
  SUBSPACE_CHECK(!keys.empty() && keys.size() <= kLeafRowCount);
  std::array<std::array<float, kLeafRowCount>, kColumnCount> values{};
  for (size_t row = 0; row < keys.size(); ++row) {
    const OrbitKey& key = keys[row];
    const std::array<float, 3> axis = get_tree_axis(key, is_landed);
    for (size_t index = 0; index < axis.size(); ++index) values[index][row] = axis[index];
    for (const KeyColumn column :
         {kEccentricityX, kEccentricityY, kEccentricityZ, kSemiLatusRectum})
      values[get_column_index(column)][row] = key[column];
    max_tube_radius = std::max(max_tube_radius, key[kTubeRadius]);
    max_eccentricity = std::max(max_eccentricity, key[kEccentricity]);
  }
  for (size_t index = 0; index < kColumnCount; ++index) {
    const auto [low, high] = std::ranges::minmax(std::span(values[index]).first(keys.size()));
    offsets[index] = low;
    steps[index] = (high - low) / UINT8_MAX;
    if (!std::isnormal(steps[index])) continue;
    const double inverse_step = 1. / steps[index];
    for (size_t row = 0; row < keys.size(); ++row) {
      columns[index][row] =
          static_cast<uint8_t>(std::lrint((double{values[index][row]} - low) * inverse_step));
    }
  }
}

AzimuthLeaf::AzimuthLeaf(std::span<const OrbitKey> keys) {
  SUBSPACE_CHECK(keys.size() <= kLeafRowCount);
  for (size_t row = 0; row < keys.size(); ++row) {
    mean_longitudes[row] = keys[row][KeyColumn::kMeanLongitude];
    margins[row] = keys[row][KeyColumn::kAzimuthMargin];
    phase_factors[row] = keys[row].phase_factor;
  }
}

// Opposite normals describe the same plane.
std::array<float, 3> get_tree_axis(const OrbitKey& key, bool is_landed) {
  using enum KeyColumn;
  const float sign = !is_landed && key[kAxisZ] < 0 ? -1 : 1;
  return {sign * key[kAxisX], sign * key[kAxisY], sign * key[kAxisZ]};
}

}  // namespace subspace
