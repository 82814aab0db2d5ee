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

  // Detail files hold all shards, so they expire by the highest cutoff of any.
  void raise_detail_cutoff(ClusterTime time) { detail_cutoff_ = std::max(detail_cutoff_, time); }
  // Detail written at or before this time has expired. A longer retention does not lower it.
  ClusterTime get_detail_cutoff() const { return detail_cutoff_; }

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
  ClusterTime detail_cutoff_ = kNoDetailTime;
  uint64_t uncompacted_bytes_ = 0;
  MonotonicTime next_compaction_time_;
  HistoryDiskBytes disk_bytes_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
