#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/router.h"
#include "common/task_scope.h"

namespace subspace {

class FakeRouter;

// The routing table that all FakeRouters share, which it must outlive. A change is visible to all
// of them at once; their listeners are called from posted tasks.
class FakeRouterHub {
 public:
  // A test may announce for a node that has no router.
  void announce_replica(NodeId node, ShardId shard, Term term, bool is_leader, bool is_serving);
  void announce_lag(NodeId node, ShardId shard, bool is_lagging) {
    lag_flags_[{shard, node}] = is_lagging;
  }
  // Hides or shows the announcements of `node`.
  void set_reachable(NodeId node, bool is_reachable);
  void set_client_address(NodeId node, std::string address);

 private:
  friend class FakeRouter;

  struct Announcement {
    Term term;
    bool is_leader = false;
    bool is_serving = false;
  };
  struct Route {
    friend bool operator==(const Route&, const Route&) = default;

    std::optional<NodeId> leader;
    std::vector<NodeId> serving_nodes;
  };

  void remove_node(NodeId node);
  void update_route(ShardId shard);

  std::map<ShardId, std::map<NodeId, Announcement>> announcements_;
  std::map<ShardId, Route> routes_;
  std::map<std::pair<ShardId, NodeId>, bool> lag_flags_;
  std::set<NodeId> unreachable_nodes_;
  std::map<NodeId, std::string> client_addresses_;
  std::map<NodeId, FakeRouter*> routers_;
};

// Destroying it withdraws the announcements of its node.
class FakeRouter final : public Router {
 public:
  FakeRouter(FakeRouterHub& hub, EventLoop& loop, NodeId node);
  ~FakeRouter() override { hub_.remove_node(node_); }

  std::optional<NodeId> find_leader(ShardId shard) const override {
    return hub_.routes_[shard].leader;
  }
  std::span<const NodeId> get_serving_nodes(ShardId shard) const override {
    return hub_.routes_[shard].serving_nodes;
  }
  bool is_lagging(ShardId shard, NodeId node) const override {
    return hub_.lag_flags_[{shard, node}];
  }
  bool is_slow(NodeId /*node*/) const override { return false; }
  bool is_on_local_machine(NodeId node) const override { return node == local_machine_node_; }
  void add_to_local_machine(NodeId node) { local_machine_node_ = node; }
  std::string_view get_client_address(NodeId node) const override {
    return hub_.client_addresses_[node];
  }
  void add_listener(Callback<void(ShardId)> on_change) override {
    listeners_.push_back(std::move(on_change));
  }
  void announce_replica(ShardId shard, Term term, bool is_leader, bool is_serving) override {
    hub_.announce_replica(node_, shard, term, is_leader, is_serving);
  }
  void announce_lag(ShardId shard, bool is_lagging) override {
    hub_.announce_lag(node_, shard, is_lagging);
  }

 private:
  friend class FakeRouterHub;

  void post_change(ShardId shard);

  FakeRouterHub& hub_;
  NodeId local_machine_node_;
  NodeId node_;
  std::list<Callback<void(ShardId)>> listeners_;  // a listener may add another
  TaskScope scope_;
};

}  // namespace subspace
