#pragma once

#include <map>

#include "model/refusal.h"
#include "shard_link/shard_client.h"

namespace subspace {

// Bounds the requests that one gateway admits for shards that make no progress. The replicas of a
// player's shard hold each in memory, outside all other budgets, until its shard has answered.
class StalledShardBudget {
 public:
  StalledShardBudget(EventLoop& loop, const ShardClient& shards, size_t capacity_bytes)
      : loop_(loop), shards_(shards), capacity_bytes_(capacity_bytes) {}

  // Charges the request if `shard` is stalled.
  Refusal admit_request(ShardId shard, size_t request_bytes);

 private:
  struct Charge {
    MonotonicTime time;
    size_t byte_count = 0;
  };

  EventLoop& loop_;
  const ShardClient& shards_;
  const size_t capacity_bytes_;
  std::map<ShardId, Charge> charges_;
};

}  // namespace subspace
