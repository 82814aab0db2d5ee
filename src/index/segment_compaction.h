#pragma once

#include <vector>

#include "index/saved_index.h"

namespace subspace {

// Writes the segment files of a SavedIndex. Its methods block.
//
// Players write at all universe times at once, so every new file would meet every query. Merging
// two full files and splitting them at the median end time makes them disjoint. Repeated, this
// leaves a logarithmic number of files at any time, and no step holds more than two in memory.
struct SegmentCompactor {
  // Drops duplicates.
  Status add_entries(std::vector<IndexEntry> entries, SavedIndex& index);
  // Rewrites at most two segments. Returns false if none needs it.
  StatusOr<bool> compact_once(SavedIndex& index);

  const SolarSystem& system;
  FileSystem& files;
  size_t max_entry_count;
  UniverseTime floor;
  // Random, so that no name is used twice.
  uint64_t next_file_id;
};

}  // namespace subspace
