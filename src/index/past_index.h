#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "common/task_scope.h"
#include "index/level_stack.h"
#include "index/saved_index.h"

namespace subspace {

class IndexSearch;
struct SegmentCompactor;

// The contents of a PastIndex at one moment. Cheap to copy, and usable on any thread, also after
// the index is destroyed.
class PastSnapshot {
 public:
  // The entries for which find_first_contact(query, entry) holds, in no particular order. Fails if
  // a file is damaged. It may block on page faults, so call it in background work.
  StatusOr<std::vector<IndexMatch>> find_matches(const Tube& query) const;
  // The same search, without the vessels for which `is_selected` returns false.
  Status run_query(IndexSearch& index_query, absl::FunctionRef<bool(VesselId)> is_selected) const;
  // If not, destroying this snapshot may free or unmap segments, which takes milliseconds.
  bool shares_segments_with(const PastSnapshot& other) const {
    return saved_ == other.saved_ && sealed_levels_ == other.sealed_levels_ &&
           levels_ == other.levels_;
  }

 private:
  friend class PastIndex;

  const SolarSystem* system_ = nullptr;
  std::shared_ptr<const SavedIndex> saved_;
  std::shared_ptr<const std::vector<Level>> sealed_levels_;
  std::shared_ptr<const std::vector<Level>> levels_;
  std::shared_ptr<const std::vector<IndexEntry>> tail_;
  size_t tail_size_ = 0;
  UniverseTime floor_;
};

struct PastIndexOptions {
  // Entries are scanned one by one until this many have collected.
  size_t tail_capacity = 256;
  // Of one file. Bounds the memory and the duration of a compaction.
  size_t max_segment_entry_count = 262144;
  // Runs in the background before new positions are saved, and makes their sources durable.
  std::function<Status()> sync_sources = absl::OkStatus;
  // Runs on the loop when a compaction has found a damaged file.
  std::function<void(const Status&)> on_damage = [](const Status& /*status*/) {};
};

// The closed tubes of a node. New entries stay in memory until save() moves them to segment files,
// which are written and compacted on BackgroundQueue::kMaintenance. All methods belong to the
// loop's thread. `system` and `files` must outlive the loop's background work.
class PastIndex {
 public:
  // `saved` is empty or the result of read_saved_index(files).
  PastIndex(EventLoop& loop, const SolarSystem& system, FileSystem& files, SavedIndex saved,
            PastIndexOptions options = {});

  void append_entry(const IndexEntry& entry);
  // Bulk loading, in constant time. A loader bounds memory by pausing while has_backlog().
  void append_entries(std::vector<IndexEntry> entries);
  bool has_backlog() const { return levels_->is_merging() || next_positions_.has_value(); }
  bool is_idle() const { return !has_backlog() && !is_writing_; }

  // Makes all entries so far durable together with `positions`, in the background. After a failure
  // they stay in memory until the next call.
  void save(SourcePositions positions);
  const SourcePositions& get_saved_positions() const { return saved_->positions; }

  // Drops the entries in `range` that have been appended so far, and its position.
  void erase_range(VesselRange range);
  // Drops the entries with interval.end <= floor. The floor never decreases.
  void erase_before(UniverseTime floor);

  // Reflects every call so far, and does not allocate.
  PastSnapshot get_snapshot() const;

 private:
  // Empty if nothing has changed.
  using WriteResult = StatusOr<std::optional<SavedIndex>>;

  void seal_tail();
  void start_write();
  void start_save(const SegmentCompactor& compactor, SourcePositions positions);
  void finish_write(WriteResult result);

  EventLoop& loop_;
  const SolarSystem& system_;
  FileSystem& files_;
  const PastIndexOptions options_;
  UniverseTime floor_{std::numeric_limits<int64_t>::min()};

  // An entry moves through these four in order.
  std::shared_ptr<std::vector<IndexEntry>> tail_;
  std::unique_ptr<LevelStack> levels_;
  std::shared_ptr<const std::vector<Level>> sealed_levels_ = std::make_shared<std::vector<Level>>();
  std::shared_ptr<const SavedIndex> saved_;

  // One save or compaction runs at a time.
  bool is_writing_ = false;
  bool may_need_compaction_ = true;
  std::optional<SourcePositions> next_positions_;
  std::vector<VesselRange> ranges_erased_during_write_;
  TaskScope scope_;
};

}  // namespace subspace
