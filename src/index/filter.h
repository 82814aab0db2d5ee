#pragma once

#include "index/orbit_key.h"
#include "index/probe.h"

namespace subspace {

// SIMD filters, dispatched at run time. They are conservative: a bit is clear only if the indexed
// tube cannot meet the query during the probe's arc. `is_landed` describes the keys.
LaneMask filter_keys(const KeyBlock& keys, bool is_landed, const Probe& probe);
LaneMask filter_probes(const OrbitKey& key, bool is_landed, const ProbeBlock& probes);

}  // namespace subspace
