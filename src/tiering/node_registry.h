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
  NodeRegistry(EventLoop& loop, ClusterBucket& bucket, NodeId local_node,
               Callback<DataNodeList()> list_nodes, RemoteObjectFinder find_remote_object,
               Duration check_interval);

  // True if each linked process is confirmed, and some process of each other node has been.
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
  void find_on_node(NodeId node, const std::string& name, Callback<void(Status)> on_done);

  EventLoop& loop_;
  ClusterBucket& bucket_;
  const NodeId local_node_;
  mutable Callback<DataNodeList()> list_nodes_;
  RemoteObjectFinder find_remote_object_;
  const Duration check_interval_;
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
