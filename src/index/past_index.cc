#include "index/past_index.h"

#include "index/entry_buffer.h"
#include "index/level_stack.h"
#include "index/query.h"

namespace subspace {
namespace {

// Snapshots read the tail from other threads, so it must never reallocate.
std::shared_ptr<std::vector<IndexEntry>> make_tail(size_t capacity) {
  auto tail = std::make_shared<std::vector<IndexEntry>>();
  tail->reserve(capacity);
  return tail;
}

Level make_level(std::shared_ptr<const std::vector<IndexEntry>> entries, size_t entry_count) {
  return {.source = std::make_shared<EntryBuffer>(std::move(entries), entry_count)};
}

}  // namespace

std::vector<IndexMatch> PastSnapshot::find_matches(const Tube& query) const {
  return search_levels(*system_, query, *levels_, make_level(tail_, tail_size_), floor_);
}

PastIndex::PastIndex(EventLoop& loop, const SolarSystem& system, FileSystem& files,
                     PastIndexOptions options)
    : system_(system),
      tail_capacity_(options.tail_capacity),
      tail_(make_tail(tail_capacity_)),
      levels_(std::make_unique<LevelStack>(loop, system,
                                           LevelStackOptions{&files, options.min_file_entry_count,
                                                             options.max_segment_entry_count})) {
  SUBSPACE_CHECK(tail_capacity_ > 0);
}

PastIndex::~PastIndex() = default;

void PastIndex::append_entry(const IndexEntry& entry) {
  tail_->push_back(entry);
  if (tail_->size() == tail_capacity_) seal_tail();
}

void PastIndex::append_entries(std::vector<IndexEntry> entries) {
  const auto storage = std::make_shared<std::vector<IndexEntry>>(std::move(entries));
  levels_->push_level(make_level(storage, storage->size()));
}

bool PastIndex::is_merging() const { return levels_->is_merging(); }

void PastIndex::erase_range(VesselRange range) {
  seal_tail();
  levels_->erase_range(range);
}

void PastIndex::erase_before(UniverseTime floor) { levels_->raise_floor(floor); }

PastSnapshot PastIndex::get_snapshot() const {
  PastSnapshot snapshot;
  snapshot.system_ = &system_;
  snapshot.levels_ = levels_->get_levels();
  snapshot.tail_ = tail_;
  snapshot.tail_size_ = tail_->size();
  snapshot.floor_ = levels_->get_floor();
  return snapshot;
}

void PastIndex::seal_tail() {
  levels_->push_level(make_level(tail_, tail_->size()));
  tail_ = make_tail(tail_capacity_);
}

}  // namespace subspace
