#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/timer.h"
#include "history/reads/store_state.h"
#include "history/tubes/closed_tubes.h"
#include "index/past_index.h"

namespace subspace {

VesselRange get_vessel_range(ShardId shard, uint32_t shard_count);

// Keeps a PastIndex with at least the closed tubes of every attached shard that is not loading.
//
// The index outlives the process. If its saved position for a shard is in that shard's journal, it
// needs only the later records. Otherwise, as after a snapshot, it reads all tubes of the shard in
// the background. Extra or repeated tubes only cause false matches.
class ClosedTubeIndex {
 public:
  // Opens the saved index, so it blocks. `on_load_change` runs when a shard is no longer loading,
  // when a rebuild begins, and after each failed read.
  ClosedTubeIndex(EventLoop& loop, KeyValueStore& store, FileSystem& files,
                  const SolarSystem& system, const HistoryOptions& options,
                  Callback<void(const Status&)> on_load_change);

  void attach_shard(ShardId shard, LoadedClosedTubes tubes);
  void detach_shard(ShardId shard);
  bool is_loading(ShardId shard) const { return loading_shards_.contains(shard); }

  void add_tube(ShardId shard, const IndexEntry& entry);
  void erase_before(UniverseTime floor);
  // The checkpoint stores every tube of `shard` that has been added so far.
  TubeJournalChange begin_checkpoint(ShardId shard);
  void finish_checkpoint(ShardId shard);

  PastState get_state() const;
  // Discards the index because a file is damaged, and loads all shards again.
  void rebuild(const Status& cause);
  uint64_t get_rebuild_count() const { return rebuild_count_; }

 private:
  struct AttachedShard {
    uint64_t writer_id = 0;
    // As of the last finished checkpoint.
    SourcePosition position;
    uint64_t first_journal_sequence = 0;
    // The tubes since then, which a rebuild would not find in the store.
    std::vector<IndexEntry> unstored_tubes;
    // Of the checkpoint in flight.
    TubeJournalChange change;
    size_t captured_tube_count = 0;
  };

  VesselRange get_range(ShardId shard) const {
    return get_vessel_range(shard, options_.shard_count);
  }
  SourcePosition get_saved_position(ShardId shard) const;
  void open_index(SavedIndex saved);
  bool resume_from_journal(ShardId shard, const LoadedClosedTubes& tubes);
  void add_entries(std::vector<IndexEntry> entries);
  void load_next_page();
  void add_page(ShardId shard, ClosedTubePage page);
  void count_unsaved_tubes(size_t tube_count);
  void save_index();
  void erase_vacated_shards();

  EventLoop& loop_;
  KeyValueStore& store_;
  FileSystem& files_;
  const SolarSystem& system_;
  const HistoryOptions& options_;
  Callback<void(const Status&)> on_load_change_;

  std::optional<PastIndex> past_;
  UniverseTime floor_;
  size_t unsaved_tube_count_ = 0;
  uint64_t rebuild_count_ = 0;
  std::map<ShardId, AttachedShard> attached_shards_;
  // The shards of which `past_` may have tubes, attached or not.
  std::set<ShardId> indexed_shards_;

  // The key of each loading shard's next page.
  std::map<ShardId, std::string> loading_shards_;
  bool is_reading_page_ = false;
  // Tells whether the page being read may belong to an earlier load.
  uint64_t cancelled_load_count_ = 0;
  Timer load_timer_;
  Timer save_timer_;
  TaskScope scope_;
};

}  // namespace subspace
