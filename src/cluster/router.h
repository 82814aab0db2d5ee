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
  // Whether `node` says that its replica of `shard` has applied no recent entry. Without a leader,
  // all replicas lag. Listeners are not told of changes.
  virtual bool is_lagging(ShardId shard, NodeId node) const = 0;
  // Whether over half of the data nodes are linked to the local node, or are that node.
  virtual bool reaches_most_data_nodes() const { return true; }
  // Whether `node` has the machine label of the local node.
  virtual bool is_on_local_machine(NodeId /*node*/) const { return false; }
  // Whether `node` says that its network or CPU is much slower than those of its peers. Players
  // should then leave it. Listeners are told for each shard that it serves.
  virtual bool is_slow(NodeId node) const = 0;
  // Whether `node` is slow, or says that its disk's reads are. Even the gateways of its own machine
  // should then read other replicas.
  virtual bool has_slow_feeds(NodeId node) const { return is_slow(node); }
  // The share of its feeds that `node` asks to move, in units of 1 / kMaxShedLevel. Listeners are
  // told likewise.
  virtual uint8_t get_shed_level(NodeId /*node*/) const { return 0; }
  // The "host:port" that clients of `node` connect to; empty if unknown, draining, stopping or
  // slow.
  virtual std::string_view get_client_address(NodeId node) const = 0;

  // `on_change` is called when a shard's leader or serving nodes change, for the router's lifetime.
  virtual void add_listener(Callback<void(ShardId)> on_change) = 0;

  // Tells all peers the state of the local replica.
  virtual void announce_replica(ShardId shard, Term term, bool is_leader, bool is_serving) = 0;
  virtual void announce_lag(ShardId shard, bool is_lagging) = 0;
};

}  // namespace subspace
