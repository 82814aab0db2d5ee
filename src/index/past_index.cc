#include "index/past_index.h"

#include "common/log.h"
#include "common/path_counter.h"
#include "index/entry_buffer.h"
#include "index/query.h"
#include "index/segment_compaction.h"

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

std::vector<IndexEntry> copy_live_entries(std::span<const Level> levels, UniverseTime floor) {
  std::vector<IndexEntry> entries;
  for (const Level& level : levels) {
    EntryPointers pointers;
    level.source->append_all_entries(pointers);
    for (const IndexEntry* entry : pointers) {
      if (entry->tube.interval.end > floor && is_live(*entry, {&level, 1}))
        entries.push_back(*entry);
    }
  }
  return entries;
}

// Freeing or unmapping a large segment takes milliseconds.
void release_in_background(EventLoop& loop, std::shared_ptr<const void> garbage) {
  loop.run_in_background(
      BackgroundQueue::kMaintenance, [garbage = std::move(garbage)]() mutable { garbage.reset(); },
      [] {});
}

}  // namespace

StatusOr<std::vector<IndexMatch>> PastSnapshot::find_matches(const Tube& query) const {
  IndexQuery index_query(*system_, query);
  SUBSPACE_RETURN_IF_ERROR(run_query(index_query, [](VesselId) { return true; }));
  return index_query.find_matches();
}

Status PastSnapshot::run_query(IndexSearch& index_query,
                               absl::FunctionRef<bool(VesselId)> is_selected) const {
  for (const SavedSegment& segment : saved_->segments) {
    index_query.search_source(*segment.file, [&](const IndexEntry& entry) {
      return is_selected(entry.vessel) &&
             segment.is_live(entry.vessel, entry.tube.interval.end, floor_);
    });
    SUBSPACE_RETURN_IF_ERROR(segment.file->get_status());
  }
  const auto search_level = [&](const Level& level) {
    index_query.search_source(*level.source, [&](const IndexEntry& entry) {
      return is_selected(entry.vessel) && entry.tube.interval.end > floor_ &&
             is_live(entry, {&level, 1});
    });
  };
  std::ranges::for_each(*sealed_levels_, search_level);
  std::ranges::for_each(*levels_, search_level);
  search_level(make_level(tail_, tail_size_));
  return absl::OkStatus();
}

PastIndex::PastIndex(EventLoop& loop, const SolarSystem& system, FileSystem& files,
                     SavedIndex saved, PastIndexOptions options)
    : loop_(loop),
      system_(system),
      files_(files),
      options_(std::move(options)),
      tail_(make_tail(options_.tail_capacity)),
      levels_(std::make_unique<LevelStack>(loop, system)),
      saved_(std::make_shared<SavedIndex>(std::move(saved))),
      scope_(loop) {
  SUBSPACE_CHECK(options_.tail_capacity > 0);
}

void PastIndex::append_entry(const IndexEntry& entry) {
  tail_->push_back(entry);
  if (tail_->size() == options_.tail_capacity) seal_tail();
}

void PastIndex::append_entries(std::vector<IndexEntry> entries) {
  const auto storage = std::make_shared<std::vector<IndexEntry>>(std::move(entries));
  levels_->push_level(make_level(storage, storage->size()));
}

void PastIndex::save(SourcePositions positions) {
  next_positions_ = std::move(positions);
  start_write();
}

void PastIndex::erase_range(VesselRange range) {
  seal_tail();
  levels_->erase_range(range);
  auto sealed_levels = std::make_shared<std::vector<Level>>(*sealed_levels_);
  for (Level& level : *sealed_levels) level.erased_ranges.push_back(range);
  sealed_levels_ = std::move(sealed_levels);
  auto saved = std::make_shared<SavedIndex>(*saved_);
  saved->erase_range(range);
  saved_ = std::move(saved);

  if (next_positions_) next_positions_->erase(range);
  if (is_writing_) ranges_erased_during_write_.push_back(range);
  may_need_compaction_ = true;
  start_write();
}

