#pragma once

#include <vector>

#include "history/history_options.h"
#include "index/past_index.h"

namespace subspace {

// The closed tubes of a node at one moment.
struct PastState {
  PastSnapshot snapshot;
  uint64_t rebuild_count = 0;
  // Sorted. `snapshot` may lack tubes of these.
  std::vector<ShardId> loading_shards;
};

// What a reader knows of the parts of the history that all shards of a node share.
struct StoreState {
  PastState past;
  // As StoreMaintenance::get_detail_cutoff().
  ClusterTime detail_cutoff = kNoDetailTime;
  double position_tolerance_m = 0;
};

}  // namespace subspace
