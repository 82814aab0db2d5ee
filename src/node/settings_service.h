#pragma once

#include <memory>

#include "common/task_scope.h"
#include "metadata/control_channel.h"
#include "node/node_context.h"
#include "shard_link/shard_client.h"

namespace subspace {

// Serves ChangeSettings. The metadata group decides the change, and the topology carries it to
// every node. Each shard's leader then proposes it; this service does so too, to learn when all
// shards have switched.
class SettingsService {
 public:
  SettingsService(NodeContext& node, ControlChannel& channel, ShardClient& shards)
      : node_(node), channel_(channel), shards_(shards), tasks_(node.loop) {}

  void change_settings(const OperatorCommand& command, ReplyCallback on_reply);

 private:
  struct Change;

  void continue_change(const std::shared_ptr<Change>& change);
  void schedule_attempt(const std::shared_ptr<Change>& change);
  void switch_shards(const std::shared_ptr<Change>& change, const v1::Reply& reply);

  NodeContext& node_;
  ControlChannel& channel_;
  ShardClient& shards_;
  TaskScope tasks_;
};

}  // namespace subspace
