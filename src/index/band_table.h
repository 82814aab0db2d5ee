#pragma once

#include <vector>

#include "common/hash_map.h"
#include "common/id_map.h"
#include "common/prefetch_pipeline.h"
#include "index/orbit_band.h"

namespace subspace {

// Recently written vessels, each with a band. Bands with similar radial ranges around one body are
// contiguous, and a query scans only the shells that it overlaps.
class BandTable {
 public:
  explicit BandTable(const SolarSystem& system)
      : system_(system), ranges_by_body_(system.get_bodies().size() + 1) {}

  size_t get_size() const { return entries_.get_size(); }
  bool contains(VesselId vessel) const { return entries_.find(vessel) != nullptr; }

  // Stage 0 suffices for covers_band(), and the changes need both stages.
  void prefetch_band(VesselId vessel, PrefetchStage stage) const;
  // Whether the band of `vessel` contains `band`.
  bool covers_band(VesselId vessel, const OrbitBand& band) const {
    const Entry* entry = entries_.find(vessel);
    return entry != nullptr && entry->band.contains(band);
  }

  // Inserts `vessel` if it is absent.
  void extend_band(VesselId vessel, const OrbitBand& band);
  // Inserts `vessel` too if it is absent.
  void replace_band(VesselId vessel, const OrbitBand& band);
  // `vessel` is present.
  void erase_vessel(VesselId vessel);
  // Successive calls cycle through the table, which must not be empty.
  VesselId choose_next_vessel();

  // At least the vessels whose bands `query` meets.
  std::vector<VesselId> find_vessels(const Tube& query) const {
    return find_vessels(query.reference.body, make_probes(PreparedTube(system_, query)));
  }
  // The same for a query around `body` that `probes` cover.
  std::vector<VesselId> find_vessels(BodyId body, std::span<const Probe> probes) const;

 private:
  struct Shell {
    // Parallel.
    std::vector<OrbitBand> bands;
    std::vector<VesselId> vessels;
    uint64_t key = 0;
  };

  struct ShellRange {
    float min_distance_m;
    float max_distance_m;
    uint32_t shell_index;
  };

  struct Address {
    uint32_t shell_index;
    uint32_t row_index;
  };

  // With its key, it takes one cache line.
  struct Entry {
    Address address;
    // The same as in the shell.
    OrbitBand band;
  };

  void insert_vessel(VesselId vessel, const OrbitBand& band);

  const SolarSystem& system_;
  // An empty shell stays. A body has about 2,000 at most, and usually tens.
  std::vector<Shell> shells_;
  HashMap<uint64_t, uint32_t> shell_indexes_;
  // Index zero is for the bands that may be anywhere.
  std::vector<std::vector<ShellRange>> ranges_by_body_;
  IdMap<VesselId, Entry> entries_;
  Address next_chosen_address_{};
};

}  // namespace subspace
