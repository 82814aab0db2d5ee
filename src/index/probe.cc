#include "index/probe.h"

#include <algorithm>
#include <numeric>

namespace subspace {
namespace {

using enum ProbeColumn;

// Enough for a flyby at the highest valid speed.
constexpr size_t kMaxProbeCount = 256;
// In radians. The margin around the chord grows with the square of the arc.
constexpr double kMaxHalfArc = 0.2;
// Cover the rounding of the filters' float arithmetic: relative to a distance, and in radians.
constexpr double kDistanceRounding = 2e-6;
constexpr double kAngleRounding = 2e-5;

// The reference of a tube from `half_duration_s` before `middle_time` until as long after it.
struct Arc {
  UniverseTime middle_time;
  double half_duration_s = 0;
  StateVector state;
  MotionBounds bounds;
};

RadialRange bound_distance(const PreparedTube& tube, const Arc& arc) {
  const double distance = norm(arc.state.position);
  if (tube.get_tube().reference.is_landed) return {distance, distance};
  // The second derivative of the distance is gravity * eccentricity * cos(true anomaly).
  const double acceleration =
      arc.bounds.max_acceleration * norm(tube.get_conic().get_eccentricity_vector());
  const double speed = std::abs(dot(arc.state.position, arc.state.velocity)) / distance;
  const double change = (speed + acceleration * arc.half_duration_s / 2) * arc.half_duration_s;
  return {std::max(distance - change, arc.bounds.min_distance_m), distance + change};
}

void set_azimuth(Probe& probe, const Vector3& position, double min_distance) {
  const Vector3 angular_velocity = probe.get_vector(kAngularVelocityX);
  const double normal_z = angular_velocity.z / norm(angular_velocity);
  probe[kAzimuth] = std::atan2(position.y, position.x);
  probe[kAzimuthRate] = norm(angular_velocity);
  // The last term is the difference between the azimuth and the longitude at the middle time.
  probe[kAzimuthMargin] = compute_azimuth_margin(normal_z, probe[kTubeRadius], min_distance) +
                          probe[kAngleMargin] + (1 - normal_z);
}

Probe make_probe(const PreparedTube& tube, const Arc& arc, double tube_radius) {
  const auto& [position, velocity] = arc.state;
  const double half_square_s2 = arc.half_duration_s * arc.half_duration_s / 2;
  const RadialRange distance = bound_distance(tube, arc);
  const double radius = (tube_radius + kContactToleranceM) * (1 + kDistanceRounding) +
                        kDistanceRounding * distance.high;

  Probe probe;
  probe.phase_factor = static_cast<double>(arc.middle_time.value);
  probe.set_vector(kCentreX, position);
  probe.set_vector(kHalfChordX, velocity * arc.half_duration_s);
  probe[kChordMargin] = radius + arc.bounds.max_acceleration * half_square_s2;
  probe[kDistance] = (distance.low + distance.high) / 2;
  probe[kDistanceMargin] = radius + (distance.high - distance.low) / 2;
  probe[kHalfDuration] = arc.half_duration_s;
  probe[kTubeRadius] = radius;
  probe[kInverseMinDistance] = 1 / distance.low;

  const Vector3 spin{0, 0, tube.get_body().rotation_rad_s};
  const Vector3 momentum = cross(position, velocity);
  const Vector3 fastest = momentum * (1 / (distance.low * distance.low));
  const Vector3 slowest = momentum * (1 / (distance.high * distance.high));
  probe.set_vector(kDirectionX, position * (1 / norm(position)));
  probe.set_vector(kAngularVelocityX,
                   tube.get_tube().reference.is_landed ? spin : (fastest + slowest) * 0.5);
  probe[kAngleMargin] = norm(fastest - slowest) / 2 * arc.half_duration_s + kAngleRounding;
  probe[kAzimuthMargin] = kUnbounded;
  if (!tube.get_tube().reference.is_landed) set_azimuth(probe, position, distance.low);

  // Measured from the point that rotates with the body and meets the reference at the middle time.
  probe.set_vector(kSurfaceX, to_body_fixed(tube.get_body(), arc.middle_time, position));
  probe[kSurfaceRadius] = probe[kChordMargin] +
                          norm(velocity - cross(spin, position)) * arc.half_duration_s +
                          dot(spin, spin) * norm(position) * half_square_s2;
  return probe;
}

// Returns false if `interval` cannot be covered within kMaxProbeCount.
bool append_probes(const PreparedTube& tube, TimeInterval interval, std::vector<Probe>& probes) {
  Arc arc{.middle_time = UniverseTime(std::midpoint(interval.start.value, interval.end.value))};
  arc.half_duration_s = to_seconds(arc.middle_time - interval.start);
  arc.state = tube.get_state(arc.middle_time);
  arc.bounds = tube.compute_bounds(arc.state);
  if (arc.half_duration_s <= arc.bounds.horizon_s &&
      norm(arc.state.velocity) * arc.half_duration_s < kMaxHalfArc * norm(arc.state.position)) {
    probes.push_back(make_probe(tube, arc, get_effective_radius(tube.get_tube(), interval.start)));
    probes.back()[kStartTime] = static_cast<float>(interval.start.value);
    probes.back()[kEndTime] = static_cast<float>(interval.end.value);
    return probes.size() <= kMaxProbeCount;
  }
  return arc.middle_time > interval.start &&
         append_probes(tube, {interval.start, arc.middle_time}, probes) &&
         append_probes(tube, {arc.middle_time, interval.end}, probes);
}

}  // namespace

std::vector<Probe> make_probes(const PreparedTube& tube) {
  const TimeInterval interval = tube.get_tube().interval;
  std::vector<Probe> probes;
  if (interval.is_empty() || append_probes(tube, interval, probes)) return probes;
  return {make_shell_probe()};
}

bool may_meet_orbit(const Body& body, const Tube& tube, const Probe& probe) {
  if (tube.reference.is_landed) return true;
  const Conic conic = make_conic(body, tube.reference);
  const double radius_m = get_effective_radius(tube, tube.interval.start);
  const double margin_m = probe[kChordMargin] + radius_m;
  const Vector3 centre = probe.get_vector(kCentreX);
  const Vector3 half_chord = probe.get_vector(kHalfChordX);

  // The chord is centre + fraction * half_chord. These are the fractions near the plane.
  const Vector3 normal = get_orbit_normal(conic);
  const double height_m = dot(normal, centre);
  const double climb_m = dot(normal, half_chord);
  if (std::abs(height_m) > std::abs(climb_m) + margin_m) return false;
  const auto find_fraction = [&](double sign) {
    return climb_m == 0 ? sign : std::clamp((sign * margin_m - height_m) / climb_m, -1., 1.);
  };
  const double first = find_fraction(-1);
  const double last = find_fraction(1);

  // Every point r of a conic satisfies |r| + e . r = semi-latus rectum.
  const Vector3 eccentricity = conic.get_eccentricity_vector();
  const Vector3 momentum = conic.get_angular_momentum();
  const double slope_m = dot(eccentricity, half_chord);
  const double residual_m = probe[kDistance] + dot(eccentricity, centre) +
                            slope_m * (first + last) / 2 - dot(momentum, momentum) / body.mu;
  return std::abs(residual_m) <= probe[kDistanceMargin] + radius_m +
                                     std::abs(slope_m * (last - first) / 2) +
                                     norm(eccentricity) * margin_m;
}

Probe make_shell_probe(RadialRange distances) {
  Probe probe;
  for (const ProbeColumn margin :
       {kChordMargin, kAngleMargin, kSurfaceRadius, kAzimuthMargin, kEndTime})
    probe[margin] = kUnbounded;
  probe[kStartTime] = -kUnbounded;
  probe[kDistance] = (distances.low + distances.high) / 2;
  probe[kDistanceMargin] =
      (distances.high - distances.low) / 2 + kDistanceRounding * distances.high;
  return probe;
}

}  // namespace subspace
