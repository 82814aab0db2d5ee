#pragma once

#include "node/node_context.h"
#include "replication/replica_host.h"
#include "shard_link/shard_client.h"

// Both are for a member that holds replicas.

namespace subspace {

// Fails if all members of one of this node's groups have answered, and none has ever had a log.
Status check_groups_were_founded(const NodeContext& node, const ReplicaHost& replicas);
// Fails if a replica is damaged or has not caught up.
Status check_replicas_serve(const NodeContext& node, const ReplicaHost& replicas,
                            const ShardClient& shards);

}  // namespace subspace
