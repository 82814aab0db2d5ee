#pragma once

#include <array>
#include <vector>

#include "index/entry_source.h"
#include "index/quantized_leaf.h"

namespace subspace {

// A node of a k-d tree, with bounds on all entries below it. Its first child follows it directly.
struct alignas(64) KdNode {
  Vector3 get_low_corner() const { return {min_axis[0], min_axis[1], min_axis[2]}; }
  Vector3 get_high_corner() const { return {max_axis[0], max_axis[1], max_axis[2]}; }

  // Of get_tree_axis().
  std::array<float, 3> min_axis{kUnbounded, kUnbounded, kUnbounded};
  std::array<float, 3> max_axis{-kUnbounded, -kUnbounded, -kUnbounded};
  float min_distance = kUnbounded;
  float max_distance = 0;
  TimeInterval interval{kEndOfTime, UniverseTime(std::numeric_limits<int64_t>::min())};
  float max_tube_radius = 0;
  // Zero in an inner node.
  uint32_t entry_count = 0;
  uint32_t first_entry = 0;
  // The index of an inner node's second child, or of a leaf's QuantizedLeaf. In a file, the offset
  // of a packed leaf.
  uint32_t link = 0;
};

struct KdTree {
  bool may_meet(const Tube& query) const {
    return body == query.reference.body && interval.overlaps(query.interval);
  }

  BodyId body;
  bool is_landed = false;
  uint32_t root = 0;
  // That of the root.
  TimeInterval interval;
  // Only in memory, for equatorial orbits: a leaf's link, less this, indexes its AzimuthLeaf.
  std::optional<uint32_t> azimuth_offset;
};

struct SegmentArrays {
  std::vector<KdTree> trees;
  std::vector<KdNode> nodes;
  std::vector<QuantizedLeaf> leaves;
  std::vector<AzimuthLeaf> azimuth_leaves;
  // Parallel.
  std::vector<PhaseKey> phase_keys;
  std::vector<IndexEntry> entries;
};

// Copies `entries` into k-d trees over orbit normal (or body-fixed position), radial range and
// time.
SegmentArrays build_segment_arrays(const SolarSystem& system, const EntryPointers& entries);

}  // namespace subspace
