#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/timer.h"
#include "tiering/cluster_bucket.h"
#include "tiering/cold_tier_dependencies.h"

namespace subspace {

// Each data node puts an object with its id and boot id into the bucket. Data moves only while all
// of them are there, which shows that every replica has the same bucket, and not a copy of it, and
// working credentials. A store can therefore be added by restarting one node at a time.
class NodeRegistry {
 public:
  NodeRegistry(EventLoop& loop, ClusterBucket& bucket, NodeId local_node,
               Callback<DataNodeList()> list_nodes, Duration check_interval);

  bool has_all_nodes() const { return registered_boot_ids_ == list_nodes_().boot_ids; }

 private:
  void start_check_if_due();
  // `names` are those of the earlier pages.
  void list_registrations(std::set<std::string> names);
  void check_registrations(const StatusOr<std::set<std::string>>& names);

  EventLoop& loop_;
  ClusterBucket& bucket_;
  const NodeId local_node_;
  mutable Callback<DataNodeList()> list_nodes_;
  const Duration check_interval_;
  // Set if the last check found all nodes.
  std::optional<std::map<NodeId, uint64_t>> registered_boot_ids_;
  MonotonicTime check_time_;
  std::vector<NodeId> missing_nodes_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
