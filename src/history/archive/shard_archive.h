#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "history/definitions/definitions.h"
#include "history/heads/head_table.h"
#include "history/tubes/closed_tubes.h"

namespace subspace {

class Segment;

// Moves one shard's history between memory and the store. Both functions block.

// The shard's own value in kHeads.
struct ShardSummary {
  UniverseTime cleanup_floor;
  // The node's erased bytes that await a compaction, so that a restart does not forget them.
  uint64_t uncompacted_bytes = 0;
  ClusterTime log_time;
  uint64_t max_removed_serial = 0;
  SourcePosition tube_position;
  // As StoreMaintenance::get_detail_cutoff().
  ClusterTime detail_cutoff = kNoDetailTime;
};

struct ShardChanges {
  ShardId shard;
  ShardSummary summary;
  std::shared_ptr<const RecordCache> cache;
  bool runs_cleanup = false;
  // As in ArchiveContext.
  bool requires_detail = false;
  CapturedVessels vessels;
  std::map<VesselId, FormerVisitors> former_visitors_by_host;
  std::vector<IndexEntry> closed_tubes;
  TubeJournalChange tube_journal;
  DefinitionMap definitions;
  // Empty unless one was committed.
  std::string dictionary;
  // If it has segments, `runs_cleanup` is false: both rewrite records that they read from the
  // store.
  TieringChanges tiering;
};

struct ArchiveResult {
  ArchiveCounters counters;
  uint64_t erased_bytes = 0;
  bool has_cleanup_backlog = false;
  std::shared_ptr<const RecordCache> cache;
};

// Cleanup is part of the checkpoint's batch, so it is atomic and ordered with every other write to
// the shard's keys.
StatusOr<ArchiveResult> archive_changes(const SolarSystem& system, const HistoryOptions& options,
                                        const ShardChanges& changes, const KeyValueReader& store,
                                        WriteBatch& batch);

struct LoadedTubes {
  std::shared_ptr<const Segment> current;
  LoadedClosedTubes closed;
};

struct LoadedShard {
  ShardSummary summary;
  LoadedTubes tubes;
  std::shared_ptr<const RecordCache> cache;
};

// Fills `heads`, which must be empty. The retention of `options` applies only to a summary of an
// earlier release, which has no detail_cutoff.
StatusOr<LoadedShard> load_archive(const SolarSystem& system, const HistoryOptions& options,
                                   ShardId shard, const KeyValueReader& store, HeadTable& heads);

}  // namespace subspace
