#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "common/callback.h"
#include "common/ids.h"

namespace subspace {

// Where each shard is. Everything here is a hint: a stale answer costs a retry, never a promise.
class Router {
 public:
  virtual ~Router() = default;

  // Empty if no reachable node claims to lead `shard`.
  virtual std::optional<NodeId> find_leader(ShardId shard) const = 0;
  // The reachable nodes that say their replica of `shard` has caught up.
  virtual std::span<const NodeId> get_serving_nodes(ShardId shard) const = 0;
  // The "host:port" that clients of `node` connect to; empty if unknown or draining.
  virtual std::string_view get_client_address(NodeId node) const = 0;

  // `on_change` is called when a shard's leader or serving nodes change, for the router's lifetime.
  virtual void add_listener(Callback<void(ShardId)> on_change) = 0;

  // Tells all peers the state of the local replica.
  virtual void announce_replica(ShardId shard, Term term, bool is_leader, bool is_serving) = 0;
};

}  // namespace subspace
