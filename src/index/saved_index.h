#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "index/segment_file.h"

// The durable part of a PastIndex: segment files, and a manifest that lists them.

namespace subspace {

// Identifies the entries that one source has produced up to some moment. The default matches none.
struct SourcePosition {
  friend bool operator==(const SourcePosition&, const SourcePosition&) = default;

  uint64_t sequence = 0;
  // Random, so that copies of a source that have diverged never share a position.
  uint64_t writer_id = 0;
};

using SourcePositions = std::map<VesselRange, SourcePosition>;

struct SavedSegment {
  bool is_live(VesselId vessel, UniverseTime end, UniverseTime floor) const {
    return end > floor && !is_in_any_range(vessel, erased_ranges);
  }

  std::shared_ptr<const SegmentFile> file;
  std::vector<VesselRange> erased_ranges;
};

struct SavedIndex {
  void erase_range(VesselRange range);

  std::vector<SavedSegment> segments;
  // The segments have all entries of each range up to its position, and possibly more.
  SourcePositions positions;
};

std::string make_segment_file_name(uint64_t file_id);

// The remaining functions block. The index is empty if `files` has no manifest.
StatusOr<SavedIndex> read_saved_index(FileSystem& files);
// Replaces the manifest, and removes every segment file that `index` lacks.
Status commit_saved_index(FileSystem& files, const SavedIndex& index);
// Call it on BackgroundQueue::kMaintenance, which creates and removes the files.
uint64_t measure_index_files(FileSystem& files);

}  // namespace subspace
