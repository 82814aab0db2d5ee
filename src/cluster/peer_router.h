#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/peer_network.h"
#include "cluster/router.h"
#include "common/hash_map.h"
#include "common/task_scope.h"

namespace subspace {

namespace internal {
class Topology;
}

// A node's access to the object store. Peers exchange the values.
enum class StoreAccess : uint8_t {
  kUnknown,  // it has no store, or its link is down
  kWorking,
  kFailing,  // its last probe failed
  kLost,     // many probes in a row failed while most nodes had access
};

// What makes a node much slower than its peers. Peers exchange the values.
enum class SlowResource : uint8_t {
  kNone,
  kDisk,       // its syncs: leaderships leave the node
  kDiskReads,  // its syncs and its reads: feeds leave too
  kNetwork,    // players leave too
  kCpu,        // likewise
};

constexpr bool delays_players(SlowResource resource) { return resource >= SlowResource::kNetwork; }

// The Router that learns from announcements on Service::kRouting. Construct it before any link is
// up. Listeners run from a posted task, never within announce_replica(). Each loop of a node has
// one, and only the main loop's announces.
class PeerRouter final : public Router, private PeerHandler {
 public:
  PeerRouter(EventLoop& loop, PeerNetwork& peers);
  ~PeerRouter() override;

  // Supplies the client addresses and the machine labels.
  void set_topology(const internal::Topology& topology);

  // Tells all peers that this node is about to exit.
  void announce_stop();
  // True from that announcement until a link to the node's next process comes up.
  bool is_stopping(NodeId node) const { return stopping_nodes_.contains(node); }
  const std::set<NodeId>& get_stopping_nodes() const { return stopping_nodes_; }
  // `on_change` runs whenever is_stopping() or is_slow() has changed for some node.
  void set_stop_listener(Task on_change) { on_stop_changed_ = std::move(on_change); }

  // Tells all peers, if `access` has changed.
  void announce_store_access(StoreAccess access);
  bool has_lost_store_access(NodeId node) const {
    return get_store_access(node) == StoreAccess::kLost;
  }
  // Of this node and its linked peers. `access` must not be kUnknown.
  size_t count_nodes(StoreAccess access) const;

  // Tells all peers, if `resource` has changed.
  void announce_slow_resource(SlowResource resource);
  // kNone if the link to `node` is down.
  SlowResource get_slow_resource(NodeId node) const;

  // Tells all peers. `level` is at most kMaxShedLevel.
  void announce_shed_level(uint8_t level);
  uint8_t get_shed_level(NodeId node) const override;

  std::optional<NodeId> find_leader(ShardId shard) const override;
  // In ascending order.
  std::span<const NodeId> get_serving_nodes(ShardId shard) const override;
  bool is_lagging(ShardId shard, NodeId node) const override;
  bool reaches_most_data_nodes() const override;
  bool is_on_local_machine(NodeId node) const override { return machine_nodes_.contains(node); }
  // A gateway-only node has the verdict of its machine's data node, if there is exactly one.
  bool is_slow(NodeId node) const override;
  bool has_slow_feeds(NodeId node) const override {
    return get_slow_resource(node) >= SlowResource::kDiskReads;
  }
  std::string_view get_client_address(NodeId node) const override;
  void add_listener(Callback<void(ShardId)> on_change) override;
  void announce_replica(ShardId shard, Term term, bool is_leader, bool is_serving) override;
  void announce_lag(ShardId shard, bool is_lagging) override;

 private:
  struct Claim {
    friend bool operator==(const Claim&, const Claim&) = default;

    Term term;
    bool is_leader = false;
    bool is_serving = false;
    bool is_lagging = false;
  };

  struct Route {
    std::map<NodeId, Claim> claims;
    // Derived from `claims`.
    std::optional<NodeId> leader;
    std::vector<NodeId> serving_nodes;
  };

  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_up(NodeId peer) override;
  void on_link_down(NodeId peer) override;

  StoreAccess get_store_access(NodeId node) const;
  void set_local_claim(ShardId shard, Claim claim);
  void set_claim(ShardId shard, NodeId node, Claim claim);
  void update_route(ShardId shard);
  void schedule_flush();
  void flush_changes();
  void set_stopping(NodeId node, bool is_stopping);
  void set_slow_resource(NodeId node, SlowResource resource);
  void set_shed_level(NodeId node, uint8_t level);
  void note_change_of_served_shards(NodeId node);
  void broadcast_claims();
  std::string encode_claims(const std::map<ShardId, Claim>& claims) const;

  PeerNetwork& peers_;
  // Indexed by shard.
  std::vector<Route> routes_;
  std::map<NodeId, std::string> client_addresses_;
  std::set<NodeId> connected_peers_;
  std::set<NodeId> stopping_nodes_;
  std::set<NodeId> gateway_only_nodes_;
  std::vector<NodeId> data_nodes_;
  std::set<NodeId> machine_nodes_;
  std::map<NodeId, StoreAccess> store_access_by_node_;
  std::map<NodeId, NodeId> data_nodes_by_gateway_;
  std::map<NodeId, SlowResource> slow_resources_;
  // Without zeros.
  std::map<NodeId, uint8_t> shed_levels_;
  Task on_stop_changed_ = [] {};
  // A list, because a listener may add another.
  std::list<Callback<void(ShardId)>> listeners_;

  std::map<ShardId, Claim> local_claims_;
  std::map<ShardId, Claim> unsent_claims_;
  std::set<ShardId> changed_shards_;
  bool is_flush_posted_ = false;
  TaskScope scope_;
};

}  // namespace subspace
