#pragma once

#include <array>
#include <deque>

#include "common/task_scope.h"
#include "common/timer.h"
#include "storage/key_value_store.h"
#include "subspace/internal/control.pb.h"

namespace subspace {

// Samples the size of each table, and derives its growth over the last hour.
class StorageMonitor {
 public:
  StorageMonitor(EventLoop& loop, KeyValueStore& store);

  internal::StorageBytes get_disk_bytes() const;
  internal::StorageBytes get_growth_per_hour() const;

 private:
  using TableBytes = std::array<int64_t, kTableCount>;

  struct Sample {
    MonotonicTime time;
    TableBytes bytes;
  };

  static internal::StorageBytes convert_bytes(const TableBytes& bytes);
  void take_sample();

  EventLoop& loop_;
  KeyValueStore& store_;
  std::deque<Sample> samples_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
