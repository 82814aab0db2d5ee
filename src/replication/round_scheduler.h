#pragma once

#include <span>
#include <vector>

#include "common/ids.h"
#include "common/timer.h"
#include "replication/replication_options.h"

namespace subspace {

// Collects the groups that have work and starts rounds for them. A round costs one sync and one
// send per peer whatever it carries, so a token bucket limits their rate.
class RoundScheduler {
 public:
  RoundScheduler(EventLoop& loop, const ReplicationOptions& options,
                 Callback<void(std::span<const ShardId>)> run_round);

  // Includes `shard` in the next round that has not started yet.
  void add_shard(ShardId shard);

 private:
  void start_round();

  EventLoop& loop_;
  const Duration interval_;
  const Duration burst_duration_;
  Callback<void(std::span<const ShardId>)> run_round_;
  std::vector<ShardId> next_shards_;
  std::vector<ShardId> current_shards_;
  std::vector<bool> is_scheduled_;  // indexed by ShardId
  MonotonicTime next_token_time_;
  Timer timer_;
};

}  // namespace subspace
