#pragma once

#include <cstdint>
#include <vector>

#include "index/filter.h"
#include "index/prepared_tube.h"

namespace subspace {

// What a query reads before it has to load the scene itself.
struct SceneSummary {
  uint64_t key = 0;
  TimeInterval interval;
  const PreparedTube* tube = nullptr;
};

// Probes of scenes around one body. Queries outnumber changes a hundred times, so the rows
// are sorted again after every few changes: into groups by radial range, and within each group by
// the end of the scene. A query then reads full blocks, and few that end before its time.
class ProbeTable {
 public:
  // It includes some erased rows.
  size_t get_row_count() const { return scenes_.size(); }

  // The table keeps `row_index` up to date until the row is erased.
  void insert_row(const Probe& probe, const SceneSummary& scene, uint32_t& row_index);
  void erase_row(uint32_t row_index);

  // Adds at least the rows that overlap `range`, and whose scenes end after `time`. They are
  // valid until the next change.
  void select_rows(const RadialRange& range, UniverseTime time, ProbeSelection& selection) const;

 private:
  static constexpr size_t kGroupBlockCount = 4;
  static constexpr size_t kGroupRowCount = kGroupBlockCount * kBlockRowCount;

  // Its bounds include the erased rows.
  struct Group {
    std::array<UniverseTime, kGroupBlockCount> end_times{};
    std::array<LaneMask, kGroupBlockCount> lanes{};
  };

  void append_row(const Probe& probe, const SceneSummary& scene, uint32_t& row_index);
  void record_change();
  void sort_rows();

  // Parallel. New rows are at the end, and an erased one has a null index.
  std::vector<SceneSummary> scenes_;
  std::vector<uint32_t*> row_indexes_;
  // kGroupBlockCount for each group.
  std::vector<ProbeBlock> blocks_;
  // Parallel.
  std::vector<Group> groups_;
  std::vector<RadialRange> group_ranges_;
  // Since the last sort_rows().
  size_t change_count_ = 0;
};

}  // namespace subspace
