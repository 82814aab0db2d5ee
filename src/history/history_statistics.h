#pragma once

#include <cstdint>

#include "common/time.h"

namespace subspace {

// What checkpoints have added to the store.
struct ArchiveCounters {
  ArchiveCounters& operator+=(const ArchiveCounters& other) {
    version_count += other.version_count;
    keyframe_count += other.keyframe_count;
    closed_tube_count += other.closed_tube_count;
    return *this;
  }

  uint64_t version_count = 0;
  uint64_t keyframe_count = 0;
  uint64_t closed_tube_count = 0;
};

// What reading versions has asked of the store.
struct ReadCounters {
  ReadCounters& operator+=(const ReadCounters& other) {
    job_count += other.job_count;
    vessel_count += other.vessel_count;
    lookup_count += other.lookup_count;
    local_job_count += other.local_job_count;
    local_job_time += other.local_job_time;
    return *this;
  }

  uint64_t job_count = 0;
  uint64_t vessel_count = 0;
  // Seeks and point lookups.
  uint64_t lookup_count = 0;
  // The jobs that never await the object store, and their time from submission to result.
  uint64_t local_job_count = 0;
  Duration local_job_time{};
};

struct HistoryDiskBytes {
  uint64_t heads = 0;
  uint64_t keyframes = 0;
  uint64_t detail = 0;
  // Closed tubes, memberships and the cleanup queue, without the files of the orbit index.
  uint64_t indexes = 0;
  uint64_t definitions = 0;
};

// Sums over the replicas of one node.
struct HistoryStatistics {
  uint64_t live_vessel_count = 0;
  // Since the process started.
  ArchiveCounters archived;
  // Sampled every few seconds.
  HistoryDiskBytes disk_bytes;
};

}  // namespace subspace
