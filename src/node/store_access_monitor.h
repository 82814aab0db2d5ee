#pragma once

#include <string>

#include "cluster/peer_router.h"
#include "common/timer.h"
#include "tiering/cluster_bucket.h"

namespace subspace {

// Announces a data node's StoreAccess. It probes the object store only after a request has failed,
// or while a peer announces kFailing, which distinguishes a local failure from an outage.
class StoreAccessMonitor {
 public:
  StoreAccessMonitor(EventLoop& loop, ClusterBucket& bucket, PeerRouter& router, NodeId local_node,
                     Duration upload_interval);

 private:
  void start_probe_if_needed();
  // Puts, reads, lists and deletes one object, because a purge needs all four permissions.
  void put_probe_object();
  void find_probe_object(const Status& put_status);
  void delete_probe_object(const Status& find_status);
  void finish_probe(const Status& status);

  ClusterBucket& bucket_;
  PeerRouter& router_;
  const NodeId local_node_;
  const std::string probe_name_;
  const Duration probe_interval_;
  // The bucket's failure_count when the last probe ended.
  uint64_t probed_failure_count_ = 0;
  // The consecutive probes that were evidence for entering kLost, or in kLost for leaving it.
  int transition_probe_count_ = 0;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
