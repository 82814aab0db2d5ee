#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/timer.h"
#include "history/archive/shard_archive.h"
#include "history/heads/recent_history.h"
#include "history/history.h"
#include "history/reads/readable_shard.h"
#include "history/serving_replica.h"
#include "storage/checkpoint.h"
#include "tiering/cold_source.h"

namespace subspace {

// The vessel history of one shard replica, owned by its state machine. What the const methods
// return depends only on the log, and not on when the replica checkpointed or restarted. It owns
// the shard's keys in kHeads, kKeyframes, kDetail, kTubes and kDefinitions.
class ShardHistory {
 public:
  // Reads the last checkpoint, on any thread. `system` must outlive the loop's background work.
  static StatusOr<std::unique_ptr<ShardHistory>> load(const SolarSystem& system,
                                                      const HistoryOptions& options, ShardId shard,
                                                      const KeyValueReader& store);
  // Detaches.
  ~ShardHistory();

  // The first call on the loop. At most one ShardHistory per shard is attached at a time.
  // `settings`, if any, are those of the shard's log, and must outlive this object.
  void attach(History& history, const v1::Settings* settings = nullptr);

  // Null if the vessel is unknown or removed. A vessel without recent writes is decoded on each
  // call, which takes about 2 us.
  VersionPtr find_head(VesselId vessel) const { return recent_.heads.find_head(vessel); }
  // The same without an atomic operation, but the result is valid only until the next write.
  VersionPtr borrow_head(VesselId vessel) const { return recent_.heads.borrow_head(vessel); }
  void prefetch_head(VesselId vessel, PrefetchStage stage) const {
    recent_.heads.prefetch_head(vessel, stage, HeadTable::User::kWriter);
  }
  uint64_t get_live_vessel_count() const { return recent_.heads.get_live_vessel_count(); }
  // Zero for a new shard.
  UniverseTime get_cleanup_floor() const { return cleanup_floor_; }

  // Call it with the time of each entry, before the entry's writes. Detail expires by this time.
  void set_log_time(ClusterTime time);
  // Call it after the entry's writes.
  void finish_entry();
  // The reader's observer follows the shard between these two calls.
  void start_serving(ServingReplica& replica);
  void stop_serving();

  // `version` has attributes and a valid motion. It is either the first version of a new vessel of
  // this shard, or follows a live head with the next sequence and a stamp that is not lower.
  void append(VersionPtr version);
  // The same for an update of a live vessel that is not docked.
  void append_update(const VesselUpdate& update);
  // Call it in the same entry as each append() that gives a vessel a new definition_hash, and only
  // then. Equal definitions are stored once per shard.
  void store_definition(std::string hash, std::string content);
  // `host` is live, and its head still lists `visitor`. A repeated call has no effect.
  void record_detach(VesselId host, VesselId visitor, UniverseTime stamp);
  // No account of any shard is or will be earlier than `floor`. A lower value is ignored.
  void set_cleanup_floor(UniverseTime floor);

  // Only the first dictionary in a shard's log takes effect.
  void offer_dictionary(std::string dictionary);

  // The log time of the newest checkpoint that the store holds.
  ClusterTime get_checkpoint_time() const { return checkpoint_time_; }
  uint64_t get_catalog_revision() const { return catalog_revision_; }
  // The next checkpoint drops the records that `change` replaces, unless it is stale.
  void apply_segment_change(SegmentChange change);
  // Those of the next checkpoint.
  TieringChanges get_tiering_changes() const;
  ColdSources create_cold_sources() const;

  // Whether scene queries still wait for the stored tubes, or the reader is far behind. Requires
  // attach().
  bool are_reads_delayed() const;

  // As StateMachine::needs_checkpoint().
  bool needs_checkpoint() const;
  // As StateMachine::begin_checkpoint(). Both callbacks are set.
  Checkpoint begin_checkpoint();

 private:
  friend class History;

  ShardHistory(const SolarSystem& system, ShardId shard) : shard_(shard), recent_(system) {}

  // A change of settings reaches the node and the log at different times, in either order, so
  // versions are dropped only if both allow it.
  HistoryOptions get_options() const;
  void observe_retention();
  void finish_checkpoint(const ArchiveResult& result);
  void pack_idle_vessels();
  void record_write(UniverseTime stamp, size_t old_tube_count);

  // Queues `change(ReadableShard&)` for the reader's copy, if it has a current one.
  template <typename Change>
  void publish_change(Change change, size_t byte_count = 0);
  // `tubes` is null if the reader has an earlier copy.
  void publish_copy(RecentHistory recent, std::shared_ptr<const Segment> tubes);
  void publish_progress();
  bool is_suspended() const { return changes_ != nullptr && copy_ == nullptr; }
  void suspend_copy();
  void resume_copy();

  ShardId shard_;
  RecentHistory recent_;
  // attach() hands these to the History and to the reader.
  LoadedShard loaded_;
  std::optional<RecentHistory> loaded_copy_;
  // Null without a reader.
  ChangeQueue* changes_ = nullptr;
  // The reader owns it, and only queued changes may dereference it.
  ReadableShard* copy_ = nullptr;
  const std::shared_ptr<ShardRetention> retention_ = std::make_shared<ShardRetention>();
  // Null unless it serves.
  ServingReplica* replica_ = nullptr;
  History* history_ = nullptr;
  const v1::Settings* settings_ = nullptr;
  ClusterTime log_time_;
  ClusterTime checkpoint_time_;
  UniverseTime cleanup_floor_;
  uint64_t catalog_revision_ = 0;
  // False if the store is known to hold nothing to delete.
  bool needs_cleanup_ = true;
  bool has_write_below_floor_ = false;

  // Since the last begin_checkpoint().
  std::vector<IndexEntry> closed_tubes_;
  std::map<VesselId, FormerVisitors> former_visitors_by_host_;
  std::string offered_dictionary_;
  // The kinds of exact retention that the log has had.
  bool has_had_limited_retention_ = false;
  bool has_had_unlimited_retention_ = false;
  std::vector<std::shared_ptr<const AppliedSegmentChange>> segment_changes_;
  // The memory of new vessels and definitions.
  size_t created_bytes_ = 0;
  // Those of the last checkpoint, and those that pack_idle_vessels() has yet to visit.
  std::vector<VesselId> captured_vessels_;
  std::vector<VesselId> idle_candidates_;
  // Set by attach().
  std::optional<Timer> pack_timer_;
  std::optional<TaskScope> scope_;
};

}  // namespace subspace
