#pragma once

#include <algorithm>
#include <list>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "view/viewer.h"

namespace subspace {

// The log time of each shard that has a viewer on this gateway. It always asks the same player,
// whose state therefore stays in the processor's cache.
class ShardLogTimes {
 public:
  using Hosts = std::list<const ViewerHost*>;

  Hosts::iterator add_host(const ViewerHost& host) {
    const size_t index = host.get_shard().value;
    if (index >= hosts_by_shard_.size()) hosts_by_shard_.resize(index + 1);
    Hosts& hosts = hosts_by_shard_[index];
    return hosts.insert(hosts.end(), &host);
  }
  void remove_host(Hosts::iterator host) {
    hosts_by_shard_[(*host)->get_shard().value].erase(host);
  }

  ClusterTime get_log_time(ShardId shard) const {
    return hosts_by_shard_[shard.value].front()->get_log_time();
  }

 private:
  std::vector<Hosts> hosts_by_shard_;
};

// The players who share a table. Their clocks are equal, but their shards' log times are not.
class ViewerGroup {
 public:
  explicit ViewerGroup(const ShardLogTimes& log_times) : log_times_(log_times) {}

  void add_viewer(const ViewerHost& host) {
    const auto found = std::ranges::find(shards_, host.get_shard(), &Entry::shard);
    ++(found == shards_.end() ? shards_.emplace_back(Entry{host.get_shard()}) : *found)
          .viewer_count;
    ++size_;
  }

  void remove_viewer(const ViewerHost& host) {
    const auto found = std::ranges::find(shards_, host.get_shard(), &Entry::shard);
    if (--found->viewer_count == 0) shards_.erase(found);
    --size_;
  }

  size_t get_size() const { return size_; }

  ClusterTime get_min_log_time() const {
    ClusterTime time = kEndOfClusterTime;
    for (const Entry& entry : shards_) time = std::min(time, log_times_.get_log_time(entry.shard));
    return time;
  }

 private:
  struct Entry {
    ShardId shard;
    uint32_t viewer_count = 0;
  };

  const ShardLogTimes& log_times_;
  size_t size_ = 0;
  absl::InlinedVector<Entry, 8> shards_;
};

}  // namespace subspace
