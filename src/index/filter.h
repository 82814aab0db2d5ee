#pragma once

#include "index/orbit_key.h"
#include "index/probe.h"

namespace subspace {

// SIMD filters, dispatched at run time. They are conservative: a bit is clear only if the indexed
// tube cannot meet the query during the probe's arc. `is_landed` describes the keys.
LaneMask filter_keys(const KeyBlock& keys, bool is_landed, const Probe& probe);
LaneMask filter_probes(const OrbitKey& key, bool is_landed, const ProbeBlock& probes);

// Requests the columns that filter_keys() reads first.
inline void prefetch_keys(const KeyBlock& keys, const Probe& probe) {
  const auto first_column =
      static_cast<size_t>(is_equatorial(probe) ? KeyColumn::kMeanLongitude : KeyColumn::kAxisX);
  const auto* bytes = reinterpret_cast<const char*>(&keys);
  for (size_t line = first_column; line < first_column + 4; ++line)
    __builtin_prefetch(bytes + line * sizeof(keys.columns[0]));
}

}  // namespace subspace
