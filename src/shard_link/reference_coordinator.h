#pragma once

#include "common/task_scope.h"
#include "common/timer.h"

namespace subspace {

class ShardClient;

// Samples the accounts of all shards, and sends their median to each shard that has another.
// Without a sample of every shard nothing changes, because the reachable accounts may be a
// minority. `on_done` gets the number of accounts. Calls may overlap, on any nodes.
void update_median_subspace(ShardClient& client, Callback<void(uint64_t account_count)> on_done);

// Calls update_median_subspace() periodically, on the leader of shard 0.
class ReferenceCoordinator {
 public:
  ReferenceCoordinator(EventLoop& loop, ShardClient& client);

 private:
  void start_round();

  ShardClient& client_;
  Timer round_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
