#pragma once

#include <vector>

#include "common/task_scope.h"
#include "shard_link/shard_client.h"
#include "shard_link/subspace_directory.h"

namespace subspace {

// A read barrier for a node's SubspaceDirectory. ShardClient::is_directory_current() cannot replace
// it, because delayed frames satisfy that check. Concurrent callers share one query per shard.
class DirectoryBarrier {
 public:
  using DoneCallback = Callback<void(const Refusal&)>;

  // Covers the first `shard_count` shards. Shard 0 alone supplies the events.
  DirectoryBarrier(EventLoop& loop, ShardClient& shards, const SubspaceDirectory& directory,
                   uint32_t shard_count)
      : shards_(shards), directory_(directory), shard_count_(shard_count), tasks_(loop) {}

  // Unless `on_done` gets UNAVAILABLE, the directory then reflects every event and population that
  // those shards published before this call. It runs in a later task.
  void await_directory(DoneCallback on_done);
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

}  // namespace subspace
