#pragma once

#include "common/status.h"
#include "orbit/conic.h"
#include "orbit/frequency.h"
#include "orbit/motion.h"
#include "orbit/solar_system.h"
#include "orbit/vector.h"

// Replicas call this directory inside their state machines, so its results are bit-identical on
// every CPU: it uses only correctly rounded operations. docs/orbits.md defines the model.

namespace subspace {

inline constexpr double kMaxDistanceM = 1e15;
inline constexpr double kMaxSpeedMS = 3e6;

constexpr double to_seconds(Milliseconds duration) {
  return static_cast<double>(duration.count()) * 1e-3;
}

// Check every Motion from outside with this. An accepted one has a finite state at every time.
Status validate_motion(const SolarSystem& system, const Motion& motion);

// The inertial state relative to motion.body at `time`, which may precede the epoch. It includes
// thrust and the rotation of a landed vessel, and ignores impact and escape: see trajectory.h.
StateVector propagate(const SolarSystem& system, const Motion& motion, UniverseTime time);
StateVector propagate_without_thrust(const SolarSystem& system, const Motion& motion,
                                     UniverseTime time);

// propagate() prepared for repeated use, with identical results. It keeps no reference.
class Propagator {
 public:
  Propagator(const SolarSystem& system, const Motion& motion);

  StateVector get_state(UniverseTime time) const;
  StateVector get_state_without_thrust(UniverseTime time) const;

  // If landed, only the conic's initial position is meaningful, and the frequency is the body's.
  const Conic& get_conic() const { return conic_; }
  const Frequency& get_frequency() const { return frequency_; }

 private:
  Conic conic_;
  Frequency frequency_;
  UniverseTime epoch_;
  std::array<int32_t, 3> thrust_um_s2_;
  bool is_landed_;
};

// The Kepler orbit of `motion`, whose central body is `body`.
Conic make_conic(const Body& body, const Motion& motion);

// How far thrust takes `motion` from its Kepler orbit, in metres.
double get_max_thrust_displacement(const Motion& motion);

// Rounds an inertial state to a coasting Motion. Components saturate at +-2^62.
Motion make_motion(BodyId body, UniverseTime epoch, const StateVector& state);

Motion make_landed_motion(BodyId body, UniverseTime epoch, const Vector3& body_fixed_position);

// The body-fixed position of a point on the surface.
Vector3 get_surface_position(const Body& body, double latitude_deg, double longitude_deg);

Vector3 to_body_fixed(const Body& body, UniverseTime time, const Vector3& inertial_position);

}  // namespace subspace
