#pragma once

#include <memory>
#include <optional>

#include "history/history.h"
#include "metadata/metadata_group.h"
#include "metadata/replica_reconciler.h"
#include "node/node_context.h"
#include "node/universe_rules.h"
#include "replication/replica_host.h"
#include "scene/feed_server.h"
#include "shard_link/shard_server.h"

namespace subspace {

// What only a data node runs. Each member uses only those declared before it.
struct DataServices {
  DataServices(NodeContext& node, const UniverseRules& rules, ShardClient& shards);

  // Reads the log, so it blocks. `replicas` and `reconciler` exist once it has succeeded.
  Status open_replicas(NodeContext& node);

  History history;
  FeedServer feeds;
  ShardServer shard_server;
  MetadataGroup metadata;
  std::unique_ptr<ReplicaHost> replicas;
  std::optional<ReplicaReconciler> reconciler;
};

}  // namespace subspace
