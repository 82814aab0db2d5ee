#include "history/tubes/closed_tube_index.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"
#include "common/slot.h"

namespace subspace {
namespace {

constexpr Duration kBacklogPollInterval = 5ms;
constexpr Duration kLoadRetryDelay = 1s;
// These two bound the journals, and the tubes that the index holds in memory.
constexpr Duration kSaveInterval = 1min;
constexpr size_t kPagesPerSave = 4;
constexpr size_t kPagesPerSegment = 16;

}  // namespace

VesselRange get_vessel_range(ShardId shard, uint32_t shard_count) {
  const auto get_first_id = [&](uint64_t shard_index) {
    return ((shard_index << kSlotBits) + shard_count - 1) / shard_count << kVesselSerialBits;
  };
  // For the last shard, the end wraps around to the highest id.
  return {VesselId(get_first_id(shard.value)), VesselId(get_first_id(shard.value + 1) - 1)};
}

ClosedTubeIndex::ClosedTubeIndex(EventLoop& loop, KeyValueStore& store, FileSystem& files,
                                 const SolarSystem& system, const HistoryOptions& options,
                                 Callback<void(const Status&)> on_load_change)
    : loop_(loop),
      store_(store),
      files_(files),
      system_(system),
      options_(options),
      on_load_change_(std::move(on_load_change)),
      load_timer_(loop, [this] { load_next_page(); }),
      save_timer_(loop,
                  [this] {
                    save_index();
                    erase_vacated_shards();
                  }),
      scope_(loop) {
  const StatusOr<SavedIndex> saved = read_saved_index(files);
  if (!saved.ok()) log_warning("rebuilding the orbit index: {}", saved.status().ToString());
  open_index(saved.value_or(SavedIndex()));
  for (uint32_t index = 0; index < options.shard_count; ++index) {
    const ShardId shard(index);
    if (past_->get_saved_positions().contains(get_range(shard))) indexed_shards_.insert(shard);
  }
  save_timer_.start_periodic(kSaveInterval);
}

// A saved position that the store loses in a crash would cost a full load, so a save flushes it.
void ClosedTubeIndex::open_index(SavedIndex saved) {
  past_.emplace(
      loop_, system_, files_, std::move(saved),
      PastIndexOptions{.max_segment_entry_count = kPagesPerSegment * options_.tube_page_size,
                       .sync_sources = [&store = store_] { return store.flush(); },
                       .on_damage = [this](const Status& cause) { rebuild(cause); }});
}

SourcePosition ClosedTubeIndex::get_saved_position(ShardId shard) const {
  const auto entry = past_->get_saved_positions().find(get_range(shard));
  return entry == past_->get_saved_positions().end() ? SourcePosition() : entry->second;
}

void ClosedTubeIndex::attach_shard(ShardId shard, LoadedClosedTubes tubes) {
  const bool was_indexed = !indexed_shards_.insert(shard).second;
  if (!resume_from_journal(shard, tubes)) {
    if (was_indexed) past_->erase_range(get_range(shard));
    add_page(shard, std::move(tubes.first_page));
    load_next_page();
  }
  const SourcePosition first =
      tubes.journal.empty() ? tubes.position : tubes.journal.front().position;
  attached_shards_[shard] = {.writer_id = loop_.generate_random(),
                             .position = tubes.position,
                             .first_journal_sequence = first.sequence};
}

bool ClosedTubeIndex::resume_from_journal(ShardId shard, const LoadedClosedTubes& tubes) {
  const SourcePosition saved = get_saved_position(shard);
  auto record = std::ranges::find(tubes.journal, saved, &TubeJournalRecord::position);
  if (saved == SourcePosition() || (record == tubes.journal.end() && saved != tubes.position))
    return false;
  SUBSPACE_COUNT_PATH("orbit_index_resumed");
  std::vector<IndexEntry> entries;
  for (; record != tubes.journal.end(); ++record)
    std::ranges::copy(record->entries, std::back_inserter(entries));
  add_entries(std::move(entries));
  return true;
}

// The tubes stay, because a shard is also detached when the process ends.
void ClosedTubeIndex::detach_shard(ShardId shard) {
  attached_shards_.erase(shard);
  if (loading_shards_.erase(shard) == 0) return;
  ++cancelled_load_count_;
  on_load_change_(absl::OkStatus());
}

void ClosedTubeIndex::add_tube(ShardId shard, const IndexEntry& entry) {
  attached_shards_.at(shard).unstored_tubes.push_back(entry);
  past_->append_entry(entry);
  count_unsaved_tubes(1);
}

void ClosedTubeIndex::erase_before(UniverseTime floor) {
  floor_ = std::max(floor_, floor);
  past_->erase_before(floor_);
}

// Even without tubes, the first checkpoint leaves the default position.
TubeJournalChange ClosedTubeIndex::begin_checkpoint(ShardId shard) {
  AttachedShard& state = attached_shards_.at(shard);
  state.captured_tube_count = state.unstored_tubes.size();
  state.change = {
      .old_position = state.position,
      .new_position = state.position,
      .old_first_sequence = state.first_journal_sequence,
      .new_first_sequence = std::clamp(get_saved_position(shard).sequence,
                                       state.first_journal_sequence, state.position.sequence)};
  if (state.captured_tube_count > 0 || state.position == SourcePosition()) {
    state.change.new_position = {state.position.sequence + 1, state.writer_id};
  }
  return state.change;
}

void ClosedTubeIndex::finish_checkpoint(ShardId shard) {
  AttachedShard& state = attached_shards_.at(shard);
  state.position = state.change.new_position;
  state.first_journal_sequence = state.change.new_first_sequence;
  const auto later_tubes = std::span(state.unstored_tubes).subspan(state.captured_tube_count);
  state.unstored_tubes = std::vector(later_tubes.begin(), later_tubes.end());
}

PastState ClosedTubeIndex::get_state() const {
  PastState state{past_->get_snapshot(), rebuild_count_};
  for (const auto& [shard, next_key] : loading_shards_) state.loading_shards.push_back(shard);
  return state;
}

void ClosedTubeIndex::rebuild(const Status& cause) {
  SUBSPACE_COUNT_PATH("orbit_index_rebuilt");
  log_error("rebuilding the orbit index: {}", cause.ToString());
  ++rebuild_count_;
  ++cancelled_load_count_;
  open_index({});
  past_->erase_before(floor_);
  for (const auto& [shard, state] : attached_shards_) loading_shards_[shard].clear();
  for (const auto& [shard, state] : attached_shards_) add_entries(state.unstored_tubes);
  load_next_page();
  on_load_change_(absl::OkStatus());
}

void ClosedTubeIndex::add_entries(std::vector<IndexEntry> entries) {
  const size_t tube_count = entries.size();
  past_->append_entries(std::move(entries));
  count_unsaved_tubes(tube_count);
}

// A tube closed since the shard was attached may be read again here.
void ClosedTubeIndex::load_next_page() {
  if (is_reading_page_ || loading_shards_.empty()) return;
  if (past_->has_backlog()) return load_timer_.start(kBacklogPollInterval);
  is_reading_page_ = true;
  const ShardId shard = loading_shards_.begin()->first;
  scope_.run_in_background(
      BackgroundQueue::kMaintenance,
      [&store = store_, shard, key = loading_shards_[shard], limit = options_.tube_page_size] {
        return read_closed_tubes(store, shard, key, limit);
      },
      [this, shard, cancelled_count = cancelled_load_count_](StatusOr<ClosedTubePage> page) {
        is_reading_page_ = false;
        if (page.ok()) {
          if (cancelled_count == cancelled_load_count_) add_page(shard, *std::move(page));
          return load_next_page();
        }
        SUBSPACE_COUNT_PATH("history_tube_load_failed");
        log_error("cannot read the tubes of shard {}: {}", shard, page.status().ToString());
        on_load_change_(page.status());
        load_timer_.start(kLoadRetryDelay);
      });
}

void ClosedTubeIndex::add_page(ShardId shard, ClosedTubePage page) {
  add_entries(std::move(page.entries));
  if (!page.next_key.empty()) {
    loading_shards_[shard] = std::move(page.next_key);
  } else if (loading_shards_.erase(shard) != 0) {
    if (loading_shards_.empty()) save_index();
    on_load_change_(absl::OkStatus());
  }
}

void ClosedTubeIndex::count_unsaved_tubes(size_t tube_count) {
  unsaved_tube_count_ += tube_count;
  if (unsaved_tube_count_ >= kPagesPerSave * options_.tube_page_size) save_index();
}

void ClosedTubeIndex::save_index() {
  SourcePositions positions;
  for (const ShardId shard : indexed_shards_) {
    const auto state = attached_shards_.find(shard);
    const bool is_complete = state != attached_shards_.end() && !is_loading(shard);
    positions[get_range(shard)] = is_complete ? state->second.position : get_saved_position(shard);
  }
  if (std::exchange(unsaved_tube_count_, 0) > 0 || positions != past_->get_saved_positions()) {
    past_->save(std::move(positions));
  }
}

// The store has a summary of every replica that has written a checkpoint.
void ClosedTubeIndex::erase_vacated_shards() {
  for (const ShardId shard : indexed_shards_) {
    if (attached_shards_.contains(shard)) continue;
    scope_.run_in_background(
        BackgroundQueue::kMaintenance,
        [&store = store_, shard] { return store.get(Table::kHeads, make_shard_prefix(shard)); },
        [this, shard](const StatusOr<std::optional<std::string>>& summary) {
          if (!summary.ok() || summary->has_value() || attached_shards_.contains(shard)) return;
          indexed_shards_.erase(shard);
          past_->erase_range(get_range(shard));
        });
  }
}

}  // namespace subspace
