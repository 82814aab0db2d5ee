#pragma once

#include <vector>

#include "common/timer.h"
#include "node/gateway_loops.h"
#include "node/node_context.h"
#include "replication/replica_host.h"

namespace subspace {

// Hands over a node's leaderships, feeds and players, and then checkpoints its replicas. Players
// come last, so that they move only once: to their shards' new leaders, whose feeds have settled.
class GracefulShutdown {
 public:
  // `replicas` is null on a gateway-only node.
  GracefulShutdown(NodeContext& node, GatewayLoops& gateways, ReplicaHost* replicas, Task on_done);

 private:
  enum class Phase { kLeaderships, kSettling, kPlayers };

  void advance_phase();
  void enter_phase(Phase phase, Duration timeout);
  // Returns whether any transfer is in progress.
  bool transfer_leaderships();
  // Whether the next start of this node would have to wait for an unreachable voter.
  bool awaits_suspension() const;
  void release_feeds();
  bool can_hand_over_players() const;
  // The nodes that serve `shard` and are not stopping.
  std::vector<NodeId> list_successors(ShardId shard) const;

  NodeContext& node_;
  GatewayLoops& gateways_;
  ReplicaHost* const replicas_;
  Task on_done_;
  const size_t players_per_step_;
  Phase phase_ = Phase::kLeaderships;
  MonotonicTime phase_deadline_;
  Timer timer_;
};

}  // namespace subspace
