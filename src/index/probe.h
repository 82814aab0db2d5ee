#pragma once

#include <vector>

#include "index/block.h"
#include "index/orbit_key.h"
#include "index/prepared_tube.h"

namespace subspace {

enum class ProbeColumn {
  // The tube is within kChordMargin of the line segment centre +- half chord.
  kCentreX,
  kCentreY,
  kCentreZ,
  kHalfChordX,
  kHalfChordY,
  kHalfChordZ,
  kChordMargin,
  // Its distance from the centre of the body is within kDistanceMargin of kDistance.
  kDistance,
  kDistanceMargin,
  // Of the arc, in milliseconds. Rounding preserves the order of times, but may make them equal.
  kStartTime,
  kEndTime,
  // A body-fixed sphere that contains the tube.
  kSurfaceX,
  kSurfaceY,
  kSurfaceZ,
  kSurfaceRadius,
  // The reference's direction at the middle time, and its angular velocity in radians per second.
  kDirectionX,
  kDirectionY,
  kDirectionZ,
  kAngularVelocityX,
  kAngularVelocityY,
  kAngularVelocityZ,
  // In radians: the effect of changes in that angular velocity.
  kAngleMargin,
  kHalfDuration,
  kTubeRadius,
  kInverseMinDistance,
  // The tube's azimuth is within kAzimuthMargin of a uniform rotation through kAzimuth. Radians.
  kAzimuth,
  kAzimuthRate,
  kAzimuthMargin,
  kCount,
};

// What the filters know about a query tube during a short arc, with margins for float rounding.
// The phase factor is the middle time of the arc, in milliseconds.
using Probe = Row<ProbeColumn>;
// The inputs of the phase filter.
using PhaseProbe = PartialRow<ProbeColumn, ProbeColumn::kDirectionX, ProbeColumn::kDirectionY,
                              ProbeColumn::kDirectionZ, ProbeColumn::kAngularVelocityX,
                              ProbeColumn::kAngularVelocityY, ProbeColumn::kAngularVelocityZ,
                              ProbeColumn::kAngleMargin, ProbeColumn::kHalfDuration,
                              ProbeColumn::kTubeRadius, ProbeColumn::kInverseMinDistance>;

// Probes that together cover `tube`, in time order: one for up to about five minutes of low orbit.
// A tube of many orbits gets a single probe that passes every filter.
std::vector<Probe> make_probes(const PreparedTube& tube);

// It passes at least the tubes that may be within `distances` of the centre of their body.
Probe make_shell_probe(RadialRange distances = {0, kUnbounded});

// False only if `tube`, which is around `body`, stays clear of the tube of `probe`. Unlike the SIMD
// filters, it requires the orbit's radius to fit where the chord meets the orbit's plane. That
// excludes most eccentric orbits for a tenth of the cost of a contact test.
bool may_meet_orbit(const Body& body, const Tube& tube, const Probe& probe);

inline bool is_equatorial(const Probe& probe) {
  return probe[ProbeColumn::kAzimuthMargin] < kUnbounded;
}

inline RadialRange get_radial_range(const Probe& probe) {
  const double distance = probe[ProbeColumn::kDistance];
  const double margin = probe[ProbeColumn::kDistanceMargin];
  return {distance - margin, distance + margin};
}

}  // namespace subspace
