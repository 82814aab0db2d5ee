#pragma once

#include <array>
#include <cmath>

#include "index/probe.h"

namespace subspace {

// A region that contains some motions from their stamps on: a range of distances from a body, near
// a plane. It costs a few nanoseconds to make and to test, and the states of one burn share a
// narrow one.
struct OrbitBand {
  bool is_empty() const { return min_distance_m > max_distance_m; }
  void extend(const OrbitBand& other);
  // True only if extend(other) would add no point.
  bool contains(const OrbitBand& other) const {
    const float spare_tilt = max_tilt - other.max_tilt;
    const bool contains_plane = body == other.body && spare_tilt >= 0 &&
                                measure_squared_tilt(other) <= spare_tilt * spare_tilt &&
                                other.margin_m + std::abs(other.height_m - height_m) <= margin_m;
    return contains_plane && min_distance_m <= other.min_distance_m &&
           other.max_distance_m <= max_distance_m && start_ms <= other.start_ms;
  }
  float measure_squared_tilt(const OrbitBand& other) const {
    const float x = normal[0] - other.normal[0];
    const float y = normal[1] - other.normal[1];
    const float z = normal[2] - other.normal[2];
    return x * x + y * y + z * z;
  }

  // Zero if the region may be anywhere.
  BodyId body;
  float min_distance_m = kUnbounded;
  float max_distance_m = -kUnbounded;
  // Each point x has |normal . x - height_m| <= max_tilt |x| + margin_m.
  std::array<float, 3> normal{};
  float height_m = 0;
  float max_tilt = 0;
  float margin_m = 0;
  // The earliest stamp. Rounding to a float preserves the order of times, but may make them equal.
  float start_ms = kUnbounded;
};

OrbitBand make_unbounded_band(UniverseTime stamp);
OrbitBand make_orbit_band(const SolarSystem& system, const Motion& motion, UniverseTime stamp);
// Widens the band of `motion`, so that it usually contains those of the vessel's updates of the
// next second. They then need not access a table of bands.
OrbitBand pad_orbit_band(OrbitBand band, const Motion& motion);
// False only if the tube of `probe` stays clear of the plane of `band`.
bool may_meet_plane(const OrbitBand& band, const Probe& probe);

}  // namespace subspace
