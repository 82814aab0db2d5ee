#include "orbit/propagation.h"

#include <algorithm>

#include "orbit/elementary.h"
#include "orbit/written_state.h"

namespace subspace {
namespace {

// Terrain may be this fraction of a body's radius above or below it.
constexpr double kMaxRelief = 0.1;

std::array<int64_t, 3> to_fixed_point(const Vector3& vector) {
  const auto round = [](double value) -> int64_t {
    return std::llround(std::clamp(value, -0x1p62, 0x1p62));
  };
  return {round(vector.x), round(vector.y), round(vector.z)};
}

StateVector rotate_with_body(const Vector3& body_fixed_position, const Frequency& rotation,
                             UniverseTime time) {
  if (rotation.get_period_s() == 0) return {body_fixed_position, {}};
  const Vector3 position =
      rotate_about_z(body_fixed_position, make_rotation(rotation.get_phase(time - UniverseTime())));
  return {position, Vector3{-position.y, position.x, 0} * (kTwoPi / rotation.get_period_s())};
}

// The frequency costs more than the rest of a short propagation, so it is requested lazily.
template <typename GetFrequency>
StateVector coast(const Conic& conic, Milliseconds elapsed, GetFrequency get_frequency) {
  if (!conic.exceeds_half_period(to_seconds(elapsed))) return conic.propagate(to_seconds(elapsed));
  const Frequency frequency = get_frequency();
  return conic.propagate(frequency.get_phase(elapsed) * frequency.get_period_s());
}

StateVector add_thrust(const StateVector& state, const std::array<int32_t, 3>& thrust_um_s2,
                       Milliseconds elapsed) {
  if (elapsed <= 0ms || elapsed > kThrustDuration) return state;
  const Vector3 delta_v = to_vector(thrust_um_s2, 1e-6 * to_seconds(elapsed));
  return {state.position + delta_v * (to_seconds(elapsed) / 2), state.velocity + delta_v};
}

template <typename... Arguments>
Status make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

Status validate_motion(const SolarSystem& system, const Motion& motion) {
  const Body* body = system.find_body(motion.body);
  if (body == nullptr) {
    return make_error("body {} is outside the range 1 to {}", motion.body,
                      system.get_bodies().size());
  }
  if (motion.epoch < UniverseTime() || motion.epoch > kMaxUniverseTime) {
    return make_error("stamp {} is outside the range 0 to {}", motion.epoch, kMaxUniverseTime);
  }
  const StateVector state = get_written_state(motion);
  const double distance = norm(state.position);
  const double min_distance = (1 - kMaxRelief) * body->radius_m;
  const double max_distance = motion.is_landed ? (1 + kMaxRelief) * body->radius_m : kMaxDistanceM;
  if (distance < min_distance || distance > max_distance) {
    return make_error(
        "{}position is {:.0f} m from the centre of {}, outside the range {:.0f} to {:.0f} m",
        motion.is_landed ? "landed " : "", distance, body->name, min_distance, max_distance);
  }
  if (const double speed = norm(state.velocity); speed > kMaxSpeedMS) {
    return make_error("velocity {:.0f} m/s exceeds the limit {:.0f} m/s", speed, kMaxSpeedMS);
  }
  return absl::OkStatus();
}

StateVector propagate(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  const StateVector state = propagate_without_thrust(system, motion, time);
  return motion.is_landed ? state : add_thrust(state, motion.thrust_um_s2, time - motion.epoch);
}

StateVector propagate_without_thrust(const SolarSystem& system, const Motion& motion,
                                     UniverseTime time) {
  const Body& body = system.get_body(motion.body);
  const StateVector state = get_written_state(motion);
  if (motion.is_landed) return rotate_with_body(state.position, body.rotation, time);
  const Milliseconds elapsed = time - motion.epoch;
  if (elapsed == 0ms) return state;
  const auto get_frequency = [&] { return Frequency::from_orbit(motion, body.mu); };
  return coast(Conic(body.mu, state), elapsed, get_frequency);
}

Conic make_conic(const Body& body, const Motion& motion) {
  return {body.mu, get_written_state(motion)};
}

Propagator::Propagator(const SolarSystem& system, const Motion& motion)
    : conic_(make_conic(system.get_body(motion.body), motion)),
      epoch_(motion.epoch),
      thrust_um_s2_(motion.thrust_um_s2),
      is_landed_(motion.is_landed) {
  const Body& body = system.get_body(motion.body);
  frequency_ = is_landed_ ? body.rotation : Frequency::from_orbit(motion, body.mu);
}

StateVector Propagator::get_state(UniverseTime time) const {
  const StateVector state = get_state_without_thrust(time);
  return is_landed_ ? state : add_thrust(state, thrust_um_s2_, time - epoch_);
}

StateVector Propagator::get_state_without_thrust(UniverseTime time) const {
  if (is_landed_) return rotate_with_body(conic_.get_initial_state().position, frequency_, time);
  return coast(conic_, time - epoch_, [this] { return frequency_; });
}

double get_max_thrust_displacement(const Motion& motion) {
  return motion.is_landed ? 0 : norm(add_thrust({}, motion.thrust_um_s2, kThrustDuration).position);
}

Motion make_motion(BodyId body, UniverseTime epoch, const StateVector& state) {
  return {.epoch = epoch,
          .position_mm = to_fixed_point(state.position * 1e3),
          .velocity_um_s = to_fixed_point(state.velocity * 1e6),
          .body = body};
}

Motion make_landed_motion(BodyId body, UniverseTime epoch, const Vector3& body_fixed_position) {
  Motion motion = make_motion(body, epoch, {body_fixed_position, {}});
  motion.is_landed = true;
  return motion;
}

Vector3 get_surface_position(const Body& body, double latitude_deg, double longitude_deg) {
  const Rotation latitude = make_rotation(latitude_deg / 360);
  return rotate_about_z({latitude.cosine, 0, latitude.sine}, make_rotation(longitude_deg / 360)) *
         body.radius_m;
}

Vector3 to_body_fixed(const Body& body, UniverseTime time, const Vector3& inertial_position) {
  return rotate_about_z(inertial_position,
                        make_rotation(-body.rotation.get_phase(time - UniverseTime())));
}

}  // namespace subspace
