#pragma once

#include "shard_link/link_messages.h"

namespace subspace::link {

// The change that turns `previous` into `current`.
inline PopulationChange compare_populations(const Population& previous, const Population& current) {
  PopulationChange change{current};
  for (const auto& [subspace, count] : previous) {
    const auto entry = change.counts.try_emplace(subspace, 0).first;
    if (entry->second == count) change.counts.erase(entry);
  }
  return change;
}

}  // namespace subspace::link
