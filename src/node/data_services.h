#pragma once

#include <map>
#include <memory>
#include <optional>

#include "backup/backup_source.h"
#include "history/cold/block_copier.h"
#include "history/history.h"
#include "metadata/controller.h"
#include "metadata/leader_balancer.h"
#include "metadata/metadata_group.h"
#include "metadata/replica_reconciler.h"
#include "node/feed_shedder.h"
#include "node/latency_monitor.h"
#include "node/node_context.h"
#include "node/scene_services.h"
#include "node/storage_monitor.h"
#include "node/store_access_monitor.h"
#include "node/universe_rules.h"
#include "replication/replica_host.h"
#include "shard_link/shard_server.h"
#include "shard_link/store_purger.h"

namespace subspace {

// What only a data node runs. Each member uses only those declared before it.
struct DataServices {
  DataServices(NodeContext& node, const UniverseRules& rules, ShardClient& shards,
               ControlChannel& channel);

  // Reads the log, so it blocks. The members from `replicas` on exist once it has succeeded.
  Status open_replicas(NodeContext& node, std::shared_ptr<const UniverseRules> rules);
  // Call it after the node has gained or lost replicas.
  void update_vacated_shards(NodeContext& node);

  History history;
  BlockCopier block_copier;
  SceneServices scenes;
  ShardServer shard_server;
  MetadataGroup metadata;
  Controller controller;
  StorageMonitor storage_monitor;
  StoreAccessMonitor store_access_monitor;
  std::unique_ptr<ReplicaHost> replicas;
  std::optional<ReplicaReconciler> reconciler;
  std::optional<LeaderBalancer> leader_balancer;
  std::optional<LatencyMonitor> latency_monitor;
  std::optional<FeedShedder> feed_shedder;
  std::optional<BackupSource> backup_source;
  std::optional<Timer> corruption_timer;
  // For each shard without a local replica. An earlier replica's records stay in the store's files
  // until those are rewritten, and may hold text that has since been redacted.
  std::map<ShardId, StorePurger> vacated_shard_purgers;
};

}  // namespace subspace
