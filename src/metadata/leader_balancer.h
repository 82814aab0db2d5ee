#pragma once

#include <map>
#include <set>

#include "cluster/peer_router.h"
#include "common/timer.h"
#include "metadata/control_options.h"
#include "metadata/interim_leader_balancer.h"
#include "replication/replica_host.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

// Returns the groups that one node leads to their preferred leaders, one at a time. A node that has
// just restarted, or whose disk is slow, gets none until it has kept up for leader_return_delay.
// A node that has lost access to the object store leads no shard, because only leaders purge.
class LeaderBalancer {
 public:
  // `topology` is the TopologyStore's current one.
  LeaderBalancer(EventLoop& loop, const internal::Topology& topology, const PeerRouter& router,
                 ReplicaHost& replicas, const ControlOptions& options, bool is_bootstrap_member);

 private:
  struct Candidate {
    NodeId node;
    // It has kept up since then.
    MonotonicTime start_time;
    // What it must have stored by the next sample.
    LogIndex commit_index;
  };

  // Returns the groups whose preferred leader has kept up since the previous sample.
  std::set<ShardId> sample_candidates();
  void transfer_leadership();
  void transfer_to_node_with_store_access();

  EventLoop& loop_;
  const internal::Topology& topology_;
  const PeerRouter& router_;
  ReplicaHost& replicas_;
  const ControlOptions options_;
  std::map<ShardId, Candidate> candidates_;
  // Until then, only groups that their preferred leader has led before are paced.
  const MonotonicTime pacing_start_time_;
  std::set<ShardId> once_balanced_groups_;
  MonotonicTime next_transfer_time_;
  // Of the transfers that the loss of store access has caused.
  std::map<ShardId, MonotonicTime> store_transfer_retry_times_;
  size_t store_transfer_count_ = 0;
  InterimLeaderBalancer interim_balancer_;
  Timer timer_;
};

}  // namespace subspace
