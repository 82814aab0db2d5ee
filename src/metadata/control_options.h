#pragma once

#include <cstddef>

#include "common/time.h"

namespace subspace {

struct ControlOptions {
  // How often the metadata group's leader collects reports and plans.
  Duration planning_interval = 500ms;
  // The replicas of a node that has been unreachable for this long are rebuilt elsewhere.
  Duration rebuild_delay = 5min;
  // An ephemeral gateway is removed once no data node has had a link with it for this long.
  Duration gateway_removal_delay = 30s;
  // Replicas that one node receives at a time.
  size_t max_incoming_moves = 8;

  // A group's preferred leader gets the leadership once it has kept up for this long.
  Duration leader_return_delay = 10s;
  // Each node starts at most one such transfer in this time, because players follow leaders.
  Duration leader_transfer_interval = 1s;

  // The time constant of the average of each shard's load.
  Duration load_averaging_time = 60s;
  // No shard moves for its load while the busiest node needs fewer cores than this.
  double min_busiest_cores = 0.1;
  // At most one shard moves for its load in this time.
  Duration load_move_interval = 20s;
};

}  // namespace subspace
