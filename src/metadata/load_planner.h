#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/time.h"
#include "metadata/control_options.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

// Estimated cores. They come from counts of players and commands, not from measured CPU time, so
// they do not depend on where the shard is.
struct ShardCost {
  // Includes the connections of the shard's players, which follow its leader.
  double leader = 0;
  double each_replica = 0;
};

// If the busiest node is far above the mean, sets target_nodes of one of its shards: another leader
// if that helps, or else another existing copyset. Returns whether it did. Each such step lowers
// the sum of squared node loads, so with constant `costs` no placement recurs.
bool plan_load_move(internal::Topology& topology, std::span<const ShardCost> costs,
                    double min_busiest_cores);

// Averages the loads that shard leaders report, and paces plan_load_move().
class LoadPlanner {
 public:
  explicit LoadPlanner(const ControlOptions& options) : options_(options) {}

  // Call it in each round. `status` summarizes the topology that `topology` was planned from.
  void plan_round(internal::Topology& topology, const internal::ClusterStatus& status,
                  MonotonicTime now);

 private:
  void add_samples(const internal::ClusterStatus& status, MonotonicTime now);

  const ControlOptions options_;
  // By shard id.
  std::vector<ShardCost> costs_;
  std::optional<MonotonicTime> sample_time_;
  MonotonicTime next_move_time_;
};

}  // namespace subspace
