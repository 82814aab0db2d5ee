#pragma once

#include <span>

#include "index/bounds_block.h"
#include "index/quantized_leaf.h"

// SIMD filters, dispatched at run time. They are conservative: a row is deselected only if the tube
// of the key cannot meet that of the probe during the probe's arc. `is_landed` describes the keys.

namespace subspace {

struct IndexEntry;

using KeySelection = Selection<KeyColumn, IndexEntry>;
using RowIndexes = boost::container::small_vector<uint32_t, 4096>;

struct LeafSelection {
  const QuantizedLeaf* leaf;
  // The index of its first row.
  uint32_t first_row;
  uint32_t row_count;
};

// The second compares only the intervals, which the first ignores.
void filter_keys(KeySelection& keys, bool is_landed, const Probe& probe);
void filter_key_times(KeySelection& keys, TimeInterval interval);

// These two apply all filters but that of the phase. They replace `rows` with those that pass, of
// `leaves` or of the blocks at `block_indexes`.
void filter_leaves(std::span<const LeafSelection> leaves, bool is_landed, const Probe& probe,
                   RowIndexes& rows);
void filter_bounds(const OrbitKey& key, bool is_landed, std::span<const BoundsBlock> blocks,
                   const RowIndexes& block_indexes, RowIndexes& rows);

// For keys in flight. Both erase from `rows`, which are indexes into the span.
void filter_phases(std::span<const PhaseKey> keys, const Probe& probe, RowIndexes& rows);
void filter_phases(const OrbitKey& key, std::span<const PhaseProbe> probes, RowIndexes& rows);

}  // namespace subspace
