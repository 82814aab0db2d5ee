#pragma once

#include <span>
#include <vector>

#include "common/id_map.h"
#include "common/prefetch.h"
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
// The indexes of at least the bands that `query` meets.
std::vector<uint32_t> find_bands(const SolarSystem& system, std::span<const OrbitBand> bands,
                                 const Tube& query);

// Recently written vessels, each with a band and a value. The bands are contiguous, so a query
// scans thousands in microseconds. Insertion and erasure invalidate all entries.
template <typename Value>
class BandTable {
 public:
  struct Entry {
    OrbitBand& band;
    Value& value;
  };

  size_t get_size() const { return bands_.size(); }
  VesselId get_vessel(size_t index) const { return rows_[index].vessel; }

  // The first step, which waits for no load.
  void prefetch_indexes(std::span<const VesselId> vessels) const {
    for (const VesselId vessel : vessels) indexes_.prefetch(vessel);
  }

  void prefetch_vessels(std::span<const VesselId> vessels) const {
    prefetch_indexes(vessels);
    for (const VesselId vessel : vessels) {
      const uint32_t* index = indexes_.find(vessel);
      if (index == nullptr) continue;
      prefetch_object(&bands_[*index]);
      if constexpr (!std::is_empty_v<Value>) prefetch_object(&rows_[*index]);
    }
  }

  const Value* find_value(VesselId vessel) const {
    const uint32_t* index = indexes_.find(vessel);
    return index == nullptr ? nullptr : &rows_[*index].value;
  }

  // A new entry has an empty band.
  Entry find_or_insert(VesselId vessel) {
    if (const uint32_t* index = indexes_.find(vessel)) return {bands_[*index], rows_[*index].value};
    indexes_[vessel] = bands_.size();
    rows_.push_back({vessel});
    return {bands_.emplace_back(), rows_.back().value};
  }

  void erase_vessel(VesselId vessel) {
    const uint32_t index = *indexes_.find(vessel);
    indexes_[rows_.back().vessel] = index;
    indexes_.erase(vessel);
    bands_[index] = bands_.back();
    bands_.pop_back();
    if (index + 1 < rows_.size()) rows_[index] = std::move(rows_.back());
    rows_.pop_back();
  }

  std::vector<VesselId> find_vessels(const SolarSystem& system, const Tube& query) const {
    std::vector<VesselId> vessels;
    for (const uint32_t index : find_bands(system, bands_, query))
      vessels.push_back(rows_[index].vessel);
    return vessels;
  }

 private:
  struct VesselRow {
    VesselId vessel;
    [[no_unique_address]] Value value{};
  };

  // Parallel.
  std::vector<OrbitBand> bands_;
  std::vector<VesselRow> rows_;
  IdMap<VesselId, uint32_t> indexes_;
};

}  // namespace subspace
