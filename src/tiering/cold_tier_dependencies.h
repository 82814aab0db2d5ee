#pragma once

#include <map>
#include <vector>

#include "common/callback.h"
#include "common/ids.h"

namespace subspace {

class ObjectStore;

struct DataNodeList {
  // The boot id of each member's newest known process. Zero, which no process has, if unknown.
  std::map<NodeId, uint64_t> boot_ids;
  std::vector<NodeId> removed_nodes;
};

struct ColdTierDependencies {
  // Null if the node has none. It outlives the tier.
  ObjectStore* object_store = nullptr;
  uint64_t cluster_id = 0;
  NodeId local_node;
  Callback<DataNodeList()> list_nodes = [] { return DataNodeList(); };
};

}  // namespace subspace
