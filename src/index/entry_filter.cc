#include "index/entry_filter.h"

namespace subspace {

bool EntryFilter::OrbitBounds::may_select(const KeyBlock& keys, size_t lane) const {
  // Covers the rounding of the key to floats.
  constexpr double kRounding = 1e-6;
  const auto load = [&](KeyColumn column) -> double {
    return keys.columns[static_cast<size_t>(column)][lane];
  };
  if (load(KeyColumn::kTubeRadius) > 0) return true;
  const double normal_z = load(KeyColumn::kAxisZ);
  if (normal_z < min_normal_z - kRounding || normal_z > max_normal_z + kRounding) return false;
  // An apsis r has r (1 +- e) = p.
  const double eccentricity = load(KeyColumn::kEccentricity);
  const double margin = kRounding * (1 + eccentricity);
  const double semi_latus_rectum = load(KeyColumn::kSemiLatusRectum);
  const auto may_contain = [&](const RadialRange& range, double factor) {
    return range.low * (factor - margin) <= semi_latus_rectum &&
           (range.high >= kUnbounded || semi_latus_rectum <= range.high * (factor + margin));
  };
  return may_contain(periapsis, 1 + eccentricity) && may_contain(apoapsis, 1 - eccentricity);
}

}  // namespace subspace
