#include "scene/loading/scene_resumption.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr size_t kResumedScenesPerStep = 32;
constexpr size_t kReplayedEntriesPerStep = 128;

}  // namespace

SceneResumption::Result SceneResumption::run_step(std::span<const uint64_t> scene_ids) {
  const MatchLog& log = matcher_.get_log();
  if (!log.is_complete_from(start_time_)) return Result::kLogExpired;

  if (next_scene_index_ < scene_ids.size()) {
    const size_t end = std::min(next_scene_index_ + kResumedScenesPerStep, scene_ids.size());
    for (; next_scene_index_ < end; ++next_scene_index_) {
      ServedSubscription* scene = subscriptions_.find_subscription(scene_ids[next_scene_index_]);
      if (scene == nullptr) continue;
      subscriptions_.match_writes(*scene, scene->tube);
      matcher_keys_.push_back(scene->matcher_keys[0]);
    }
    next_log_index_ = log.find_index(start_time_);
    end_log_index_ = log.get_end_index();
    return Result::kUnfinished;
  }

  const uint64_t end = std::min(next_log_index_ + kReplayedEntriesPerStep, end_log_index_);
  for (; next_log_index_ < end; ++next_log_index_) {
    const MatchLog::Entry& entry = log.get_entry(next_log_index_);
    if (subscriptions_.is_served(entry.vessel)) matcher_.replay_entry(entry, matcher_keys_);
  }
  return next_log_index_ < end_log_index_ ? Result::kUnfinished : Result::kResumed;
}

}  // namespace subspace
