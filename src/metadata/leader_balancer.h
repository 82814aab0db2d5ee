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
// just restarted or was slow gets none until it has kept up for leader_return_delay. A node that
// fails can_lead() transfers its leaderships.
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
  void transfer_from_unfit_leader();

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
  std::map<ShardId, MonotonicTime> unfit_transfer_retry_times_;
  // By the possible recipients, which take turns.
  std::map<std::vector<NodeId>, size_t> unfit_transfer_counts_;
  InterimLeaderBalancer interim_balancer_;
  Timer timer_;
};

}  // namespace subspace
