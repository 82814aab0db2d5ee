#include "index/orbit_key.h"

#include "index/prepared_tube.h"
#include "orbit/elementary.h"

namespace subspace {
namespace {

using enum KeyColumn;

// Above this the mean longitude says little, and kPhaseErrorPerTurn does not hold.
constexpr double kMaxPhasedEccentricity = 0.9;
// Above this the filters' products could overflow a float.
constexpr double kMaxFilteredEccentricity = 1e6;

void set_phase(OrbitKey& key, const Conic& conic, double mu, double eccentricity,
               UniverseTime epoch) {
  const auto& [position, velocity] = conic.get_initial_state();
  // The axes of the plane, as filter_by_phase() derives them from the rounded normal.
  const Vector3 normal = key.get_vector(kAxisX);
  const double sign = std::copysign(1., normal.z);
  const double scale = normal.x / (1 + std::abs(normal.z));
  const Vector3 first_axis{1 - normal.x * scale, -normal.y * scale, -sign * normal.x};
  const double x = dot(position, first_axis);
  const double y = dot(position, cross(normal, first_axis));

  // With E the eccentric anomaly, the true anomaly exceeds E by 2 atan2(e sin E, adjacent), and E
  // exceeds the mean anomaly by e sin E. The first difference is applied as a rotation of (x, y).
  const double distance = norm(position);
  const double beta = 2 * mu / distance - dot(velocity, velocity);
  const double root = std::sqrt(beta) / mu;
  const double e_sin = dot(position, velocity) * root;
  const double adjacent = std::sqrt(1 - eccentricity * eccentricity) + distance * beta / mu;
  const Vector3 rotated =
      rotate_about_z({x, y, 0}, {adjacent * adjacent - e_sin * e_sin, -2 * adjacent * e_sin});
  // The key holds a float, and atan2 of doubles costs several times as much.
  const double longitude =
      std::atan2(static_cast<float>(rotated.y), static_cast<float>(rotated.x)) - e_sin;

  key.phase_factor = beta * root * (1e-3 / kTwoPi);
  const double turns = key.phase_factor * static_cast<double>(epoch.value);
  key[kMeanLongitude] = longitude * (1 / kTwoPi) - (turns - std::floor(turns));
  // The equation of the centre is at most 2 asin(e), which is at most 2 e + 1.15 e^3.
  key[kLongitudeMargin] = eccentricity * (2 + 1.15 * eccentricity * eccentricity) +
                          std::abs(turns) * kPhaseErrorPerTurn;
}

}  // namespace

Vector3 get_orbit_normal(const Conic& conic) {
  const auto& [position, velocity] = conic.get_initial_state();
  const Vector3 momentum = conic.get_angular_momentum();
  if (dot(momentum, momentum) <= 1e-14 * dot(position, position) * dot(velocity, velocity))
    return {};
  return momentum * (1 / norm(momentum));
}

OrbitKey make_orbit_key(const SolarSystem& system, const Tube& tube) {
  const Body& body = system.get_body(tube.reference.body);
  const Conic conic = make_conic(body, tube.reference);
  const auto& [position, velocity] = conic.get_initial_state();
  OrbitKey key;
  key[kTubeRadius] = get_effective_radius(tube, tube.interval.start);
  if (tube.reference.is_landed) {
    key.set_vector(kAxisX, position);
    return key;
  }

  key[kLongitudeMargin] = key[kAzimuthMargin] = kTwoPi;
  const Vector3 eccentricity_vector = conic.get_eccentricity_vector();
  const double eccentricity = norm(eccentricity_vector);
  if (eccentricity > kMaxFilteredEccentricity) {
    key[kTubeRadius] = kUnbounded;
    return key;
  }
  const Vector3 momentum = conic.get_angular_momentum();
  key.set_vector(kAxisX, get_orbit_normal(conic));
  key.set_vector(kEccentricityX, eccentricity_vector);
  key[kEccentricity] = eccentricity;
  key[kSemiLatusRectum] = dot(momentum, momentum) / body.mu;
  if (eccentricity > kMaxPhasedEccentricity) return key;
  set_phase(key, conic, body.mu, eccentricity, tube.reference.epoch);
  const double periapsis = key[kSemiLatusRectum] / (1 + eccentricity);
  key[kAzimuthMargin] =
      key[kLongitudeMargin] + compute_azimuth_margin(key[kAxisZ], key[kTubeRadius], periapsis);
  return key;
}

RadialRange get_radial_range(const OrbitKey& key, bool is_landed) {
  // Covers the rounding of the key to floats.
  constexpr double kRounding = 1e-6;
  const double eccentricity = key[kEccentricity] * (1 + kRounding) + kRounding;
  const double semi_latus_rectum = is_landed ? norm(key.get_vector(kAxisX)) : key[kSemiLatusRectum];
  return {
      semi_latus_rectum / (1 + eccentricity) - key[kTubeRadius],
      eccentricity < 1 ? semi_latus_rectum / (1 - eccentricity) + key[kTubeRadius] : kUnbounded};
}

}  // namespace subspace
