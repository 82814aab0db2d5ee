#pragma once

#include <limits>

#include "common/task_scope.h"
#include "index/level.h"
#include "storage/file_system.h"

namespace subspace {

struct LevelStackOptions {
  // Null keeps every segment in memory.
  FileSystem* files = nullptr;
  size_t min_file_entry_count = 0;
  size_t max_segment_entry_count = std::numeric_limits<size_t>::max();
};

// The immutable levels of an index. One merge at a time runs on BackgroundQueue::kMaintenance, and
// keeps each level more than twice as large as the next, up to the segment limit. It belongs to the
// loop's thread.
class LevelStack {
 public:
  LevelStack(EventLoop& loop, const SolarSystem& system, LevelStackOptions options = {});

  void push_level(Level level);
  void erase_range(VesselRange range);
  void raise_floor(UniverseTime floor);

  // The vector is never modified, so it may be passed to another thread.
  const std::shared_ptr<const std::vector<Level>>& get_levels() const { return levels_; }
  UniverseTime get_floor() const { return floor_; }
  bool is_merging() const { return is_merging_; }

 private:
  void publish_levels(std::vector<Level> levels);
  void start_merge_if_needed();
  void start_merge(size_t begin, size_t end);
  void finish_merge(size_t begin, size_t end, Level merged);

  EventLoop& loop_;
  const SolarSystem& system_;
  LevelStackOptions options_;
  // During a merge, levels are only appended, so the merge's indexes stay valid.
  std::shared_ptr<const std::vector<Level>> levels_ = std::make_shared<std::vector<Level>>();
  UniverseTime floor_{std::numeric_limits<int64_t>::min()};
  bool is_merging_ = false;
  std::vector<VesselRange> ranges_erased_during_merge_;
  uint64_t merge_count_ = 0;
  TaskScope scope_;
};

// The size of all files of the LevelStack that uses `files`. Call it on
// BackgroundQueue::kMaintenance, which creates and removes them.
uint64_t measure_index_files(FileSystem& files);

}  // namespace subspace
