#pragma once

#include <vector>

#include "scene/loading/subscription_table.h"

namespace subspace {

// Finds the members that a feed's reopened scenes have gained since `start_time`, without a query.
// The scenes first enter the matcher. Then the match log up to that moment is replayed.
class SceneResumption {
 public:
  SceneResumption(FeedServerContext& context, SubscriptionTable& subscriptions,
                  ClusterTime start_time)
      : matcher_(context.matcher), subscriptions_(subscriptions), start_time_(start_time) {}

  enum class Result { kUnfinished, kResumed, kLogExpired };
  // `scene_ids` is the same in every call.
  Result run_step(std::span<const uint64_t> scene_ids);

 private:
  WriteMatcher& matcher_;
  SubscriptionTable& subscriptions_;
  ClusterTime start_time_;
  size_t next_scene_index_ = 0;
  // Sorted.
  std::vector<uint64_t> matcher_keys_;
  uint64_t next_log_index_ = 0;
  uint64_t end_log_index_ = 0;
};

}  // namespace subspace
