#pragma once

#include "orbit/vector.h"

namespace subspace {

inline constexpr double kMaxEccentricity = 0.9999999;

// An elliptic orbit relative to the xy plane and the x axis.
struct OrbitalElements {
  double semi_major_axis_m = 0;
  double eccentricity = 0;
  double inclination_deg = 0;
  double ascending_node_deg = 0;
  double periapsis_argument_deg = 0;
  double mean_anomaly_deg = 0;
};

// Requires semi_major_axis_m > 0 and 0 <= eccentricity <= kMaxEccentricity.
StateVector compute_state(const OrbitalElements& elements, double mu);

}  // namespace subspace
