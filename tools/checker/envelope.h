#pragma once

#include <algorithm>
#include <cstdint>

#include "checker/kepler.h"

namespace subspace::checker {

// The part of a spherical shell around a body that lies between two parallel planes.
struct Envelope {
  // False only if no point of the envelope is within `distance_m` of `position`, whose length is
  // `radius_m`.
  bool is_near(const Vector& position, double radius_m, double distance_m) const {
    const double height_m = position.dot(normal);
    return std::max({min_height_m - height_m, height_m - max_height_m, min_radius_m - radius_m,
                     radius_m - max_radius_m}) <= distance_m;
  }

  // An envelope that contains this one and `other`, which has the same body.
  Envelope compute_union(const Envelope& other) const {
    const double tilt_m = (other.normal - normal).get_length() * other.max_radius_m;
    return {body_id,
            normal,
            std::min(min_height_m, other.min_height_m - tilt_m),
            std::max(max_height_m, other.max_height_m + tilt_m),
            std::min(min_radius_m, other.min_radius_m),
            std::max(max_radius_m, other.max_radius_m)};
  }

  uint16_t body_id = 0;
  // A unit vector, along which heights are measured.
  Vector normal;
  double min_height_m = 0;
  double max_height_m = 0;
  double min_radius_m = 0;
  double max_radius_m = 0;
};

}  // namespace subspace::checker
