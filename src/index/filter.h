#pragma once

#include <span>

#include "index/bounds_block.h"
#include "index/quantized_leaf.h"

// SIMD filters, dispatched at run time. They are conservative: a row is deselected only if the tube
// of the key cannot meet that of the probe during the probe's arc. `is_landed` describes the keys.

namespace subspace {

struct IndexEntry;

using KeySelection = Selection<KeyColumn, IndexEntry>;
using RowIndexes = boost::container::small_vector<uint32_t, 1024>;

struct LeafSelection {
  const QuantizedLeaf* leaf;
  // The index of its first row.
  uint32_t first_row;
  uint32_t row_count;
  // Null unless the azimuth filter is to run first.
  const AzimuthLeaf* azimuths = nullptr;
};

// A key with its interval, as kStartTime and kEndTime of a probe hold one.
struct BoundsQuery {
  BoundsQuery(const SolarSystem& system, const Tube& tube)
      : key(make_orbit_key(system, tube)),
        is_landed(tube.reference.is_landed),
        start_time(static_cast<float>(tube.interval.start.value)),
        end_time(static_cast<float>(tube.interval.end.value)) {}

  OrbitKey key;
  bool is_landed;
  float start_time;
  float end_time;
};

void filter_keys(KeySelection& keys, bool is_landed, const Probe& probe);

// These two apply all filters but that of the phase. They replace `rows` with those that pass, of
// `leaves` or of the blocks at `block_indexes`.
void filter_leaves(std::span<const LeafSelection> leaves, bool is_landed, const Probe& probe,
                   RowIndexes& rows);
void filter_bounds(const BoundsQuery& query, std::span<const BoundsBlock> blocks,
                   const RowIndexes& block_indexes, RowIndexes& rows);

// For keys in flight. Both erase from `rows`, which are indexes into the span.
void filter_phases(std::span<const PhaseKey> keys, const Probe& probe, RowIndexes& rows);
void filter_phases(const OrbitKey& key, std::span<const PhaseProbe> probes, RowIndexes& rows);

}  // namespace subspace
