#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "common/timer.h"
#include "node/node_context.h"

namespace subspace {

// Exchanges the utilization of a data node's scene loops with the other replicas of its shards on
// Service::kFeedLoad, and announces the result of choose_shed_level() through the router.
class FeedShedder final : private PeerHandler {
 public:
  explicit FeedShedder(NodeContext& node);
  ~FeedShedder() override;

 private:
  struct Report {
    double utilization = 0;
    MonotonicTime expiry_time;
  };

  bool on_message(Endpoint sender, std::string_view message) override;
  void on_link_down(NodeId peer) override { reports_.erase(peer); }

  void on_timer();
  double sample_utilization();
  std::set<NodeId> list_partners() const;

  NodeContext& node_;
  // The latest samples of each scene loop, the oldest first.
  std::deque<std::vector<LoopTimes>> samples_;
  std::map<NodeId, Report> reports_;
  MonotonicTime next_change_time_;
  bool was_slow_ = false;
  Timer timer_;
};

}  // namespace subspace
