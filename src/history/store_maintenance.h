#pragma once

#include <algorithm>

#include "common/task_scope.h"
#include "common/timer.h"
#include "history/history_options.h"
#include "history/history_statistics.h"
#include "storage/key_value_store.h"

namespace subspace {

// Returns disk space to the file system: drops the files of expired detail, and compacts the other
// tables once cleanup has erased a fixed share of them.
class StoreMaintenance {
 public:
  StoreMaintenance(EventLoop& loop, KeyValueStore& store, const HistoryOptions& options);

  // Detail files hold all shards, so they expire by the highest log time of any.
  void observe_log_time(ClusterTime time) { log_time_ = std::max(log_time_, time); }
  // Readers ignore detail written at or before this time.
  ClusterTime get_detail_cutoff() const { return log_time_ - options_.get_detail_retention(); }

  uint64_t get_uncompacted_bytes() const { return uncompacted_bytes_; }
  void add_uncompacted_bytes(uint64_t bytes) { uncompacted_bytes_ += bytes; }
  void restore_uncompacted_bytes(uint64_t bytes) {
    uncompacted_bytes_ = std::max(uncompacted_bytes_, bytes);
  }

  const HistoryDiskBytes& get_disk_bytes() const { return disk_bytes_; }

 private:
  void expire_detail();
  void start_compaction_if_due();
  void compact_slice(uint32_t first_shard, uint32_t shards_per_slice, uint64_t erased_bytes);

  EventLoop& loop_;
  KeyValueStore& store_;
  const HistoryOptions& options_;
  ClusterTime log_time_;
  uint64_t uncompacted_bytes_ = 0;
  MonotonicTime next_compaction_time_;
  HistoryDiskBytes disk_bytes_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
