#pragma once

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "view/cache/timeline.h"
#include "view/viewer.h"

namespace subspace {

// The players who share a table. Their clocks are equal, but their shards' log times are not.
class ViewerGroup {
 public:
  void add_viewer(const ViewerHost& host) {
    const auto found = std::ranges::find(shards_, &host.get_shard(), &Entry::shard);
    ++(found == shards_.end() ? shards_.emplace_back(Entry{&host.get_shard()}) : *found)
          .viewer_count;
    ++size_;
  }

  void remove_viewer(const ViewerHost& host) {
    const auto found = std::ranges::find(shards_, &host.get_shard(), &Entry::shard);
    if (--found->viewer_count == 0) shards_.erase(found);
    --size_;
  }

  size_t get_size() const { return size_; }

  ClusterTime get_min_log_time() const {
    ClusterTime time = kEndOfClusterTime;
    for (const Entry& entry : shards_) time = std::min(time, entry.shard->get_log_time());
    return time;
  }

 private:
  struct Entry {
    const LogTimeSource* shard;
    uint32_t viewer_count = 0;
  };

  size_t size_ = 0;
  absl::InlinedVector<Entry, 6> shards_;
};

}  // namespace subspace
