#pragma once

#include <memory>

#include "admin/heap_profile.h"
#include "admin/metric_set.h"
#include "common/task_scope.h"
#include "common/timer.h"

namespace subspace {

// Reads the allocator's totals and its heap profile periodically, in the background.
class HeapMonitor {
 public:
  explicit HeapMonitor(EventLoop& loop);

  void add_metrics(MetricSet& metrics) const;

 private:
  class Reader;

  struct Usage {
    uint64_t allocated_bytes = 0;
    // Of the pages that hold any allocation.
    uint64_t active_bytes = 0;
    uint64_t metadata_bytes = 0;
    uint64_t resident_bytes = 0;
    BytesByOwner owners;
  };

  void start_reading();

  // Used by one background job at a time.
  std::shared_ptr<Reader> reader_;
  Usage usage_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
