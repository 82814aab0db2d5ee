#include "index/segment.h"

#include <algorithm>

#include "index/filter.h"
#include "index/leaf_search.h"

namespace subspace {
namespace {

KeySelection select_leaf_rows(const SegmentArrays& arrays, std::span<const KdNode* const> leaves) {
  KeySelection selection;
  for (const KdNode* leaf : leaves) {
    for (size_t row = 0; row < leaf->entry_count; row += kBlockRowCount) {
      const size_t lane_count = std::min(leaf->entry_count - row, kBlockRowCount);
      selection.push_back({&arrays.blocks[leaf->link + row / kBlockRowCount],
                           &arrays.entries[leaf->first_entry + row], (1U << lane_count) - 1});
    }
  }
  return selection;
}

}  // namespace

Segment::Segment(const SolarSystem& system, const EntryPointers& entries)
    : arrays_(build_segment_arrays(system, entries)) {
  for (const IndexEntry& entry : arrays_.entries) {
    slots_.set(get_slot(entry.vessel).value);
    if (entry.tube.radius_m > 0) fitted_entries_.push_back(&entry);
  }
}

void Segment::append_all_entries(EntryPointers& output) const {
  for (const IndexEntry& entry : arrays_.entries) output.push_back(&entry);
}

void Segment::visit_candidates(const Tube& query, const Probe& probe, DecodedEntries& /*storage*/,
                               CandidateVisitor visit) const {
  EntryPointers candidates;
  for (const KdTree& tree : arrays_.trees) {
    if (!tree.may_meet(query)) continue;
    const LeafSearch search(arrays_.nodes, tree.is_landed, query.interval, probe);
    search.visit_leaves(tree.root, [&](std::span<const KdNode* const> leaves) {
      KeySelection selection = select_leaf_rows(arrays_, leaves);
      filter_keys(selection, tree.is_landed, probe);
      candidates.clear();
      append_selected_values(selection, candidates);
      visit(candidates);
    });
  }
}

bool Segment::may_contain(VesselRange range) const {
  for (size_t slot = get_slot(range.first).value; slot <= get_slot(range.last).value; ++slot) {
    if (slots_[slot]) return true;
  }
  return false;
}

}  // namespace subspace
