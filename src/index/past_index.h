#pragma once

#include <memory>
#include <vector>

#include "common/event_loop.h"
#include "index/index_entry.h"
#include "storage/file_system.h"

namespace subspace {

class LevelStack;
struct Level;

// The contents of a PastIndex at one moment. Cheap to copy, and usable on any thread, also after
// the index is destroyed.
class PastSnapshot {
 public:
  // The entries for which find_first_contact(query, entry) holds, in no particular order. It may
  // block on page faults, so call it in background work.
  std::vector<IndexMatch> find_matches(const Tube& query) const;

 private:
  friend class PastIndex;

  const SolarSystem* system_ = nullptr;
  std::shared_ptr<const std::vector<Level>> levels_;
  std::shared_ptr<const std::vector<IndexEntry>> tail_;
  size_t tail_size_ = 0;
  UniverseTime floor_;
};

struct PastIndexOptions {
  // Entries are scanned one by one until this many have collected.
  size_t tail_capacity = 256;
  // Smaller segments stay in memory.
  size_t min_file_entry_count = 4096;
  // Bounds the memory and the duration of one merge.
  size_t max_segment_entry_count = 524288;
};

// The closed tubes of a node, in memory-mapped k-d segments of about 50 bytes per entry, which are
// built on BackgroundQueue::kMaintenance. The files ("orbit-index-*") are derived data: the index
// starts empty and removes those of an earlier process. All methods belong to the loop's thread.
// `system` and `files` must outlive the loop's background work.
class PastIndex {
 public:
  PastIndex(EventLoop& loop, const SolarSystem& system, FileSystem& files,
            PastIndexOptions options = {});
  ~PastIndex();

  void append_entry(const IndexEntry& entry);
  // Bulk loading, in constant time. A loader bounds memory by pausing while is_merging().
  void append_entries(std::vector<IndexEntry> entries);
  bool is_merging() const;

  // Drops the entries in `range` that have been appended so far.
  void erase_range(VesselRange range);
  // Drops the entries with interval.end <= floor. The floor never decreases.
  void erase_before(UniverseTime floor);

  // Reflects every call so far, and does not allocate.
  PastSnapshot get_snapshot() const;

 private:
  void seal_tail();

  const SolarSystem& system_;
  size_t tail_capacity_;
  std::shared_ptr<std::vector<IndexEntry>> tail_;
  std::unique_ptr<LevelStack> levels_;
};

}  // namespace subspace
