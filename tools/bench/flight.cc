#include "bench/flight.h"

#include <algorithm>
#include <numbers>

namespace subspace::bench {
namespace {

constexpr double kMaxHomeOffsetM = 800;
constexpr double kMaxDriftM = 10'000;
constexpr double kDrivingTurnRateRadS = 0.1;
// Bounds the speed of a burn that hardly turns.
constexpr double kMinSteeringRateRadS = 0.01;
constexpr double kApproachTimeS = 60;
constexpr double kResponseTimeS = 2;
constexpr double kThrottleNoise = 0.05;
constexpr double kAttitudeNoise = 0.01;
// About 1 km of drift per week: a ship stays at its site through a warp, but not for years.
constexpr double kMaxParkingErrorMS = 1e-3;
constexpr double kDrivingRadiusM = 100;

Vector3 limit_length(const Vector3& vector, double max_length) {
  const double length = norm(vector);
  return length > max_length ? vector * (max_length / length) : vector;
}

int32_t to_micrometres(double metres) { return static_cast<int32_t>(metres * 1e6); }

}  // namespace

Motion advance_motion(Motion motion, UniverseTime time) {
  if (!motion.is_landed) {
    return make_motion(motion.body, time, propagate(SolarSystem::get_built_in(), motion, time));
  }
  motion.epoch = time;
  return motion;
}

Flight::Flight(const Site& site, UniverseTime time, Random random)
    : site_(&site), random_(random), heading_rad_(random_.draw_symmetric(std::numbers::pi)) {
  move_to_site(site, time);
}

uint64_t Flight::draw_attitude() {
  const Vector3 axis =
      Vector3{0, 0, std::sin(heading_rad_ / 2)} + random_.draw_vector(kAttitudeNoise);
  const double scalar = std::cos(heading_rad_ / 2);
  const double scale = 32767 / std::sqrt(dot(axis, axis) + scalar * scalar);
  uint64_t attitude = 0;
  for (const double component : {scalar, axis.z, axis.y, axis.x}) {
    attitude = attitude << 16 | static_cast<uint16_t>(static_cast<int16_t>(component * scale));
  }
  return attitude;
}

bool Flight::has_left_site(UniverseTime time) const {
  return norm(get_state(time).position - site_->get_state(time).position) > kMaxDriftM;
}

// The ship steers toward a velocity that keeps turning, so it thrusts throughout and stays in view.
void Flight::apply_thrust(UniverseTime time, double acceleration_m_s2, double turn_rate_rad_s,
                          double remaining_s) {
  if (motion_.is_landed) turn_rate_rad_s = kDrivingTurnRateRadS;
  heading_rad_ += turn_rate_rad_s * std::min(to_seconds(time - motion_.epoch), 1.0);
  const Vector3 heading{std::cos(heading_rad_), std::sin(heading_rad_), 0};
  if (motion_.is_landed) return park_ship(time, home_offset_ + heading * kDrivingRadiusM);

  const StateVector state = get_state(time);
  const StateVector centre = site_->get_state(time);
  const Vector3 approach = (centre.position + home_offset_ - state.position) * (1 / kApproachTimeS);
  const Vector3 relative_velocity = limit_length(
      approach + heading * (acceleration_m_s2 / std::max(turn_rate_rad_s, kMinSteeringRateRadS)),
      acceleration_m_s2 * remaining_s);
  const Vector3 velocity_error = centre.velocity + relative_velocity - state.velocity;
  const Vector3 thrust = limit_length(velocity_error * (1 / kResponseTimeS), acceleration_m_s2) +
                         random_.draw_vector(kThrottleNoise * acceleration_m_s2);
  motion_ = make_motion(motion_.body, time, state);
  motion_.thrust_um_s2 = {to_micrometres(thrust.x), to_micrometres(thrust.y),
                          to_micrometres(thrust.z)};
}

void Flight::cut_engine(UniverseTime time) {
  if (motion_.is_landed) return coast_to(time);
  if (has_left_site(time)) return move_to_site(*site_, time);
  park_ship(time, get_state(time).position - site_->get_state(time).position);
}

void Flight::move_to_site(const Site& site, UniverseTime time) {
  site_ = &site;
  home_offset_ = random_.draw_vector(kMaxHomeOffsetM);
  park_ship(time, home_offset_);
}

StateVector Flight::get_state(UniverseTime time) const {
  return propagate(SolarSystem::get_built_in(), motion_, time);
}

void Flight::park_ship(UniverseTime time, const Vector3& offset) {
  motion_ = site_->make_parked_motion(time, offset, random_.draw_symmetric(kMaxParkingErrorMS));
}

}  // namespace subspace::bench
