#pragma once

#include <vector>

#include "checker/bodies.h"
#include "checker/digest.h"
#include "checker/envelope.h"

namespace subspace::checker {

// Where a vessel is at one universe time, on the inertial axes of its central body.
struct Location {
  uint16_t body_id = 0;
  StateVector state;
  bool is_crashed = false;
  // The time is so close to an impact or escape that rounding decides whether it has happened.
  bool is_ambiguous = false;
  // How far another correct implementation's position may be from this one.
  double error_m = 0;
};

inline constexpr int64_t kThrustDurationMs = 5'000;

// Bounds how far the thrust of `motion` moves it from its coasting position, plus the effect of the
// added velocity over `seconds`.
double get_max_thrust_offset(const Motion& motion, double seconds);

// The times in (`after`, `until`] at which a leg of `plan`, which may be null, starts.
std::vector<int64_t> list_leg_times(const v1::FlightPlan* plan, int64_t after, int64_t until);

// The propagation rules of docs/orbits.md.
class Propagator {
 public:
  explicit Propagator(std::vector<Body> bodies = {}) : bodies_(std::move(bodies)) {}

  // `motion` is the state at `state_time`, which is at most `time`.
  Location locate(const Motion& motion, int64_t state_time, int64_t time) const;
  // The same with the legs of `plan`, which may be null.
  Location locate(const Motion& motion, int64_t state_time, const v1::FlightPlan* plan,
                  int64_t time) const;
  // The same point, relative to another body.
  Location convert_to_frame(Location location, uint16_t body_id, int64_t time) const;
  // Whether `location` is in the outer tenth of the sphere of influence between its body and
  // `body_id`, or as far beyond it.
  bool is_at_boundary(const Location& location, uint16_t body_id, int64_t time) const;
  // Contains every position of `motion`. Empty if it is unbounded or may escape its body.
  std::optional<Envelope> find_envelope(const Motion& motion) const;
  // As locate(), without the thrust of `motion`. It is ambiguous while that postpones an impact or
  // escape.
  Location locate_coasting(Motion motion, int64_t state_time, const v1::FlightPlan* plan,
                           int64_t time) const;

  bool has_body(uint16_t body_id) const { return body_id >= 1 && body_id <= bodies_.size(); }
  const Body& get_body(uint16_t body_id) const { return bodies_[body_id - 1]; }

 private:
  // Relative to its parent.
  StateVector locate_body(const Body& body, int64_t time) const;
  Location locate_after_escape(const Body& body, const StateVector& state, int64_t escape_time,
                               int64_t time) const;

  std::vector<Body> bodies_;
};

}  // namespace subspace::checker
