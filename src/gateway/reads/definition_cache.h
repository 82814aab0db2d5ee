#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/hash_map.h"
#include "common/task_scope.h"
#include "view/view_service.h"

namespace subspace {

// The definitions that a gateway's players have read most recently, by hash. It decides nothing
// about visibility: a caller has the hash only from a version that its player may see.
class DefinitionCache {
 public:
  using ReplyPtr = std::shared_ptr<const v1::Reply>;
  using ReadCallback = Callback<void(ReplyPtr)>;

  DefinitionCache(EventLoop& loop, ViewService& views, uint32_t shard_count, size_t capacity_bytes)
      : views_(views), shard_count_(shard_count), capacity_bytes_(capacity_bytes), tasks_(loop) {}

  // `vessel` had the definition `hash` at `time`. Passes that definition or an error to `on_done`,
  // possibly before returning, or null if a write in the past has made the caller's look-up stale.
  void read_definition(const std::string& hash, VesselId vessel, UniverseTime time,
                       ReadCallback on_done);

  size_t get_capacity_bytes() const { return capacity_bytes_; }
  size_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_request_count() const { return request_count_; }
  // The requests that read a replica.
  uint64_t get_miss_count() const { return miss_count_; }

 private:
  // With the shard, so that a read never waits for a shard that it does not need.
  using ReadKey = std::pair<ShardId, std::string>;

  void finish_read(const ReadKey& key, v1::Reply reply);
  void insert_entry(const ReplyPtr& reply);

  ViewService& views_;
  const uint32_t shard_count_;
  const size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  // The most recently used first.
  std::list<ReplyPtr> entries_;
  HashMap<std::string, std::list<ReplyPtr>::iterator> entries_by_hash_;
  std::map<ReadKey, std::vector<ReadCallback>> pending_reads_;
  uint64_t request_count_ = 0;
  uint64_t miss_count_ = 0;
  TaskScope tasks_;
};

}  // namespace subspace
