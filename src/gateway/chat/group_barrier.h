#pragma once

#include <vector>

#include "common/task_scope.h"
#include "shard_link/shard_client.h"

namespace subspace {

// A player's groups come from the player's shard, in no order with the messages of a group's shard.
// This read barrier orders the two. Concurrent callers share one query per shard.
class GroupBarrier {
 public:
  using DoneCallback = Callback<void(const Refusal&)>;

  GroupBarrier(EventLoop& loop, ShardClient& shards)
      : shards_(shards), queues_(shards.get_shard_count()), tasks_(loop) {}

  // Unless `on_done` gets UNAVAILABLE, PlayerLink::get_groups() of `player` then reflects every
  // change that was acknowledged before this call. It runs in a later task.
  void await_groups(PlayerId player, DoneCallback on_done);

 private:
  struct Queue {
    bool is_running = false;
    // They arrived after the running query was sent.
    std::vector<DoneCallback> waiting;
  };

  // `player` is any of the shard of `queue`.
  void start_query(Queue& queue, PlayerId player);

  ShardClient& shards_;
  std::vector<Queue> queues_;
  TaskScope tasks_;
};

}  // namespace subspace
