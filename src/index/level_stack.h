#pragma once

#include "common/task_scope.h"
#include "index/level.h"

namespace subspace {

// The immutable levels of an index, in memory. One merge at a time runs on
// BackgroundQueue::kMaintenance, and keeps each level more than twice as large as the next. It
// belongs to the loop's thread.
class LevelStack {
 public:
  LevelStack(EventLoop& loop, const SolarSystem& system)
      : loop_(loop), system_(system), scope_(loop) {}

  void push_level(Level level);
  void erase_range(VesselRange range);

  // The vector is never modified, so it may be passed to another thread.
  const std::shared_ptr<const std::vector<Level>>& get_levels() const { return levels_; }
  bool is_merging() const { return is_merging_; }

 private:
  void publish_levels(std::vector<Level> levels);
  void start_merge_if_needed();
  void start_merge(size_t begin, size_t end);
  void finish_merge(size_t begin, size_t end, Level merged);

  EventLoop& loop_;
  const SolarSystem& system_;
  // During a merge, levels are only appended, so the merge's indexes stay valid.
  std::shared_ptr<const std::vector<Level>> levels_ = std::make_shared<std::vector<Level>>();
  bool is_merging_ = false;
  std::vector<VesselRange> ranges_erased_during_merge_;
  TaskScope scope_;
};

}  // namespace subspace
