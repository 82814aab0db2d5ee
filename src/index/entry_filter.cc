#include "index/entry_filter.h"

namespace subspace {

bool EntryFilter::OrbitBounds::may_select(const QuantizedLeaf& leaf, size_t row,
                                          const PhaseKey& key) const {
  using enum KeyColumn;
  // Covers the rounding of the key to floats.
  constexpr double kRounding = 1e-6;
  if (key.get_value<kTubeRadius>() > 0) return true;
  const double normal_z = key.get_value<kAxisZ>();
  if (normal_z < min_normal_z - kRounding || normal_z > max_normal_z + kRounding) return false;
  // An apsis r has r (1 +- e) = p.
  const double eccentricity =
      norm(Vector3{leaf.get_value(kEccentricityX, row), leaf.get_value(kEccentricityY, row),
                   leaf.get_value(kEccentricityZ, row)});
  const double margin =
      kRounding * (1 + leaf.max_eccentricity) + leaf.get_vector_error(kEccentricityX);
  const double semi_latus_rectum = leaf.get_value(kSemiLatusRectum, row);
  const double error_m = leaf.get_error(kSemiLatusRectum);
  const auto may_contain = [&](const RadialRange& range, double factor) {
    return range.low * (factor - margin) <= semi_latus_rectum + error_m &&
           (range.high >= kUnbounded ||
            semi_latus_rectum - error_m <= range.high * (factor + margin));
  };
  return may_contain(periapsis, 1 + eccentricity) && may_contain(apoapsis, 1 - eccentricity);
}

}  // namespace subspace
