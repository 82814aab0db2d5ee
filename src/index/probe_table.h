#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "index/filter.h"
#include "index/prepared_tube.h"

namespace subspace {

// What a query reads before it has to load the scene itself.
struct SceneSummary {
  uint64_t key = 0;
  TimeInterval interval;
  const PreparedTube* tube = nullptr;
};

using SceneCandidates = absl::InlinedVector<const SceneSummary*, 16>;

// Probes of scenes around one body, in a bounding volume hierarchy. A node is itself a probe, which
// contains the 16 below it, so the filters of the rows also prune the tree. Queries outnumber
// changes, so new rows stay outside the tree only until there are enough to pay for a rebuild.
class ProbeTable {
 public:
  size_t get_probe_count() const { return scenes_.size() - free_ids_.size(); }

  // Returns the id of the probe.
  uint32_t insert_probe(const Probe& probe, const SceneSummary& scene);
  void erase_probe(uint32_t id);

  // Appends at least the scenes that `query` meets. They are valid until the next change.
  void find_scenes(const BoundsQuery& query, SceneCandidates& candidates) const;

 private:
  // The direction from the body, and a logarithm of the distance.
  using Coordinates = std::array<float, 4>;

  struct Point {
    Coordinates coordinates;
    uint32_t id;
  };

  static void sort_points(std::span<Point> points);
  size_t get_sorted_row_count() const { return sorted_block_count_ * kBlockRowCount; }
  void rebuild_if_needed();
  void rebuild_tree();

  // Indexed by id.
  std::vector<SceneSummary> scenes_;
  std::vector<PhaseProbe> phases_;
  std::vector<Coordinates> coordinates_;
  std::vector<uint32_t> rows_;
  std::vector<uint32_t> free_ids_;

  // The first level has the probes: the sorted blocks, and then those of newer rows. Each further
  // level has a row for each sorted block of the level before it.
  std::vector<std::vector<BoundsBlock>> levels_{1};
  size_t sorted_block_count_ = 0;
  // Indexed by the row in the first level.
  std::vector<uint32_t> ids_;
  // Beyond the sorted blocks.
  std::vector<uint32_t> free_rows_;
  // The rows beyond the sorted blocks, and the erased rows within them.
  size_t change_count_ = 0;
};

}  // namespace subspace
