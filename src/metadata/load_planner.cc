#include "metadata/load_planner.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr double kCoresPerPlayer = 150e-6;
constexpr double kLeaderSecondsPerCommand = 15e-6;
constexpr double kReplicaSecondsPerCommand = 5e-6;

constexpr double kMinBusiestToMeanRatio = 1.25;
// A node that gains load stays this far below where the busiest was, so noise undoes no move.
constexpr double kMaxReceiverToBusiestRatio = 0.85;
// Memory and disk follow the replica count, whatever the load.
constexpr double kMaxReplicaCountToMeanRatio = 1.25;

// The leader comes first.
using Copyset = std::vector<uint32_t>;

struct NodeLoad {
  double cores = 0;
  int replica_count = 0;
};

using NodeLoads = std::map<uint32_t, NodeLoad>;

// `sign` is 1 to add the shard and -1 to remove it.
void add_shard(NodeLoads& loads, const Copyset& nodes, ShardCost cost, int sign) {
  for (const uint32_t node : nodes) {
    loads[node].cores += sign * (cost.each_replica + (node == nodes.front() ? cost.leader : 0));
    loads[node].replica_count += sign;
  }
}

class MoveSearch {
 public:
  struct Move {
    size_t shard = 0;
    Copyset target;
  };

  MoveSearch(const internal::Topology& topology, std::span<const ShardCost> costs) : costs_(costs) {
    for (size_t shard = 0; shard < costs.size(); ++shard) {
      const auto& nodes = topology.placements(static_cast<int>(shard)).nodes();
      Copyset copyset = placements_.emplace_back(nodes.begin(), nodes.end());
      add_shard(loads_, copyset, costs[shard], 1);
      std::ranges::sort(copyset);
      for (size_t index = 0; index < copyset.size(); ++index) {
        std::ranges::rotate(copyset, copyset.begin() + 1);
        targets_.insert(copyset);
      }
    }
    for (const auto& [node, load] : loads_) {
      mean_cores_ += load.cores / static_cast<double>(loads_.size());
      mean_replica_count_ += load.replica_count / static_cast<double>(loads_.size());
      if (load.cores <= busiest_cores_) continue;
      busiest_cores_ = load.cores;
      busiest_node_ = node;
    }
  }

  bool is_uneven(double min_busiest_cores) const {
    return busiest_cores_ > std::max(min_busiest_cores, kMinBusiestToMeanRatio * mean_cores_);
  }

  std::optional<Move> find_best_move(bool moves_replicas) const {
    std::optional<Move> best_move;
    double best_gain = 0;
    for (size_t shard = 0; shard < placements_.size(); ++shard) {
      if (std::ranges::count(placements_[shard], busiest_node_) == 0) continue;
      for (const Copyset& target : targets_) {
        if (std::ranges::is_permutation(target, placements_[shard]) == moves_replicas) continue;
        const double gain = compute_gain(shard, target);
        if (gain <= best_gain) continue;
        best_gain = gain;
        best_move = Move{shard, target};
      }
    }
    return best_move;
  }

 private:
  // The decrease of the sum of squared loads, or zero if the move is not allowed.
  double compute_gain(size_t shard, const Copyset& target) const {
    NodeLoads changes;
    add_shard(changes, placements_[shard], costs_[shard], -1);
    add_shard(changes, target, costs_[shard], 1);
    // Less than an average replica's load is not worth a move.
    const double min_relief = mean_cores_ / mean_replica_count_;
    if (changes[busiest_node_].cores > -min_relief) return 0;
    double gain = 0;
    for (const auto& [node, change] : changes) {
      const NodeLoad& load = loads_.at(node);
      const double cores = load.cores + change.cores;
      if ((change.cores > 0 && cores > kMaxReceiverToBusiestRatio * busiest_cores_) ||
          (change.replica_count > 0 &&
           load.replica_count >= kMaxReplicaCountToMeanRatio * mean_replica_count_)) {
        return 0;
      }
      gain += load.cores * load.cores - cores * cores;
    }
    return gain;
  }

  const std::span<const ShardCost> costs_;
  std::vector<Copyset> placements_;
  // Each existing copyset with each of its nodes as leader.
  std::set<Copyset> targets_;
  NodeLoads loads_;
  double mean_cores_ = 0;
  double mean_replica_count_ = 0;
  uint32_t busiest_node_ = 0;
  double busiest_cores_ = 0;
};

// Loads follow the placement only then.
bool is_settled(const internal::Topology& topology, const internal::ClusterStatus& status) {
  const auto has_preferred_leader = [](const internal::GroupHealth& group) {
    return group.leader() == group.placement().nodes(0);
  };
  const auto has_target = [](const internal::Placement& placement) {
    return !placement.target_nodes().empty();
  };
  return status.is_balanced() && status.under_replicated_group_count() == 0 &&
         std::ranges::all_of(status.groups(), has_preferred_leader) &&
         std::ranges::none_of(topology.placements(), has_target);
}

}  // namespace

bool plan_load_move(internal::Topology& topology, std::span<const ShardCost> costs,
                    double min_busiest_cores) {
  const MoveSearch search(topology, costs);
  if (!search.is_uneven(min_busiest_cores)) return false;
  auto move = search.find_best_move(/*moves_replicas=*/false);
  if (!move) move = search.find_best_move(/*moves_replicas=*/true);
  if (!move) return false;
  SUBSPACE_COUNT_PATH("shard_moved_for_load");
  log_info("shard {}: moving to leader {} to balance the load", move->shard, move->target.front());
  topology.mutable_placements(static_cast<int>(move->shard))
      ->mutable_target_nodes()
      ->Assign(move->target.begin(), move->target.end());
  return true;
}

void LoadPlanner::plan_round(internal::Topology& topology, const internal::ClusterStatus& status,
                             MonotonicTime now) {
  add_samples(status, now);
  if (now < next_move_time_ || !is_settled(topology, status)) return;
  next_move_time_ = now + options_.load_move_interval;
  plan_load_move(topology, costs_, options_.min_busiest_cores);
}

void LoadPlanner::add_samples(const internal::ClusterStatus& status, MonotonicTime now) {
  const std::optional<MonotonicTime> previous_time = std::exchange(sample_time_, now);
  if (!previous_time || now - *previous_time > options_.load_averaging_time) {
    costs_.assign(status.groups_size() - 1, {});
    next_move_time_ = now + options_.load_averaging_time;
    return;
  }
  const double weight = 1.0 * (now - *previous_time) / options_.load_averaging_time;
  for (size_t shard = 0; shard < costs_.size(); ++shard) {
    const internal::GroupHealth& group = status.groups(static_cast<int>(shard));
    if (group.leader() == 0) continue;
    const auto player_count = static_cast<double>(group.load().player_count());
    const auto command_rate = static_cast<double>(group.load().commands_per_second());
    ShardCost& cost = costs_[shard];
    cost.leader =
        std::lerp(cost.leader,
                  kCoresPerPlayer * player_count + kLeaderSecondsPerCommand * command_rate, weight);
    cost.each_replica =
        std::lerp(cost.each_replica, kReplicaSecondsPerCommand * command_rate, weight);
  }
}

}  // namespace subspace
