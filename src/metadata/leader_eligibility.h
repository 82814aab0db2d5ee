#pragma once

#include <algorithm>

#include "cluster/peer_router.h"

namespace subspace {

// A node without access to the object store is unfit because only leaders purge.
inline bool can_lead(const PeerRouter& router, NodeId node) {
  return !router.has_lost_store_access(node) &&
         router.get_slow_resource(node) == SlowResource::kNone;
}

// Whether `node`, which serves `shard`, may lead it in place of the preferred leader.
inline bool can_take_leadership(const PeerRouter& router, ShardId shard, NodeId node) {
  const bool is_stopping_or_draining = router.get_client_address(node).empty();
  return can_lead(router, node) && !is_stopping_or_draining && !router.is_lagging(shard, node);
}

// A transfer then shortens no commit, and waits for the vote of the slow node.
inline bool needs_slow_node(const PeerRouter& router, ShardId shard) {
  const std::span<const NodeId> nodes = router.get_serving_nodes(shard);
  return nodes.size() <= 2 && std::ranges::any_of(nodes, [&](NodeId node) {
           return router.get_slow_resource(node) != SlowResource::kNone;
         });
}

}  // namespace subspace
