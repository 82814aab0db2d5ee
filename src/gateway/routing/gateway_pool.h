#pragma once

#include <cmath>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/routing/affinity.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {

// Chooses a node for a player, by weighted rendezvous hashing with bounded loads. The members are
// the gateway-only nodes, and the data nodes that have reported gateway loops. The preferred
// gateway of a site is its highest-ranking member. While that is full or silent, each of the site's
// crews goes to its own highest-ranking member that has capacity. A small population uses only the
// first members. See journal/decisions/gateway-layout.md.
class GatewayPool {
 public:
  struct Member {
    NodeId node;
    bool is_ready = false;
    uint32_t player_count = 0;
    double pressure = 0;
    uint32_t loop_count = 1;
  };

  // For a pool without a topology, which serves all players. `members` is in the order of ids.
  void set_members(std::vector<Member> members);
  void set_topology(const internal::Topology& topology);
  // A node that is not listed gets no player.
  void set_loads(const internal::GatewayLoads& loads);

  bool is_empty() const { return members_.empty(); }
  uint64_t get_player_count() const { return player_count_; }
  size_t get_loop_count() const { return loop_count_; }
  bool contains(NodeId node) const { return find_member(node) != nullptr; }
  // True if every node is a member; or with at least as many gateway loops as other nodes, on at
  // least three machines.
  bool serves_all_players() const { return serves_all_players_; }
  // Otherwise it serves its share of the sites.
  bool serves(const Affinity& affinity) const;

  // For a player who loses `current`: a ready member on another machine, or else nothing. Members
  // with far more than the mean of players come last.
  std::optional<NodeId> find_standby(uint64_t key, NodeId current) const;
  // The same for a player who leaves now, whom it counts at that node until the next set_loads().
  std::optional<NodeId> assign_standby(uint64_t key, NodeId current);
  // The rate at which `node` may get online players, as a multiple of a full loop's.
  double get_arrival_weight(NodeId node) const;

  // Empty if no member can take the player.
  std::optional<NodeId> find_node(const Affinity& affinity) const;
  // The same for a login, which it counts at that node until the next set_loads().
  std::optional<NodeId> assign_node(const Affinity& affinity);
  // For a player at the member `current`. Empty if the player should stay.
  std::optional<NodeId> find_better_node(const Affinity& affinity, NodeId current) const;

 private:
  struct Bound {
    double player_ratio;
    double pressure;
  };

  // The gaps between the ratios keep a player from moving back.
  static constexpr Bound kMoveBound{.player_ratio = 1.02, .pressure = 0.05};
  static constexpr Bound kLoginBound{.player_ratio = 1.04, .pressure = 0.9};
  static constexpr Bound kOverloadBound{kLoginBound.player_ratio, HUGE_VAL};
  static constexpr Bound kCrowdBound{.player_ratio = 1.12, .pressure = 0.05};
  // A node beyond it sends players away: any for its ratio, and those in crowds for its pressure.
  static constexpr Bound kSheddingBound{.player_ratio = 1.15, .pressure = 0.7};

  void update_totals();
  std::optional<NodeId> count_arrival(std::optional<NodeId> node);
  const Member* find_member(NodeId node) const;
  bool is_active(const Member& member, const Affinity& affinity) const;
  bool exceeds_mean(const Member& member, double player_ratio) const;
  bool has_capacity(const Member& member, Bound bound) const;
  const Member& get_preferred_gateway(const Affinity& affinity) const;
  std::optional<NodeId> find_node_with_capacity(const Affinity& affinity, Bound bound) const;

  // In the order of their ids.
  std::vector<Member> members_;
  // Of all nodes.
  std::map<NodeId, std::string> machines_by_node_;
  // The data nodes that could take players, and are not members. In ascending order.
  std::vector<NodeId> other_nodes_;
  size_t loop_count_ = 0;
  bool serves_all_players_ = false;
  // Of the ready members.
  size_t ready_loop_count_ = 0;
  uint64_t player_count_ = 0;
};

}  // namespace subspace
