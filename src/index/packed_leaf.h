#pragma once

#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "index/segment_builder.h"

namespace subspace {

// The form of a leaf in a file, a third of its size in memory: for each entry its bounds, as cells
// of a grid over the bounds of the leaf, and then the entries in a variable-length code.

void append_packed_leaf(std::string& output, const SolarSystem& system, const KdNode& leaf,
                        const SegmentArrays& arrays);

class PackedLeaf {
 public:
  // `bytes` starts with the output of append_packed_leaf() for `leaf`.
  PackedLeaf(const KdNode& leaf, std::string_view bytes) : leaf_(leaf), bytes_(bytes) {}

  void prefetch_bounds() const;
  void append_all_entries(std::vector<IndexEntry>& output) const;
  // Appends at least the entries that overlap `interval` and `distance`, and whose axis is only in
  // boxes for which may_meet_axes(low corner, high corner) holds.
  void append_candidates(TimeInterval interval, RadialRange distance,
                         absl::FunctionRef<bool(const Vector3&, const Vector3&)> may_meet_axes,
                         EntryPointers& output, DecodedEntries& storage) const;

 private:
  void visit_selected(const auto& is_selected, const auto& visit_entry) const;

  const KdNode& leaf_;
  std::string_view bytes_;
};

}  // namespace subspace
