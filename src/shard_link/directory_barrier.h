#pragma once

#include <vector>

#include "common/task_scope.h"
#include "shard_link/shard_client.h"
#include "shard_link/subspace_directory.h"

namespace subspace {

// A read barrier for a node's SubspaceDirectory. Its is_current() cannot replace the barrier,
// because delayed frames satisfy that check. Concurrent callers share one query per shard.
class DirectoryBarrier {
 public:
  using DoneCallback = Callback<void(const Refusal&)>;

  // Covers the first `shard_count` shards. Shard 0 alone supplies the events.
  DirectoryBarrier(EventLoop& loop, ShardClient& shards, const SubspaceDirectory& directory,
                   uint32_t shard_count)
      : shards_(shards), directory_(directory), shard_count_(shard_count), tasks_(loop) {}

  // Unless `on_done` gets UNAVAILABLE, the directory then reflects every event and population that
  // those shards published before this call. Any loop may call it, and `on_done` runs in a later
  // task of that loop, `caller`.
  void await_directory(EventLoop& caller, DoneCallback on_done);
  const SubspaceDirectory& get_directory() const { return directory_; }

 private:
  void start_queries();
  void accept_reply(const v1::Reply& reply);

  ShardClient& shards_;
  const SubspaceDirectory& directory_;
  uint32_t shard_count_;
  uint32_t pending_query_count_ = 0;
  Refusal refusal_;
  std::vector<DoneCallback> current_callbacks_;
  // They arrived after the pending queries were submitted.
  std::vector<DoneCallback> next_callbacks_;
  TaskScope tasks_;
};

// The one directory of a node, which all its loops use. It is constructed on the main loop.
struct NodeDirectory {
  NodeDirectory(EventLoop& loop, ShardClient& shards, Duration retention)
      : subspaces(loop, retention),
        event_barrier(loop, shards, subspaces, /*shard_count=*/1),
        population_barrier(loop, shards, subspaces, shards.get_shard_count()) {
    shards.set_directory_listener(&subspaces);
  }

  SubspaceDirectory subspaces;
  DirectoryBarrier event_barrier;
  DirectoryBarrier population_barrier;
};

}  // namespace subspace
