#pragma once

#include <memory>
#include <vector>

#include "common/event_loop.h"
#include "common/timer.h"
#include "history/history_options.h"
#include "history/history_statistics.h"
#include "history/reads/history_reader.h"
#include "storage/file_system.h"
#include "storage/key_value_store.h"
#include "tiering/cold_tier_dependencies.h"

namespace subspace {

class ChangeQueue;
class ClosedTubeIndex;
class ColdTier;
class ShardHistory;
class StoreMaintenance;

// What the vessel histories of one node's replicas share. ShardHistory writes a shard's history,
// and a HistoryReader on another loop reads it. All methods belong to the writers' loop.
//
// A writer never waits for its reader. If a reader falls behind by more than
// HistoryOptions::max_queued_change_bytes, its shards are suspended: it closes them, and gets a new
// copy of each once it has caught up.
class History {
 public:
  // `store`, `index_files` and `system` must outlive the loop's background work. The History must
  // outlive every ShardHistory attached to it, and be destroyed while no reader's loop runs.
  History(EventLoop& loop, KeyValueStore& store, FileSystem& index_files, const SolarSystem& system,
          const HistoryOptions& options, ColdTierDependencies cold_tier = {});
  ~History();

  // Call it before any shard is attached. The readers divide the shards by get_reader_index().
  HistoryReader& add_reader(EventLoop& reader_loop);
  // Whether the readers have applied every change so far.
  bool are_readers_current() const;

  const SolarSystem& get_solar_system() const { return system_; }
  const HistoryOptions& get_options() const { return options_; }
  void apply_settings(const v1::Settings& settings);
  ColdTier& get_cold_tier() const { return *cold_tier_; }

  HistoryStatistics get_statistics() const;

 private:
  friend class ShardHistory;

  // Null without readers.
  ChangeQueue* find_change_queue(ShardId shard) const;
  StoreState get_store_state() const;
  void publish_store_state();
  void on_index_changed(const Status& status);
  void pass_read_barriers(ChangeQueue& changes, std::vector<BarrierRequest> requests);
  void suspend_shards(const ChangeQueue& changes);
  void resume_shards();

  EventLoop& loop_;
  KeyValueStore& store_;
  const SolarSystem& system_;
  // Background work takes a copy.
  HistoryOptions options_;
  // Indexed by shard id. Null unless attached.
  std::vector<ShardHistory*> shards_;
  ArchiveCounters archived_;
  std::unique_ptr<ClosedTubeIndex> closed_tubes_;
  std::unique_ptr<StoreMaintenance> maintenance_;
  std::unique_ptr<ColdTier> cold_tier_;
  // Parallel.
  std::vector<std::unique_ptr<HistoryReader>> readers_;
  std::vector<std::unique_ptr<ChangeQueue>> change_queues_;
  Timer resume_timer_;
  TaskScope scope_;
};

}  // namespace subspace
