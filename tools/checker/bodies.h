#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "checker/kepler.h"
#include "common/status.h"

namespace subspace::checker {

// A row of the table in docs/orbits.md.
struct Body {
  // Relative to the parent at universe time 0, before rounding.
  StateVector compute_initial_state(double parent_mu) const;

  // Zero for the root.
  uint16_t parent_id = 0;
  double mu = 0;
  double radius_m = 0;
  double rotation_period_s = 0;
  double sphere_of_influence_m = 0;
  double semi_major_axis_m = 0;
  double eccentricity = 0;
  double inclination_deg = 0;
  double ascending_node_deg = 0;
  double periapsis_argument_deg = 0;
  double mean_anomaly_deg = 0;
};

// The body with id n is at index n - 1. An empty `bodies_toml` selects the built-in system.
StatusOr<std::vector<Body>> parse_bodies(std::string_view bodies_toml);

}  // namespace subspace::checker
