#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/ids.h"

namespace subspace {

namespace internal {
class Topology;
}

// The only data node of a cluster has nobody to ask whether its disk is an old copy, so each of its
// starts may fork the cluster's history. The starts that a topology descends from reveal that.
struct SoleStart {
  uint64_t id = 0;
  NodeId node;
  uint64_t topology_version = 0;
};

// So many fit into a peer hello.
inline constexpr size_t kMaxSoleStartCount = 40;

struct Lineage {
  uint64_t topology_version = 0;
  // Oldest first.
  std::vector<SoleStart> sole_starts;
};

// `message` is a Topology or a PeerHello.
Lineage make_lineage(uint64_t topology_version, const auto& message) {
  Lineage lineage{topology_version};
  for (const auto& start : message.sole_starts()) {
    lineage.sole_starts.push_back({start.id(), NodeId(start.node_id()), start.topology_version()});
  }
  return lineage;
}

void add_sole_start(internal::Topology& topology, uint64_t id, NodeId node);

// A start of `lineage` from which `other` does not descend, although it has a later version.
std::optional<SoleStart> find_fork(const Lineage& lineage, const Lineage& other);

}  // namespace subspace
