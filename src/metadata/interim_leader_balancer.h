#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/peer_router.h"
#include "replication/replica_host.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

// Evens out the shards that nodes lead in place of a failed or slow preferred leader. Elections
// cannot: the follower that received the leader's last frame has the longest log in every group.
class InterimLeaderBalancer {
 public:
  InterimLeaderBalancer(const internal::Topology& topology, const PeerRouter& router,
                        ReplicaHost& replicas)
      : topology_(topology), router_(router), replicas_(replicas) {}

  // Starts at most one transfer, and none of `excluded_shards`. Call it periodically.
  void transfer_leadership(const std::set<ShardId>& excluded_shards, MonotonicTime now);

 private:
  struct Transfer {
    NodeId recipient;
    MonotonicTime start_time;
  };

  // The transfers from this node that would make the counts more even.
  std::vector<std::pair<ShardId, NodeId>> list_useful_transfers(MonotonicTime now) const;
  NodeId get_preferred_leader(ShardId shard) const;

  const internal::Topology& topology_;
  const PeerRouter& router_;
  ReplicaHost& replicas_;
  std::map<ShardId, Transfer> recent_transfers_;
  std::optional<MonotonicTime> imbalance_start_time_;
};

}  // namespace subspace
