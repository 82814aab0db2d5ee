#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/callback.h"
#include "common/ids.h"
#include "common/status.h"

namespace subspace {

class ObjectStore;
struct ObjectRange;

struct DataNodeList {
  // The boot id of each member's linked process. Zero, which no process has, if its link is down.
  std::map<NodeId, uint64_t> boot_ids;
  std::vector<NodeId> removed_nodes;
};

// Runs ClusterBucket::find_object() on another node. Fails if that node's link is or goes down.
using RemoteObjectFinder = Callback<void(NodeId, const std::string& name, Callback<void(Status)>)>;

// Runs ClusterBucket::read_range() on some other node.
using RemoteRangeReader = Callback<void(const ObjectRange&, Callback<void(StatusOr<std::string>)>)>;

struct ColdTierDependencies {
  // Null if the node has none. It outlives the tier.
  ObjectStore* object_store = nullptr;
  uint64_t cluster_id = 0;
  NodeId local_node;
  Callback<DataNodeList()> list_nodes = [] { return DataNodeList(); };
  RemoteObjectFinder find_remote_object;
  // May be null.
  RemoteRangeReader read_remote_range;
  // The location of the last bucket that this node has shared with all data nodes, if any.
  std::string shared_location;
  // Stores a new value of `shared_location` for later processes.
  Callback<void(std::string)> store_shared_location = [](const std::string& /*location*/) {};
};

}  // namespace subspace
