#include "index/orbit_band.h"

#include <algorithm>
#include <utility>

#include "orbit/written_state.h"

namespace subspace {
namespace {

// Covers rounding to floats, relative to a distance.
constexpr double kRounding = 2e-6;

float measure_tilt(const OrbitBand& first, const OrbitBand& second) {
  float square = 0;
  for (size_t axis = 0; axis < 3; ++axis) {
    const float difference = first.normal[axis] - second.normal[axis];
    square += difference * difference;
  }
  return std::sqrt(square);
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

class BandQuery {
 public:
  BandQuery(const SolarSystem& system, const Tube& tube)
      : tube_(tube), probes_(make_probes(PreparedTube(system, tube))) {
    for (const Probe& probe : probes_) range_.extend(get_radial_range(probe));
  }

  // The indexes of at least the bands that the tube meets, valid until the next call. Neither pass
  // branches on a band, since they are in no order.
  std::span<const uint32_t> find_bands(std::span<const OrbitBand> bands) {
    const auto low_m = static_cast<float>(range_.low);
    const auto high_m = static_cast<float>(range_.high);
    const auto end_ms = static_cast<float>(tube_.interval.end.value);
    const BodyId body = tube_.reference.body;
    index_buffer_.resize(std::max(index_buffer_.size(), bands.size()));
    const std::span indexes(index_buffer_);
    size_t count = 0;
    for (uint32_t index = 0; index < bands.size(); ++index) {
      const OrbitBand& band = bands[index];
      const int matches_body = int{band.body == body} | int{band.body == BodyId()};
      indexes[count] = index;
      count += matches_body & int{band.min_distance_m <= high_m} &
               int{low_m <= band.max_distance_m} & int{band.start_ms <= end_ms};
    }
    for (const uint32_t index : indexes.first(std::exchange(count, 0))) {
      int may_meet = 0;
      for (const Probe& probe : probes_) may_meet |= int{may_meet_plane(bands[index], probe)};
      indexes[count] = index;
      count += may_meet;
    }
    return indexes.first(count);
  }

 private:
  const Tube& tube_;
  std::vector<Probe> probes_;
  RadialRange range_;
  std::vector<uint32_t> index_buffer_;
};

}  // namespace

void OrbitBand::extend(const OrbitBand& other) {
  if (is_empty()) *this = other;
  const float min_start_ms = std::min(start_ms, other.start_ms);
  if (body != other.body) *this = make_unbounded_band({});
  start_ms = min_start_ms;
  min_distance_m = std::min(min_distance_m, other.min_distance_m);
  max_distance_m = std::max(max_distance_m, other.max_distance_m);
  max_tilt = std::max(max_tilt, other.max_tilt + measure_tilt(*this, other));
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

void BandTable::prefetch_indexes(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels) shards_[get_shard_index(vessel)].prefetch(vessel);
}

void BandTable::prefetch_bands(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels) shards_[get_shard_index(vessel)].prefetch_value(vessel);
}

void BandTable::extend_band(VesselId vessel, const OrbitBand& band) {
  DenseIdMap<VesselId, OrbitBand>& bands = shards_[get_shard_index(vessel)];
  const size_t old_size = bands.get_size();
  bands[vessel].extend(band);
  size_ += bands.get_size() - old_size;
}

void BandTable::erase_vessel(VesselId vessel) {
  shards_[get_shard_index(vessel)].erase(vessel);
  --size_;
}

VesselId BandTable::choose_next_vessel() {
  while (next_vessel_index_ >= shards_[next_shard_index_].get_size()) {
    next_shard_index_ = (next_shard_index_ + 1) % shards_.size();
    next_vessel_index_ = 0;
  }
  return shards_[next_shard_index_].get_ids()[next_vessel_index_++];
}

std::vector<VesselId> BandTable::find_vessels(const Tube& query,
                                              std::span<const ShardId> shards) const {
  BandQuery band_query(system_, query);
  std::vector<VesselId> vessels;
  for (const ShardId shard : shards) {
    const DenseIdMap<VesselId, OrbitBand>& bands = shards_[shard.value];
    for (const uint32_t index : band_query.find_bands(bands.get_values()))
      vessels.push_back(bands.get_ids()[index]);
  }
  return vessels;
}

}  // namespace subspace
