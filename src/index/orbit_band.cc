#include "index/orbit_band.h"

#include <algorithm>

#include "orbit/written_state.h"

namespace subspace {
namespace {

// Covers rounding to floats, relative to a distance.
constexpr double kRounding = 2e-6;

}  // namespace

bool may_meet_plane(const OrbitBand& band, const Probe& probe) {
  using enum ProbeColumn;
  const auto& [x, y, z] = band.normal;
  const float height_m = x * probe[kCentreX] + y * probe[kCentreY] + z * probe[kCentreZ];
  const float change_m = x * probe[kHalfChordX] + y * probe[kHalfChordY] + z * probe[kHalfChordZ];
  return std::abs(height_m - band.height_m) <=
         std::abs(change_m) + probe[kChordMargin] + band.margin_m +
             (band.max_tilt + float{kRounding}) * (probe[kDistance] + probe[kDistanceMargin]);
}

void OrbitBand::extend(const OrbitBand& other) {
  if (is_empty()) *this = other;
  const float min_start_ms = std::min(start_ms, other.start_ms);
  if (body != other.body) *this = make_unbounded_band({});
  start_ms = min_start_ms;
  min_distance_m = std::min(min_distance_m, other.min_distance_m);
  max_distance_m = std::max(max_distance_m, other.max_distance_m);
  max_tilt = std::max(max_tilt, other.max_tilt + std::sqrt(measure_squared_tilt(other)));
  margin_m = std::max(margin_m, other.margin_m + std::abs(other.height_m - height_m));
}

OrbitBand make_unbounded_band(UniverseTime stamp) {
  return {.min_distance_m = 0,
          .max_distance_m = kUnbounded,
          .start_ms = static_cast<float>(stamp.value)};
}

OrbitBand make_orbit_band(const SolarSystem& system, const Motion& motion, UniverseTime stamp) {
  const Body& body = system.get_body(motion.body);
  const auto [position, velocity] = get_written_state(motion);
  const double distance_m = norm(position);
  OrbitBand band{.body = motion.body, .start_ms = static_cast<float>(stamp.value)};
  RadialRange range{distance_m, distance_m};
  if (motion.is_landed) {
    band.normal = {0, 0, 1};
    band.height_m = static_cast<float>(position.z);
  } else {
    const Vector3 momentum = cross(position, velocity);
    const double inverse_mu = 1 / body.mu;
    const double semi_latus_rectum = dot(momentum, momentum) * inverse_mu;
    const double inverse_axis = 2 / distance_m - dot(velocity, velocity) * inverse_mu;
    // Cheaper than Conic's form. Its cancellation on a circular orbit is far below kRounding.
    const double eccentricity = std::sqrt(std::max(1 - semi_latus_rectum * inverse_axis, 0.));
    range = {semi_latus_rectum / (1 + eccentricity),
             inverse_axis > 0 ? (1 + eccentricity) / inverse_axis : kUnbounded};
    if (body.has_parent() && range.high * (1 + kRounding) >= body.sphere_of_influence_m)
      return make_unbounded_band(stamp);
    // A radial orbit has no plane, and keeps a zero normal.
    if (dot(momentum, momentum) > 1e-14 * dot(position, position) * dot(velocity, velocity)) {
      const auto [x, y, z] = momentum * (1 / norm(momentum));
      band.normal = {static_cast<float>(x), static_cast<float>(y), static_cast<float>(z)};
    }
    band.margin_m = static_cast<float>(get_max_thrust_displacement(motion));
  }
  band.min_distance_m = static_cast<float>(range.low * (1 - kRounding) - band.margin_m);
  band.max_distance_m = static_cast<float>(
      std::min<double>(range.high * (1 + kRounding) + band.margin_m, kUnbounded));
  return band;
}

OrbitBand pad_orbit_band(OrbitBand band, const Motion& motion) {
  constexpr double kBurnDurationS = 1;
  // For the noise of a coasting vessel's states.
  constexpr double kMinSpeedChangeMS = 0.1;
  constexpr double kMaxRelativeChange = 0.005;
  // A relative change of speed moves the opposite side of a circular orbit by this multiple.
  constexpr float kApsisFactor = 4;
  // For a vessel that drives, or changes its throttle.
  constexpr float kPaddingM = 50;
  if (band.body == BodyId()) return band;
  const double speed_change_m_s =
      norm(to_vector(motion.thrust_um_s2, 1e-6)) * kBurnDurationS + kMinSpeedChangeMS;
  const double speed_m_s = norm(to_vector(motion.velocity_um_s, 1e-6));
  const auto change = static_cast<float>(
      motion.is_landed ? 0 : std::min(speed_change_m_s / speed_m_s, kMaxRelativeChange));
  band.min_distance_m -= kApsisFactor * change * std::abs(band.min_distance_m) + kPaddingM;
  band.max_distance_m =
      std::min(band.max_distance_m * (1 + kApsisFactor * change) + kPaddingM, kUnbounded);
  band.max_tilt += change;
  band.margin_m += kPaddingM;
  return band;
}

}  // namespace subspace
