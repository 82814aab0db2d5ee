#pragma once

#include <array>
#include <deque>

#include "common/task_scope.h"
#include "common/timer.h"
#include "storage/file_system.h"
#include "storage/key_value_store.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

// Samples the size of each table and of the orbit index, and derives their growth over the last
// hour.
class StorageMonitor {
 public:
  StorageMonitor(EventLoop& loop, KeyValueStore& store, FileSystem& index_files);

  internal::StorageBytes get_disk_bytes() const;
  // Zero, and so is the growth, during the first 15 minutes.
  Duration get_growth_period() const;
  internal::StorageBytes get_growth_per_hour() const;

 private:
  // Indexed by Table, and followed by the orbit index.
  using TableBytes = std::array<int64_t, kTableCount + 1>;

  struct Sample {
    MonotonicTime time;
    TableBytes bytes;
  };

  static internal::StorageBytes convert_bytes(const TableBytes& bytes);
  void take_sample();

  EventLoop& loop_;
  KeyValueStore& store_;
  FileSystem& index_files_;
  const MonotonicTime start_time_ = loop_.get_time();
  std::deque<Sample> samples_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
