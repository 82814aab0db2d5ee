#include "index/orbit_band.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

// Covers rounding to floats, relative to a distance.
constexpr double kRounding = 2e-6;

Vector3 get_normal(const OrbitBand& band) {
  return {band.normal[0], band.normal[1], band.normal[2]};
}

bool may_meet_plane(const OrbitBand& band, const Probe& probe) {
  using enum ProbeColumn;
  const auto& [x, y, z] = band.normal;
  const float height_m = x * probe[kCentreX] + y * probe[kCentreY] + z * probe[kCentreZ];
  const float change_m = x * probe[kHalfChordX] + y * probe[kHalfChordY] + z * probe[kHalfChordZ];
  return std::abs(height_m - band.height_m) <=
         std::abs(change_m) + probe[kChordMargin] + band.margin_m +
             (band.max_tilt + float{kRounding}) * (probe[kDistance] + probe[kDistanceMargin]);
}

}  // namespace

void OrbitBand::extend(const OrbitBand& other) {
  if (is_empty()) *this = other;
  const float min_start_ms = std::min(start_ms, other.start_ms);
  if (body != other.body) *this = make_unbounded_band({});
  start_ms = min_start_ms;
  min_distance_m = std::min(min_distance_m, other.min_distance_m);
  max_distance_m = std::max(max_distance_m, other.max_distance_m);
  max_tilt =
      std::max<float>(max_tilt, other.max_tilt + norm(get_normal(other) - get_normal(*this)));
  margin_m = std::max(margin_m, other.margin_m + std::abs(other.height_m - height_m));
}

OrbitBand make_unbounded_band(UniverseTime stamp) {
  return {.min_distance_m = 0,
          .max_distance_m = kUnbounded,
          .start_ms = static_cast<float>(stamp.value)};
}

OrbitBand make_orbit_band(const SolarSystem& system, const Motion& motion, UniverseTime stamp) {
  const Body& body = system.get_body(motion.body);
  const Conic conic = make_conic(body, motion);
  const auto& [position, velocity] = conic.get_initial_state();
  OrbitBand band{.body = motion.body, .start_ms = static_cast<float>(stamp.value)};
  RadialRange range{norm(position), norm(position)};
  if (motion.is_landed) {
    band.normal = {0, 0, 1};
    band.height_m = static_cast<float>(position.z);
  } else {
    range = {conic.get_periapsis(), conic.get_apoapsis()};
    if (body.has_parent() && range.high * (1 + kRounding) >= body.sphere_of_influence_m)
      return make_unbounded_band(stamp);
    // A radial orbit has no plane, and keeps a zero normal.
    const Vector3 momentum = conic.get_angular_momentum();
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

std::vector<uint32_t> find_bands(const SolarSystem& system, std::span<const OrbitBand> bands,
                                 const Tube& query) {
  const std::vector<Probe> probes = make_probes(PreparedTube(system, query));
  RadialRange range;
  for (const Probe& probe : probes) range.extend(get_radial_range(probe));

  // Neither pass branches on a band, since they are in no order.
  const auto low_m = static_cast<float>(range.low);
  const auto high_m = static_cast<float>(range.high);
  const auto end_ms = static_cast<float>(query.interval.end.value);
  const BodyId body = query.reference.body;
  std::vector<uint32_t> indexes(bands.size());
  size_t count = 0;
  for (uint32_t index = 0; index < bands.size(); ++index) {
    const OrbitBand& band = bands[index];
    const int matches_body = int{band.body == body} | int{band.body == BodyId()};
    indexes[count] = index;
    count += matches_body & int{band.min_distance_m <= high_m} & int{low_m <= band.max_distance_m} &
             int{band.start_ms <= end_ms};
  }
  for (const uint32_t index : std::span(indexes).first(std::exchange(count, 0))) {
    int may_meet = 0;
    for (const Probe& probe : probes) may_meet |= int{may_meet_plane(bands[index], probe)};
    indexes[count] = index;
    count += may_meet & int{!bands[index].is_empty()};
  }
  indexes.resize(count);
  return indexes;
}

}  // namespace subspace
