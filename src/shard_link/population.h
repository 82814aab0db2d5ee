#pragma once

#include "common/hash_map.h"
#include "shard_link/link_messages.h"

namespace subspace::link {

// A Population that is kept. A large shard's has thousands of entries, and hundreds of changes a
// second on every node.
using PopulationMap = HashMap<SubspaceId, uint32_t>;

// The change that turns `previous` into `current`.
inline PopulationChange compare_populations(PopulationMap previous, const PopulationList& current) {
  PopulationChange change;
  for (const auto& [subspace, count] : current) {
    const auto found = previous.find(subspace);
    if (found == previous.end() || found->second != count) change.counts[subspace] = count;
    if (found != previous.end()) previous.erase(found);
  }
  for (const auto& [subspace, count] : previous) change.counts[subspace] = 0;
  return change;
}

}  // namespace subspace::link
