#pragma once

#include <algorithm>
#include <iterator>

#include <boost/container/flat_map.hpp>

#include "shard_link/link_messages.h"

namespace subspace::link {

// A Population that is kept and compared. A tree would miss the CPU cache at every node.
using FlatPopulation = boost::container::flat_map<SubspaceId, uint32_t>;

// The change that turns `previous` into `current`.
inline PopulationChange compare_populations(const FlatPopulation& previous,
                                            const FlatPopulation& current) {
  PopulationChange change;
  std::ranges::set_difference(current, previous, std::inserter(change.counts, change.counts.end()));
  for (const auto& [subspace, count] : previous) {
    if (!current.contains(subspace)) change.counts[subspace] = 0;
  }
  return change;
}

}  // namespace subspace::link
