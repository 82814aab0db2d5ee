#pragma once

#include <string_view>

#include "history/archive/record_cache.h"
#include "history/history_options.h"
#include "history/history_statistics.h"
#include "model/version.h"
#include "orbit/solar_system.h"
#include "storage/key_value_store.h"
#include "tiering/cold_segment.h"

namespace subspace {

// What the steps of one shard's checkpoint share. `store` does not reflect `batch`, so cleanup adds
// its erasures before any step puts the same key.
struct ArchiveContext {
  bool has_cleanup_budget() const { return erased_record_count < options.cleanup_record_limit; }

  void erase_record(Table table, std::string_view key, size_t value_bytes) {
    batch.erase(table, std::string(key));
    ++erased_record_count;
    erased_bytes += key.size() + value_bytes;
  }

  const SolarSystem& system;
  const HistoryOptions& options;
  ShardId shard;
  ClusterTime log_time;
  ClusterTime detail_cutoff;
  UniverseTime cleanup_floor;
  const RecordCache& cache;
  const KeyValueReader& store;
  WriteBatch& batch;
  TieringChanges tiering;
  // Whether versions enter the detail although the retention is unlimited.
  bool requires_detail = false;

  ArchiveCounters counters;
  size_t erased_record_count = 0;
  bool has_deferred_cleanup = false;
  uint64_t erased_bytes = 0;
  std::vector<RecordCache::Entry> cache_changes;
  // For VersionRun::unpack_versions().
  std::vector<Version> version_buffer;
};

}  // namespace subspace
