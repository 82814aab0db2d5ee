#include "bench/partition.h"

#include <algorithm>

namespace subspace::bench {

std::set<Direction> list_blocked_directions(PartitionShape shape, NodeId target,
                                            std::vector<NodeId> nodes) {
  std::ranges::rotate(nodes, std::ranges::find(nodes, target));
  const size_t isolated_count =
      shape == PartitionShape::kMinority ? std::max<size_t>((nodes.size() - 1) / 2, 1) : 1;
  if (shape == PartitionShape::kOneLink && nodes.size() > 2) nodes.resize(2);
  std::set<Direction> directions;
  for (const NodeId isolated : std::span(nodes).first(isolated_count)) {
    for (const NodeId other : std::span(nodes).subspan(isolated_count)) {
      directions.insert({other, isolated});
      if (shape != PartitionShape::kOneWay) directions.insert({isolated, other});
    }
  }
  return directions;
}

}  // namespace subspace::bench
