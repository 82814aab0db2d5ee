#pragma once

#include <optional>

#include "index/tube.h"
#include "orbit/propagation.h"

namespace subspace {

// Limits that hold from `horizon_s` before a given state until `horizon_s` after it.
struct MotionBounds {
  double horizon_s = 0;
  double min_distance_m = 0;  // from the centre of the body
  double max_acceleration = 0;
};

// The radius around the reference without its thrust that contains `tube` from `time` on.
double get_effective_radius(const Tube& tube, UniverseTime time);

// A tube prepared for repeated contact tests. `system` must outlive it.
class PreparedTube {
 public:
  PreparedTube(const SolarSystem& system, const Tube& tube);

  // Worthwhile for a query, because most of its contact tests begin at its start.
  void cache_start_state() { start_state_ = get_state(tube_.interval.start); }

  const Tube& get_tube() const { return tube_; }
  const Body& get_body() const { return *body_; }
  const Conic& get_conic() const { return propagator_.get_conic(); }

  // Thrust is left out here, and included in get_effective_radius().
  StateVector get_state(UniverseTime time) const;
  MotionBounds compute_bounds(const StateVector& state) const;

 private:
  Tube tube_;
  const Body* body_;
  Propagator propagator_;
  double periapsis_m_;
  std::optional<StateVector> start_state_;
};

std::optional<UniverseTime> find_first_contact(const PreparedTube& first,
                                               const PreparedTube& second);

}  // namespace subspace
