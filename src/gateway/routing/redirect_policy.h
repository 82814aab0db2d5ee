#pragma once

#include <map>
#include <optional>
#include <vector>

#include "gateway/gateway_context.h"
#include "gateway/routing/gateway_pool.h"

namespace subspace {

// Decides which node should serve a player: a member of the pool or, if the
// pool does not serve them, their shard's leader. An empty address means that the player stays.
class RedirectPolicy {
 public:
  struct Player {
    PlayerId id;
    ShardId shard;
    // Empty if it is unknown.
    std::optional<Affinity> affinity;
  };

  RedirectPolicy(const GatewayContext& context, NodeId local_node)
      : context_(context), local_node_(local_node) {}

  void set_topology(const internal::Topology& topology);
  GatewayPool& get_pool() { return pool_; }
  bool needs_affinity() const { return context_.options.redirects_players && !pool_.is_empty(); }

  std::string_view choose_login_address(const Player& player);
  // Where the player should reconnect if this node fails. A crew then stays together, and the data
  // nodes, which may be electing leaders, get no handshakes.
  std::string_view choose_standby_address(const Player& player) const;
  // For a player that has to leave this node. Empty only if there is no other node.
  std::string_view choose_exit_address(const Player& player);
  // For an online player. Returns nothing while their node must not get another player yet.
  std::optional<std::string_view> choose_move_address(const Player& player);

 private:
  // This loop's share of all players, and so of the moves that a node may receive.
  double estimate_player_share() const;
  std::optional<NodeId> choose_move_node(const Player& player);
  std::string_view get_address(std::optional<NodeId> node) const;

  const GatewayContext& context_;
  const NodeId local_node_;
  GatewayPool pool_;
  // By shard: the node that will lead it once the cluster has settled.
  std::vector<NodeId> preferred_leaders_;
  std::vector<std::string> slow_addresses_;
  // By node: when the next online player may be sent there.
  std::map<NodeId, MonotonicTime> next_move_times_;
};

}  // namespace subspace
