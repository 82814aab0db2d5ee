#pragma once

#include "index/orbit_key.h"
#include "index/probe.h"

namespace subspace {

struct IndexEntry;
struct SceneSummary;

using KeySelection = Selection<KeyColumn, IndexEntry>;
using ProbeSelection = Selection<ProbeColumn, SceneSummary>;

// SIMD filters, dispatched at run time. They are conservative: a row is deselected only if the
// indexed tube cannot meet the query during the probe's arc. `is_landed` describes the keys.
void filter_keys(KeySelection& keys, bool is_landed, const Probe& probe);
void filter_probes(const OrbitKey& key, bool is_landed, ProbeSelection& probes);

}  // namespace subspace
