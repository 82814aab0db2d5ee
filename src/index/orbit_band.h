#pragma once

#include <array>

#include "index/probe.h"

namespace subspace {

// A region that contains some motions from their stamps on: a range of distances from a body, near
// a plane. It costs a few nanoseconds to make and to test, and the states of one burn share a
// narrow one.
struct OrbitBand {
  bool is_empty() const { return min_distance_m > max_distance_m; }
  void extend(const OrbitBand& other);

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
// False only if the tube of `probe` stays clear of the plane of `band`.
bool may_meet_plane(const OrbitBand& band, const Probe& probe);

}  // namespace subspace
