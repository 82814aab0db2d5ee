#pragma once

#include <memory>

#include "shard_link/shard_client.h"

namespace subspace {

// Answers v1::ReadEvents by merging the streams of all shards. A cursor holds the serial of the
// last event read from each shard, so any node can continue it, and the cluster keeps no consumer
// state.
class EventReader {
 public:
  EventReader(EventLoop& loop, const v1::Settings& settings, uint64_t cluster_id,
              ShardClient& shards)
      : loop_(loop), settings_(settings), cluster_id_(cluster_id), shards_(shards) {}

  void read_page(const v1::ReadEvents& request, ReplyCallback on_reply);

 private:
  struct PageRead;

  void read_backlogs(const std::shared_ptr<PageRead>& read);
  void finish_page(PageRead& read) const;

  EventLoop& loop_;
  const v1::Settings& settings_;
  const uint64_t cluster_id_;
  ShardClient& shards_;
};

}  // namespace subspace
