#pragma once

#include <algorithm>
#include <vector>

#include "view/viewer.h"

namespace subspace {

// The players who share a table. Their clocks are equal, but their shards' log times are not.
class ViewerGroup {
 public:
  void add_viewer(const ViewerHost& host) {
    const auto found = find_shard(host);
    (found == shards_.end() ? shards_.emplace_back() : *found).push_back(&host);
    ++size_;
  }

  void remove_viewer(const ViewerHost& host) {
    const auto shard = find_shard(host);
    shard->erase(std::ranges::find(*shard, &host));
    if (shard->empty()) shards_.erase(shard);
    --size_;
  }

  size_t get_size() const { return size_; }

  // The group must not be empty.
  ClusterTime get_min_log_time() const {
    ClusterTime time = shards_[0][0]->get_log_time();
    for (const Hosts& hosts : shards_) time = std::min(time, hosts[0]->get_log_time());
    return time;
  }

 private:
  using Hosts = std::vector<const ViewerHost*>;

  std::vector<Hosts>::iterator find_shard(const ViewerHost& host) {
    return std::ranges::find(shards_, host.get_shard(),
                             [](const Hosts& hosts) { return hosts[0]->get_shard(); });
  }

  size_t size_ = 0;
  std::vector<Hosts> shards_;
};

}  // namespace subspace
