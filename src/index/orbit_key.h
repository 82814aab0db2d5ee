#pragma once

#include <algorithm>

#include "index/block.h"
#include "index/tube.h"

namespace subspace {

// Larger than any real length, and small enough that sums and products stay finite as floats.
inline constexpr float kUnbounded = 1e30F;

enum class KeyColumn {
  // The unit normal of the orbital plane. A landed tube has its body-fixed position here, and no
  // other column but kTubeRadius.
  kAxisX,
  kAxisY,
  kAxisZ,
  kTubeRadius,
  kEccentricityX,
  kEccentricityY,
  kEccentricityZ,
  kEccentricity,
  kSemiLatusRectum,

  // Bounds the angle between the true and the mean longitude, in radians.
  kLongitudeMargin,
  // In turns at universe time 0, from the first axis of the plane.
  kMeanLongitude,
  // See compute_azimuth_margin(). It includes kLongitudeMargin.
  kAzimuthMargin,
  kCount,
};

// What the filters know about an indexed tube, for all times. The phase factor is the orbital
// frequency in turns per millisecond.
using OrbitKey = Row<KeyColumn>;
using KeyBlock = Block<KeyColumn>;
// The inputs of the phase filter.
using PhaseKey =
    PartialRow<KeyColumn, KeyColumn::kAxisX, KeyColumn::kAxisY, KeyColumn::kAxisZ,
               KeyColumn::kTubeRadius, KeyColumn::kLongitudeMargin, KeyColumn::kMeanLongitude>;

// Bounds the error of frequency * time, in radians per turn.
inline constexpr double kPhaseErrorPerTurn = 3e-13;

class Conic;

// A radial orbit has no plane. Its normal is zero, which passes the plane filter.
Vector3 get_orbit_normal(const Conic& conic);

OrbitKey make_orbit_key(const SolarSystem& system, const Tube& tube);

// Bounds the angle between the longitude of a reference in its orbital plane and the azimuth, about
// the z axis, of the points of its tube. It is kUnbounded unless the orbit is nearly equatorial
// and prograde.
inline double compute_azimuth_margin(double normal_z, double tube_radius, double min_distance) {
  if (!(normal_z > 0.95 && 2 * tube_radius < min_distance)) return kUnbounded;
  const double sine = tube_radius / (min_distance * normal_z);
  return (1 - normal_z) + sine * (1 + sine * sine);
}

// Distances from the centre of a body, in metres. Empty by default.
struct RadialRange {
  bool overlaps(const RadialRange& other) const { return low <= other.high && other.low <= high; }
  void extend(const RadialRange& other) {
    low = std::min(low, other.low);
    high = std::max(high, other.high);
  }

  double low = kUnbounded;
  double high = -kUnbounded;
};

// Contains every point of the tube that `key` was made from.
RadialRange get_radial_range(const OrbitKey& key, bool is_landed);

}  // namespace subspace
