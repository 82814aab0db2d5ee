#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "orbit/trajectory.h"

namespace subspace {

inline constexpr double kInfiniteDistance = std::numeric_limits<double>::infinity();

// A Motion evaluated at one time.
struct MotionSample {
  UniverseTime time;
  Location location;
  bool is_landed = false;
  // Until then the motion has no thrust, impact or escape.
  UniverseTime steady_until;
};

// propagate() for a recent state in flight, at a fifth of the cost. Empty for any other state.
std::optional<StateVector> extrapolate_state(const SolarSystem& system, const Motion& motion,
                                             UniverseTime time);
// `fate_time` is that of predict_fate().
MotionSample sample_motion(const SolarSystem& system, const Motion& motion, UniverseTime fate_time,
                           UniverseTime time);
// For a motion without thrust that is only a reference, and so neither crashes nor escapes.
MotionSample sample_reference(const SolarSystem& system, const Motion& motion, UniverseTime time);
Motion make_coasting_motion(const SolarSystem& system, const MotionSample& sample);

// True only if the two motions are within about `tolerance_m` of each other at `time`. It is false
// for any state in flight that is older than a few seconds.
bool is_continuation(const SolarSystem& system, const Motion& previous, const Motion& next,
                     UniverseTime time, double tolerance_m);

// Between any two vessels at or above the surface, without thrust.
double get_max_relative_acceleration(const Body& body);

// The distance between two motions at one time, and a bound on how fast it can change.
class Separation {
 public:
  Separation() = default;
  Separation(const SolarSystem& system, const MotionSample& first, const MotionSample& second)
      : Separation(system, first, second, first.location.state.position) {}
  // The distance of `second` from a point that keeps its offset from `first`, and is now at
  // `origin`.
  Separation(const SolarSystem& system, const MotionSample& first, const MotionSample& second,
             const Vector3& origin);

  // Infinite if either has crashed, or if they are at different bodies.
  double get_distance() const { return distance_m_; }
  double get_speed() const { return speed_m_s_; }

  // The distance changes by less than `margin_m` before the returned time.
  UniverseTime get_expiry(double margin_m) const {
    if (steady_until_ <= time_) return steady_until_;
    return std::min(steady_until_, get_coasting_expiry(margin_m));
  }
  // The same, if there were no thrust, impact or escape.
  UniverseTime get_coasting_expiry(double margin_m) const;

 private:
  UniverseTime time_;
  UniverseTime steady_until_ = kEndOfTime;
  double distance_m_ = kInfiniteDistance;
  double speed_m_s_ = 0;
  // The relative acceleration is at most `acceleration`, and at most `gradient` times the distance
  // between the two motions.
  double motion_distance_m_ = 0;
  float acceleration_m_s2_ = 0;
  float gradient_per_s2_ = 0;
};

}  // namespace subspace
