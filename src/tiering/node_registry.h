#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/timer.h"
#include "tiering/cluster_bucket.h"
#include "tiering/cold_tier_dependencies.h"

namespace subspace {

// Keeps one bucket complete, although a node may have a copy of it, or a mirror. Each process of a
// data node puts an object with its id and boot id into its bucket. Another node is confirmed once
// each of the two has found the other's registration, which a copy in one direction cannot cause.
// A store can therefore be added by restarting one node at a time.
class NodeRegistry {
 public:
  // Moves the callbacks that it needs out of `dependencies`.
  NodeRegistry(EventLoop& loop, ClusterBucket& bucket, ColdTierDependencies& dependencies,
               Duration check_interval);

  // True if each linked process is confirmed, and all data nodes have once shared this bucket.
  bool has_all_nodes() const;
  // Succeeds if a majority of the nodes finds `name`, which this node has uploaded, and none has a
  // bucket without it. Registrations do not show that: a URL may lead elsewhere at any time.
  void confirm_object(const std::string& name, Callback<void(Status)> on_done);

 private:
  void start_check_if_due();
  // `names` are those of the earlier pages.
  void list_registrations(std::set<std::string> names);
  void check_registrations(const StatusOr<std::set<std::string>>& names);
  void confirm_node(NodeId node, uint64_t boot_id, const std::string& local_name);
  void record_shared_location();
  void find_on_node(NodeId node, const std::string& name, Callback<void(Status)> on_done);

  EventLoop& loop_;
  ClusterBucket& bucket_;
  const NodeId local_node_;
  mutable Callback<DataNodeList()> list_nodes_;
  RemoteObjectFinder find_remote_object_;
  Callback<void(std::string)> store_shared_location_;
  const Duration check_interval_;
  // Set if all data nodes have had this bucket, in this process or an earlier one. Then the local
  // URL is not a copy's, whatever a node that is down would say.
  bool is_bucket_shared_;
  // Set if the last check found this process's registration.
  bool is_registered_ = false;
  // Of each node that has ever been confirmed. Zero once a check has missed its registration.
  std::map<NodeId, uint64_t> confirmed_boot_ids_;
  MonotonicTime check_time_;
  std::vector<NodeId> missing_nodes_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
