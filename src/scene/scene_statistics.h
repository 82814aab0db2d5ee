#pragma once

#include <cstdint>

#include "history/history_statistics.h"

namespace subspace {

struct SceneStatistics {
  SceneStatistics& operator+=(const SceneStatistics& other) {
    using Self = SceneStatistics;
    for (const auto count :
         {&Self::feed_count, &Self::scene_count, &Self::watch_count, &Self::member_count,
          &Self::scene_query_count, &Self::match_query_count, &Self::sent_version_count,
          &Self::sent_run_bytes, &Self::coalesced_write_count, &Self::barrier_count,
          &Self::read_count})
      this->*count += other.*count;
    store_reads += other.store_reads;
    return *this;
  }

  // Current values.
  uint64_t feed_count = 0;
  uint64_t scene_count = 0;
  uint64_t watch_count = 0;
  // Pairs of a vessel and a scene or watch that streams it.
  uint64_t member_count = 0;

  // Totals since the node started.
  uint64_t scene_query_count = 0;
  // Look-ups of a written vessel in the index of open scenes.
  uint64_t match_query_count = 0;
  uint64_t sent_version_count = 0;
  uint64_t sent_run_bytes = 0;
  // Updates that a later write replaced while their feed had no credit.
  uint64_t coalesced_write_count = 0;
  uint64_t barrier_count = 0;
  uint64_t read_count = 0;
  ReadCounters store_reads;
};

}  // namespace subspace
