#include "metadata/move_planner.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>

#include "cluster/placement.h"
#include "cluster/topology_format.h"
#include "metadata/cluster_status.h"
#include "metadata/target_placement.h"

namespace subspace {
namespace {

bool contains_node(const NodeIdList& nodes, uint32_t node) {
  return std::ranges::count(nodes, node) != 0;
}

void erase_node(NodeIdList& nodes, uint32_t node) {
  nodes.erase(std::remove(nodes.begin(), nodes.end(), node), nodes.end());
}

struct Move {
  uint32_t arriving_node = 0;
  // Zero if the group grows.
  uint32_t departing_node = 0;
};

class MovePlanner {
 public:
  MovePlanner(internal::Topology& topology, const internal::ClusterStatus& status)
      : topology_(topology), status_(status), reachable_nodes_(get_reachable_nodes(status)) {}

  void finish_moves() {
    for (int group = 0; group < topology_.placements_size(); ++group) {
      if (!status_.groups(group).has_converged()) continue;
      topology_.mutable_placements(group)->clear_arriving_nodes();
      topology_.mutable_placements(group)->clear_departing_nodes();
    }
  }

  void update_targets(const std::set<uint32_t>& lost_nodes) {
    const std::vector<uint32_t> nodes = choose_nodes(lost_nodes);
    if (!std::ranges::equal(nodes, topology_.planned_node_ids())) {
      set_target_placement(topology_, nodes);
    }
    for (internal::Placement& placement : *topology_.mutable_placements()) {
      if (!std::ranges::is_permutation(placement.nodes(), placement.target_nodes())) continue;
      placement.mutable_nodes()->Swap(placement.mutable_target_nodes());
      placement.clear_target_nodes();
    }
  }

  // Repairs get the first choice of each node's capacity.
  void start_moves(size_t max_incoming_moves) {
    for (const uint32_t node : reachable_nodes_) capacities_[node] = max_incoming_moves;
    for (const internal::Placement& placement : topology_.placements()) {
      for (const uint32_t node : placement.arriving_nodes()) --capacities_[node];
    }
    const bool are_moves_blocked =
        std::ranges::all_of(topology_.placements(), [this](const auto& placement) {
          return !is_moving(placement) || has_abandoned_node(placement);
        });
    // Moves that await an abandoned node end only by repairs, so they must not take all capacity.
    if (are_moves_blocked) {
      for (const uint32_t node : reachable_nodes_)
        capacities_[node] = std::max<int64_t>(capacities_[node], 1);
    }
    for (const bool is_repair_pass : {true, false}) {
      for (int group = 0; group < topology_.placements_size(); ++group) {
        internal::Placement& placement = *topology_.mutable_placements(group);
        if (status_.groups(group).leader() == 0) continue;
        if (!is_repair_pass && !is_settled(placement, status_.groups(group))) continue;
        if (const auto move = choose_move(placement, is_repair_pass)) start_move(placement, *move);
      }
    }
  }

 private:
  // A node leaves the plan when it is lost, and rejoins when it is reachable. Lost nodes stay as
  // long as the groups would otherwise get fewer replicas.
  std::vector<uint32_t> choose_nodes(const std::set<uint32_t>& lost_nodes) const {
    std::vector<uint32_t> nodes;
    for (const internal::NodeRecord& record : topology_.nodes()) {
      if (!record.is_gateway_only() && !record.is_draining()) nodes.push_back(record.id());
    }
    const auto exclude_nodes = [&](size_t min_count, auto is_excluded) {
      for (const uint32_t node : std::vector(nodes)) {
        if (nodes.size() > min_count && is_excluded(node)) std::erase(nodes, node);
      }
    };
    const size_t replica_count = get_replica_count(topology_);
    exclude_nodes(replica_count, [&](uint32_t node) { return is_abandoned(node); });
    exclude_nodes(replica_count, [&](uint32_t node) { return lost_nodes.contains(node); });
    return nodes;
  }

  bool is_abandoned(uint32_t node) const {
    return !reachable_nodes_.contains(node) && !contains_node(topology_.planned_node_ids(), node);
  }

  bool has_abandoned_node(const internal::Placement& placement) const {
    const auto is_node_abandoned = [this](uint32_t node) { return is_abandoned(node); };
    return std::ranges::any_of(placement.nodes(), is_node_abandoned);
  }

  // Only such a group can afford a move that repairs nothing.
  static bool is_settled(const internal::Placement& placement,
                         const internal::GroupHealth& health) {
    return !is_moving(placement) && std::ranges::all_of(placement.nodes(), [&](uint32_t node) {
      return contains_node(health.serving_nodes(), node);
    });
  }

  // Of the possible moves toward the target, the one that leaves the group on the most machines.
  std::optional<Move> choose_move(const internal::Placement& placement, bool is_repair) {
    std::vector<Move> moves;
    for (const uint32_t arriving : placement.target_nodes()) {
      if (contains_node(placement.nodes(), arriving) || capacities_[arriving] <= 0) continue;
      if (!is_repair && placement.nodes_size() < placement.target_nodes_size()) {
        return Move{arriving};
      }
      for (const uint32_t departing : placement.nodes()) {
        if (contains_node(placement.target_nodes(), departing)) continue;
        if (!is_repair || is_abandoned(departing)) moves.push_back({arriving, departing});
      }
    }
    if (moves.empty()) return std::nullopt;
    return std::ranges::max(moves, {}, [&](Move move) { return count_machines(placement, move); });
  }

  size_t count_machines(const internal::Placement& placement, Move move) const {
    std::set<std::string_view> machines;
    for (const uint32_t node : placement.nodes()) {
      const NodeId holder(node == move.departing_node ? move.arriving_node : node);
      machines.insert(find_node_record(topology_, holder)->machine());
    }
    return machines.size();
  }

  void start_move(internal::Placement& placement, Move move) {
    --capacities_[move.arriving_node];
    placement.set_version(placement.version() + 1);
    erase_node(*placement.mutable_departing_nodes(), move.arriving_node);
    placement.add_arriving_nodes(move.arriving_node);
    if (move.departing_node == 0) return placement.add_nodes(move.arriving_node);
    std::ranges::replace(*placement.mutable_nodes(), move.departing_node, move.arriving_node);
    erase_node(*placement.mutable_arriving_nodes(), move.departing_node);
    placement.add_departing_nodes(move.departing_node);
  }

  internal::Topology& topology_;
  const internal::ClusterStatus& status_;
  const std::set<uint32_t> reachable_nodes_;
  // How many more replicas each node may start to receive.
  std::map<uint32_t, int64_t> capacities_;
};

}  // namespace

internal::Topology plan_moves(internal::Topology topology, const internal::ClusterStatus& status,
                              const std::set<uint32_t>& lost_nodes, size_t max_incoming_moves) {
  MovePlanner planner(topology, status);
  planner.finish_moves();
  planner.update_targets(lost_nodes);
  planner.start_moves(max_incoming_moves);
  return topology;
}

}  // namespace subspace
