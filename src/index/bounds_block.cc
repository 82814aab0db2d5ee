#include "index/bounds_block.h"

#include <algorithm>

namespace subspace {

Probe BoundsBlock::enclose_rows() const {
  using enum ProbeColumn;
  // Covers rounding the result to floats.
  constexpr double kRounding = 1e-6;
  const auto get_value = [this](ProbeColumn column, size_t lane, size_t offset = 0) -> double {
    return columns[static_cast<size_t>(column) + offset][lane];
  };
  const auto get_vector = [&](ProbeColumn column, size_t lane) {
    return Vector3{get_value(column, lane), get_value(column, lane, 1), get_value(column, lane, 2)};
  };
  size_t row_count = 0;
  Vector3 centre_sum;
  Vector3 surface_sum;
  for (; row_count < kBlockRowCount && get_value(kEndTime, row_count) != kClearedEndTime;
       ++row_count) {
    centre_sum = centre_sum + get_vector(kCentreX, row_count);
    surface_sum = surface_sum + get_vector(kSurfaceX, row_count);
  }
  Probe bounds;
  bounds.set_vector(kCentreX, centre_sum * (1. / static_cast<double>(row_count)));
  bounds.set_vector(kSurfaceX, surface_sum * (1. / static_cast<double>(row_count)));
  bounds[kStartTime] = kUnbounded;
  bounds[kEndTime] = -kUnbounded;

  double chord_margin = 0;
  double surface_radius = 0;
  RadialRange range;
  for (size_t lane = 0; lane < row_count; ++lane) {
    const Vector3 offset = get_vector(kCentreX, lane) - bounds.get_vector(kCentreX);
    const Vector3 half_chord = get_vector(kHalfChordX, lane);
    // The distance to the further end of the chord.
    const double reach = std::sqrt(dot(offset, offset) + 2 * std::abs(dot(offset, half_chord)) +
                                   dot(half_chord, half_chord));
    chord_margin = std::max(chord_margin, reach + get_value(kChordMargin, lane));
    surface_radius =
        std::max(surface_radius, norm(get_vector(kSurfaceX, lane) - bounds.get_vector(kSurfaceX)) +
                                     get_value(kSurfaceRadius, lane));
    const double distance = get_value(kDistance, lane);
    const double margin = get_value(kDistanceMargin, lane);
    range.extend({distance - margin, distance + margin});
    bounds[kStartTime] = std::min<float>(bounds[kStartTime], get_value(kStartTime, lane));
    bounds[kEndTime] = std::max<float>(bounds[kEndTime], get_value(kEndTime, lane));
  }
  bounds[kChordMargin] = chord_margin * (1 + kRounding);
  bounds[kSurfaceRadius] = surface_radius * (1 + kRounding);
  bounds[kDistance] = (range.low + range.high) / 2;
  bounds[kDistanceMargin] = (range.high - range.low) / 2 + kRounding * range.high;
  return bounds;
}

}  // namespace subspace
