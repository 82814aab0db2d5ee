#include "orbit/trajectory.h"

#include <algorithm>

namespace subspace {
namespace {

// The first millisecond after `elapsed_s`. A vessel under thrust has no trajectory end until the
// thrust ends: the Kepler orbit of a rocket that is lifting off leads straight into the ground.
TrajectoryEnd make_trajectory_end(TrajectoryEnd::Kind kind, const Motion& motion,
                                  double elapsed_s) {
  if (!(elapsed_s < to_seconds(kMaxUniverseTime - motion.epoch))) return {};
  Milliseconds elapsed(static_cast<int64_t>(elapsed_s * 1e3));
  if (motion.thrust_um_s2 != std::array<int32_t, 3>{}) elapsed = std::max(elapsed, kThrustDuration);
  return {kind, motion.epoch + elapsed + 1ms};
}

Motion transfer_to_parent(const SolarSystem& system, BodyId body_id, UniverseTime time,
                          const StateVector& state) {
  const Body& body = system.get_body(body_id);
  const StateVector origin = propagate(system, body.orbit, time);
  return make_motion(body.parent, time,
                     {origin.position + state.position, origin.velocity + state.velocity});
}

// `state` is the state around `body` at the earlier of `time` and trajectory_end.time.
Location apply_trajectory_end(const SolarSystem& system, BodyId body,
                              const TrajectoryEnd& trajectory_end, const StateVector& state,
                              UniverseTime time) {
  if (time < trajectory_end.time || trajectory_end.kind == TrajectoryEnd::Kind::kStable)
    return {body, state};
  if (trajectory_end.kind == TrajectoryEnd::Kind::kImpact)
    return {.body = body, .state = state, .is_crashed = true};
  return locate(system, transfer_to_parent(system, body, trajectory_end.time, state), time);
}

}  // namespace

TrajectoryEnd predict_trajectory_end(const SolarSystem& system, const Motion& motion) {
  if (motion.is_landed) return {};
  const Body& body = system.get_body(motion.body);
  const Conic conic = make_conic(body, motion);
  const std::optional<double> impact_s = conic.find_descent_time(body.radius_m);
  const std::optional<double> escape_s =
      body.has_parent() ? conic.find_ascent_time(body.sphere_of_influence_m) : std::nullopt;
  if (escape_s && (!impact_s || *escape_s < *impact_s)) {
    return make_trajectory_end(TrajectoryEnd::Kind::kEscape, motion, *escape_s);
  }
  return impact_s ? make_trajectory_end(TrajectoryEnd::Kind::kImpact, motion, *impact_s)
                  : TrajectoryEnd();
}

Motion continue_around_parent(const SolarSystem& system, const Motion& motion,
                              UniverseTime escape_time) {
  return transfer_to_parent(system, motion.body, escape_time,
                            propagate(system, motion, escape_time));
}

UniverseTime predict_crash_time(const SolarSystem& system, const Motion& motion) {
  const TrajectoryEnd trajectory_end = predict_trajectory_end(system, motion);
  if (trajectory_end.kind != TrajectoryEnd::Kind::kEscape) return trajectory_end.time;
  return predict_crash_time(system, continue_around_parent(system, motion, trajectory_end.time));
}

Location locate(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  const TrajectoryEnd trajectory_end = predict_trajectory_end(system, motion);
  const StateVector state = propagate(system, motion, std::min(time, trajectory_end.time));
  return apply_trajectory_end(system, motion.body, trajectory_end, state, time);
}

Trajectory::Trajectory(const SolarSystem& system, const Motion& motion)
    : system_(&system),
      body_(motion.body),
      trajectory_end_(predict_trajectory_end(system, motion)),
      propagator_(system, motion) {}

Location Trajectory::locate(UniverseTime time) const {
  const StateVector state = propagator_.get_state(std::min(time, trajectory_end_.time));
  return apply_trajectory_end(*system_, body_, trajectory_end_, state, time);
}

}  // namespace subspace
