#include "checker/propagator.h"

#include <algorithm>
#include <limits>
#include <numbers>
#include <utility>

namespace subspace::checker {
namespace {

constexpr double kThrustSeconds = kThrustDurationMs / 1000.0;
constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Generous multiples of the differences between implementations that docs/orbits.md allows.
constexpr double kRoundingErrorMetres = 0.01;
constexpr double kRelativeDrift = 2e-14;
constexpr double kDriftAfterEscapeMetresPerSecond = 2e-5;

template <typename Integer>
Vector to_vector(const std::array<Integer, 3>& values, double divisor) {
  return {static_cast<double>(values[0]) / divisor, static_cast<double>(values[1]) / divisor,
          static_cast<double>(values[2]) / divisor};
}

StateVector to_state(const Motion& motion) {
  return {to_vector(motion.position, 1e3), to_vector(motion.velocity, 1e6)};
}

Motion round_to_motion(const StateVector& state, uint16_t body_id) {
  const auto round_vector = [](const Vector& vector) {
    return std::array<int64_t, 3>{std::llround(vector.x), std::llround(vector.y),
                                  std::llround(vector.z)};
  };
  return {.position = round_vector(state.position * 1e3),
          .velocity = round_vector(state.velocity * 1e6),
          .body_id = body_id};
}

double to_seconds(int64_t milliseconds) { return static_cast<double>(milliseconds) / 1000; }

StateVector rotate_with_body(const Vector& body_fixed, const Body& body, int64_t time) {
  if (body.rotation_period_s == 0) return {body_fixed, {}};
  const double rate = 2 * std::numbers::pi / body.rotation_period_s;
  const long double phase_ms =
      std::fmod(static_cast<long double>(time), 1000.0L * body.rotation_period_s);
  const Vector position = rotate_about_z(body_fixed, rate * static_cast<double>(phase_ms) / 1000);
  return {position, Vector{-position.y, position.x, 0} * rate};
}

}  // namespace

double get_max_thrust_offset(const Motion& motion, double seconds) {
  return to_vector(motion.thrust, 1e6).get_length() * kThrustSeconds *
         (kThrustSeconds / 2 + seconds);
}

std::vector<int64_t> list_leg_times(const v1::FlightPlan* plan, int64_t after, int64_t until) {
  std::vector<int64_t> times;
  if (plan == nullptr) return times;
  for (const v1::Leg& leg : plan->legs()) {
    if (leg.start_time() > after && leg.start_time() <= until) times.push_back(leg.start_time());
  }
  return times;
}

Location Propagator::locate(const Motion& motion, int64_t state_time, int64_t time) const {
  if (!has_body(motion.body_id) || time < state_time) return {.is_ambiguous = true};
  const Body& body = get_body(motion.body_id);
  const StateVector initial = to_state(motion);
  Location location{.body_id = motion.body_id, .error_m = kRoundingErrorMetres};
  if (motion.is_landed) {
    location.state = rotate_with_body(initial.position, body, time);
    return location;
  }

  const Conic conic(initial, body.mu);
  const double impact = conic.find_descent(body.radius_m).value_or(kInfinity);
  const double escape = body.parent_id == 0
                            ? kInfinity
                            : conic.find_ascent(body.sphere_of_influence_m).value_or(kInfinity);
  const double earliest = motion.has_thrust() ? kThrustSeconds : 0;
  const double event_ms = std::floor(1000 * std::max(std::min(impact, escape), earliest)) + 1;
  const auto elapsed_ms = static_cast<double>(time - state_time);
  const double seconds = std::min(elapsed_ms, event_ms) / 1000;
  location.state = conic.propagate(seconds);
  location.error_m += kRelativeDrift * (seconds * location.state.velocity.get_length() +
                                        100 * location.state.position.get_length());
  if (elapsed_ms >= event_ms && impact <= escape) {
    location.is_crashed = true;
  } else if (elapsed_ms >= event_ms) {
    const int64_t escape_time = std::min(state_time + static_cast<int64_t>(event_ms), time);
    location = locate_after_escape(body, location.state, escape_time, time);
  } else if (seconds <= kThrustSeconds) {
    const Vector thrust = to_vector(motion.thrust, 1e6);
    location.state.position = location.state.position + thrust * (seconds * seconds / 2);
    location.state.velocity = location.state.velocity + thrust * seconds;
  }
  location.is_ambiguous |= std::abs(elapsed_ms - event_ms) <= 2;
  return location;
}

Location Propagator::locate(const Motion& motion, int64_t state_time, const v1::FlightPlan* plan,
                            int64_t time) const {
  for (int index = plan == nullptr ? 0 : plan->legs_size(); index-- > 0;) {
    const v1::Leg& leg = plan->legs(index);
    if (leg.start_time() <= time) return locate(to_motion(leg.motion()), leg.start_time(), time);
  }
  return locate(motion, state_time, time);
}

Location Propagator::locate_coasting(Motion motion, int64_t state_time, const v1::FlightPlan* plan,
                                     int64_t time) const {
  if (!motion.has_thrust() || !list_leg_times(plan, state_time, time).empty())
    return locate(motion, state_time, plan, time);
  motion.thrust = {};
  Location location = locate(motion, state_time, time);
  const Location burnt_out =
      locate(motion, state_time, std::min(time, state_time + kThrustDurationMs + 1));
  location.is_ambiguous |= burnt_out.is_crashed || burnt_out.body_id != motion.body_id;
  return location;
}

StateVector Propagator::locate_body(const Body& body, int64_t time) const {
  const double parent_mu = get_body(body.parent_id).mu;
  const Motion motion = round_to_motion(body.compute_initial_state(parent_mu), body.parent_id);
  return Conic(to_state(motion), parent_mu).propagate(to_seconds(time));
}

Location Propagator::convert_to_frame(Location location, uint16_t body_id, int64_t time) const {
  if (!has_body(location.body_id) || !has_body(body_id)) return {.is_ambiguous = true};
  const auto add_orbit = [&](uint16_t& id, double sign) {
    const auto [position, velocity] = locate_body(get_body(id), time);
    location.state = {location.state.position + position * sign,
                      location.state.velocity + velocity * sign};
    location.error_m += 1 + kDriftAfterEscapeMetresPerSecond * to_seconds(time);
    id = get_body(id).parent_id;
  };
  // The table lists a parent before its children.
  for (uint16_t source_id = std::exchange(location.body_id, body_id); source_id != body_id;) {
    source_id > body_id ? add_orbit(source_id, 1) : add_orbit(body_id, -1);
  }
  return location;
}

bool Propagator::is_at_boundary(const Location& location, uint16_t body_id, int64_t time) const {
  const auto [parent_id, child_id] = std::minmax(location.body_id, body_id);
  if (!has_body(parent_id) || !has_body(child_id) || get_body(child_id).parent_id != parent_id)
    return false;
  const double distance_m = convert_to_frame(location, child_id, time).state.position.get_length();
  return std::abs(distance_m / get_body(child_id).sphere_of_influence_m - 1) <= 0.1;
}

Location Propagator::locate_after_escape(const Body& body, const StateVector& state,
                                         int64_t escape_time, int64_t time) const {
  const StateVector origin = locate_body(body, escape_time);
  const Motion motion = round_to_motion(
      {origin.position + state.position, origin.velocity + state.velocity}, body.parent_id);
  Location location = locate(motion, escape_time, time);
  // The body's own state is rounded too. Its phase error at the escape changes the new orbit.
  const double phase_error_m = kDriftAfterEscapeMetresPerSecond * to_seconds(escape_time);
  const double angular_rate = origin.velocity.get_length() / origin.position.get_length();
  location.error_m += 1 + phase_error_m +
                      (kDriftAfterEscapeMetresPerSecond + 3 * phase_error_m * angular_rate) *
                          to_seconds(time - escape_time);
  return location;
}

std::optional<Envelope> Propagator::find_envelope(const Motion& motion) const {
  if (!has_body(motion.body_id)) return std::nullopt;
  const StateVector state = to_state(motion);
  if (motion.is_landed) {
    const double radius = state.position.get_length();
    return Envelope{motion.body_id, {0, 0, 1}, state.position.z, state.position.z, radius, radius};
  }
  const Body& body = get_body(motion.body_id);
  const Conic conic(state, body.mu);
  const double momentum = conic.get_momentum().get_length();
  const bool is_bounded =
      conic.get_apoapsis() < (body.parent_id == 0 ? kInfinity : body.sphere_of_influence_m);
  if (!is_bounded || momentum == 0) return std::nullopt;
  const double margin = get_max_thrust_offset(motion, 0);
  return Envelope{
      motion.body_id, conic.get_momentum() * (1 / momentum), -margin,
      margin,         conic.get_periapsis() - margin,        conic.get_apoapsis() + margin};
}

}  // namespace subspace::checker
