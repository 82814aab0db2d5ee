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
  bool is_thrusting = false;
};

// propagate() without thrust, for a state in flight and a `time` before its epoch.
StateVector coast_backward(const SolarSystem& system, Motion motion, UniverseTime time);

// `trajectory_end_time` is that of predict_trajectory_end().
MotionSample sample_motion(const SolarSystem& system, const Motion& motion,
                           UniverseTime trajectory_end_time, UniverseTime time);
// For a motion without thrust that is only a reference, and so neither crashes nor escapes.
MotionSample sample_reference(const SolarSystem& system, const Motion& motion, UniverseTime time);
Motion make_coasting_motion(const SolarSystem& system, const MotionSample& sample);

// A version that moves its vessel by less changes a view of `reach_m` only at the next tick.
inline float get_min_jump(double reach_m) { return static_cast<float>(0.5 + 0.004 * reach_m); }

// Whether `next` starts within `tolerance_m` of where `previous` leads.
bool is_continuation(const SolarSystem& system, const Motion& previous, const Motion& next,
                     double tolerance_m);

// Bounds the relative acceleration of two coasting vessels, per metre of their distance.
double get_max_gravity_gradient(const Body& body);

// The distance between two motions at one time, and a bound on how fast it can change.
class Separation {
 public:
  Separation(const SolarSystem& system, const MotionSample& first, const MotionSample& second);

  // Infinite if either has crashed, or if they are at different bodies.
  double get_distance() const { return distance_m_; }
  double get_speed() const { return speed_m_s_; }

  // Without thrust, impact or escape, the distance changes by less than `margin_m` until then.
  UniverseTime get_coasting_expiry(double margin_m) const;

 private:
  UniverseTime time_;
  double distance_m_ = kInfiniteDistance;
  double speed_m_s_ = 0;
  // The relative acceleration is at most `acceleration`, and at most `gradient` times the distance
  // between the two motions.
  float acceleration_m_s2_ = 0;
  float gradient_per_s2_ = 0;
};

}  // namespace subspace
