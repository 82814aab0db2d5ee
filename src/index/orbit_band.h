#pragma once

#include <span>
#include <vector>

#include "common/dense_id_map.h"
#include "common/slot.h"
#include "index/probe.h"

namespace subspace {

// A region that contains some motions from their stamps on: a range of distances from a body, near
// a plane. It costs a few nanoseconds to make and to test, and the states of one burn share a
// narrow one.
struct OrbitBand {
  bool is_empty() const { return min_distance_m > max_distance_m; }
  void extend(const OrbitBand& other);

  // Zero if the region may be anywhere.
  BodyId body;
  float min_distance_m = kUnbounded;
  float max_distance_m = -kUnbounded;
  // Each point x has |normal . x - height_m| <= max_tilt |x| + margin_m.
  std::array<float, 3> normal{};
  float height_m = 0;
  float max_tilt = 0;
  float margin_m = 0;
  // The earliest stamp. Rounding to a float preserves the order of times, but may make them equal.
  float start_ms = kUnbounded;
};

OrbitBand make_unbounded_band(UniverseTime stamp);
OrbitBand make_orbit_band(const SolarSystem& system, const Motion& motion, UniverseTime stamp);

// Recently written vessels, each with a band. The bands of a shard are contiguous, so a query scans
// thousands in microseconds.
class BandTable {
 public:
  BandTable(const SolarSystem& system, uint32_t shard_count)
      : system_(system), shards_(shard_count) {}

  size_t get_size() const { return size_; }

  // The first waits for no load, and the second for those of the first.
  void prefetch_indexes(std::span<const VesselId> vessels) const;
  void prefetch_bands(std::span<const VesselId> vessels) const;

  // Inserts `vessel` if it is absent.
  void extend_band(VesselId vessel, const OrbitBand& band);
  // `vessel` is present.
  void erase_vessel(VesselId vessel);
  // Successive calls cycle through the table, which must not be empty.
  VesselId choose_next_vessel();

  // At least the vessels of `shards` whose bands `query` meets.
  std::vector<VesselId> find_vessels(const Tube& query, std::span<const ShardId> shards) const;

 private:
  size_t get_shard_index(VesselId vessel) const {
    return get_shard(get_slot(vessel), shards_.size()).value;
  }

  const SolarSystem& system_;
  std::vector<DenseIdMap<VesselId, OrbitBand>> shards_;
  size_t size_ = 0;
  size_t next_shard_index_ = 0;
  size_t next_vessel_index_ = 0;
};

}  // namespace subspace
