#pragma once

#include <optional>

#include "orbit/propagation.h"

namespace subspace {

// How a Motion's stay around its central body ends. It is derived when read, and never written.
struct TrajectoryEnd {
  enum class Kind { kStable, kImpact, kEscape };

  Kind kind = Kind::kStable;
  // The first time at which the vessel is crashed or belongs to the parent; after the epoch.
  UniverseTime time = kEndOfTime;
};

TrajectoryEnd predict_trajectory_end(const SolarSystem& system, const Motion& motion);

// The coasting Motion around the parent of motion.body that continues `motion` at `escape_time`.
Motion continue_around_parent(const SolarSystem& system, const Motion& motion,
                              UniverseTime escape_time);

// The time of impact on motion.body or, after escapes, on an ancestor; otherwise kEndOfTime.
UniverseTime predict_crash_time(const SolarSystem& system, const Motion& motion);

struct Location {
  friend bool operator==(const Location&, const Location&) = default;

  BodyId body;
  // If `is_crashed`, the state at the time of impact.
  StateVector state;
  bool is_crashed = false;
};

// Where `motion` is at `time`, after any escapes and impact.
Location locate(const SolarSystem& system, const Motion& motion, UniverseTime time);

// locate() prepared for repeated use, with identical results. `system` must outlive it.
class Trajectory {
 public:
  Trajectory(const SolarSystem& system, const Motion& motion);

  Location locate(UniverseTime time) const;

 private:
  const SolarSystem* system_;
  BodyId body_;
  TrajectoryEnd trajectory_end_;
  Propagator propagator_;
};

}  // namespace subspace