void PastIndex::erase_before(UniverseTime floor) {
  if (floor <= floor_) return;
  floor_ = floor;
  may_need_compaction_ = true;
  start_write();
}

PastSnapshot PastIndex::get_snapshot() const {
  PastSnapshot snapshot;
  snapshot.system_ = &system_;
  snapshot.saved_ = saved_;
  snapshot.sealed_levels_ = sealed_levels_;
  snapshot.levels_ = levels_->get_levels();
  snapshot.tail_ = tail_;
  snapshot.tail_size_ = tail_->size();
  snapshot.floor_ = floor_;
  return snapshot;
}

void PastIndex::seal_tail() {
  levels_->push_level(make_level(tail_, tail_->size()));
  tail_ = make_tail(options_.tail_capacity);
}

void PastIndex::start_write() {
  if (is_writing_ || !(next_positions_ || may_need_compaction_)) return;
  is_writing_ = true;
  SegmentCompactor compactor{system_, files_, options_.max_segment_entry_count, floor_,
                             loop_.generate_random()};
  if (auto positions = std::exchange(next_positions_, std::nullopt)) {
    return start_save(compactor, *std::move(positions));
  }
  may_need_compaction_ = false;
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [compactor, saved = saved_]() mutable -> WriteResult {
        SavedIndex index = *saved;
        SUBSPACE_ASSIGN_OR_RETURN(const bool has_changed, compactor.compact_once(index));
        if (!has_changed) return std::nullopt;
        SUBSPACE_COUNT_PATH("orbit_index_compacted");
        SUBSPACE_RETURN_IF_ERROR(commit_saved_index(compactor.files, index));
        return index;
      },
      [this](WriteResult result) { finish_write(std::move(result)); });
}

void PastIndex::start_save(const SegmentCompactor& compactor, SourcePositions positions) {
  auto sealed_levels = std::make_shared<std::vector<Level>>(*sealed_levels_);
  std::ranges::copy(*levels_->get_levels(), std::back_inserter(*sealed_levels));
  sealed_levels->push_back(make_level(tail_, tail_->size()));
  sealed_levels_ = std::move(sealed_levels);
  tail_ = make_tail(options_.tail_capacity);
  levels_ = std::make_unique<LevelStack>(loop_, system_);
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [writer = compactor, levels = sealed_levels_, sync_sources = options_.sync_sources,
       index = SavedIndex{saved_->segments, std::move(positions)}]() mutable -> WriteResult {
        SUBSPACE_RETURN_IF_ERROR(
            writer.add_entries(copy_live_entries(*levels, writer.floor), index));
        SUBSPACE_RETURN_IF_ERROR(sync_sources());
        SUBSPACE_RETURN_IF_ERROR(commit_saved_index(writer.files, index));
        return std::move(index);
      },
      [this](WriteResult result) {
        if (result.ok()) {
          release_in_background(
              loop_, std::exchange(sealed_levels_, std::make_shared<std::vector<Level>>()));
        }
        finish_write(std::move(result));
      });
}

void PastIndex::finish_write(WriteResult result) {
  is_writing_ = false;
  const std::vector<VesselRange> erased_ranges = std::exchange(ranges_erased_during_write_, {});
  if (absl::IsDataLoss(result.status())) {
    // A copy, because it may destroy the index.
    return std::function(options_.on_damage)(result.status());
  }
  if (!result.ok()) {
    log_warning("cannot write the orbit index: {}", result.status().ToString());
  } else if (std::optional<SavedIndex>& index = *result) {
    for (const VesselRange range : erased_ranges) index->erase_range(range);
    release_in_background(loop_,
                          std::exchange(saved_, std::make_shared<SavedIndex>(*std::move(index))));
    may_need_compaction_ = true;
  }
  start_write();
}

}  // namespace subspace
