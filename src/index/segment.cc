#include "index/segment.h"

#include <algorithm>

#include "common/prefetch.h"
#include "index/filter.h"
#include "index/leaf_search.h"

namespace subspace {
namespace {

// Replaces `rows` with the indexes of the entries of `leaves` that pass the filters.
void select_leaf_rows(const SegmentArrays& arrays, std::span<const KdNode* const> leaves,
                      const KdTree& tree, const Probe& probe, RowIndexes& rows) {
  boost::container::small_vector<LeafSelection, LeafSearch::kFlyingBatchSize> selection;
  const bool has_azimuths = tree.azimuth_offset && is_equatorial(probe);
  for (const KdNode* leaf : leaves) {
    selection.push_back(
        {&arrays.leaves[leaf->link], leaf->first_entry, leaf->entry_count,
         has_azimuths ? &arrays.azimuth_leaves[leaf->link - *tree.azimuth_offset] : nullptr});
  }
  filter_leaves({selection.data(), selection.size()}, tree.is_landed, probe, rows);
  if (!tree.is_landed) filter_phases(arrays.phase_keys, probe, rows);
}

bool may_select_node(const KdNode& node, bool is_landed, TimeInterval interval,
                     const EntryFilter& filter) {
  constexpr double kRounding = 1e-6;
  if (!node.interval.overlaps(interval)) return false;
  if (!filter.orbit) return true;
  const RadialRange distances = filter.get_distances();
  if (!RadialRange{distances.low * (1 - kRounding), distances.high * (1 + kRounding)}.overlaps(
          {node.min_distance, node.max_distance}))
    return false;
  if (node.max_tube_radius > 0) return true;
  // A node bounds the normals that point north.
  const auto overlaps_normals = [&](double low, double high) {
    return low <= filter.orbit->max_normal_z + kRounding &&
           filter.orbit->min_normal_z - kRounding <= high;
  };
  return !is_landed && (overlaps_normals(node.min_axis[2], node.max_axis[2]) ||
                        overlaps_normals(-node.max_axis[2], -node.min_axis[2]));
}

}  // namespace

Segment::Segment(const SolarSystem& system, const EntryPointers& entries)
    : arrays_(build_segment_arrays(system, entries)) {
  kind_masks_.reserve(entries.size());
  entry_slots_.reserve(entries.size());
  for (const IndexEntry& entry : arrays_.entries) {
    kind_masks_.push_back(entry.kind_mask);
    entry_slots_.push_back(get_slot(entry.vessel));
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
  RowIndexes rows;
  for (const KdTree& tree : arrays_.trees) {
    if (!tree.may_meet(query)) continue;
    const LeafSearch search(arrays_.nodes, tree.is_landed, query.interval, probe);
    search.visit_leaves(tree.root, [&](std::span<const KdNode* const> leaves) {
      select_leaf_rows(arrays_, leaves, tree, probe, rows);
      candidates.clear();
      for (const uint32_t row : rows)
        prefetch_object(candidates.emplace_back(&arrays_.entries[row]));
      visit(candidates);
    });
  }
}

size_t Segment::visit_filtered_candidates(const Tube& query, const EntryFilter& filter,
                                          CandidateVisitor visit) const {
  constexpr size_t kBatchSize = 32;
  size_t row_count = 0;
  EntryPointers candidates;
  for (const KdTree& tree : arrays_.trees) {
    if (!tree.may_meet(query)) continue;
    for (std::vector<uint32_t> stack{tree.root}; !stack.empty();) {
      const uint32_t node_index = stack.back();
      stack.pop_back();
      const KdNode& node = arrays_.nodes[node_index];
      if (!may_select_node(node, tree.is_landed, query.interval, filter)) continue;
      if (node.entry_count == 0) stack.insert(stack.end(), {node.link, node_index + 1});
      row_count += node.entry_count;
      const uint16_t slot_span = filter.last_slot.value - filter.first_slot.value;
      for (size_t row = 0; row < node.entry_count; ++row) {
        const size_t index = node.first_entry + row;
        // One branch for both, because neither alone is predictable.
        const auto slot_offset =
            static_cast<uint16_t>(entry_slots_[index].value - filter.first_slot.value);
        if ((int{(kind_masks_[index] & filter.kind_mask) != 0} & int{slot_offset <= slot_span}) ==
            0)
          continue;
        if (!filter.orbit || tree.is_landed ||
            filter.orbit->may_select(arrays_.leaves[node.link], row, arrays_.phase_keys[index])) {
          __builtin_prefetch(candidates.emplace_back(&arrays_.entries[index]));
        }
      }
      if (candidates.size() >= kBatchSize) visit(std::exchange(candidates, {}));
    }
  }
  visit(candidates);
  return row_count;
}

bool Segment::may_contain(VesselRange range) const {
  for (size_t slot = get_slot(range.first).value; slot <= get_slot(range.last).value; ++slot) {
    if (slots_[slot]) return true;
  }
  return false;
}

}  // namespace subspace
