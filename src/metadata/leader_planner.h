#pragma once

#include <map>
#include <optional>
#include <span>

#include "common/time.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

// True if some data nodes lead nothing in any case, and the gateway-only nodes take all players.
bool selects_leaders_by_latency(const internal::Topology& topology);

// Makes the node with the shortest round trips the preferred leader of all shards of its copyset.
// A write crosses its leader's links four times, and each gateway exchanges a frame per round with
// each node that leads. See journal/decisions/leader-selection.md.
class LeaderPlanner {
 public:
  // Call it in each round. `status` summarizes the topology that `topology` was planned from. Does
  // nothing unless selects_leaders_by_latency(topology).
  void plan_round(internal::Topology& topology, const internal::ClusterStatus& status,
                  MonotonicTime now);

 private:
  struct NodeState {
    // A moving average. Zero until the first sample.
    Duration round_trip{};
    bool can_lead = false;
    // Leading lengthens a node's round trips, so one that was replaced for its latency is judged by
    // that latency until penalty_end_time. Each replacement doubles the period.
    Duration penalty_round_trip{};
    MonotonicTime penalty_end_time;
    int replacement_count = 0;
  };

  struct Change {
    std::span<const int> shards;
    uint32_t leader = 0;
    // Over all those shards.
    Duration gain{};
  };

  void add_samples(const internal::ClusterStatus& status, MonotonicTime now);
  Duration estimate_round_trip(uint32_t node, MonotonicTime now) const;
  std::optional<Change> find_change(const internal::Topology& topology,
                                    const internal::ClusterStatus& status,
                                    std::span<const int> shards, MonotonicTime now) const;
  void apply_change(internal::Topology& topology, const Change& change, MonotonicTime now);

  std::map<uint32_t, NodeState> nodes_;
  std::optional<MonotonicTime> sample_time_;
  MonotonicTime next_change_time_;
};

}  // namespace subspace
