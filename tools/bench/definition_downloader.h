#pragma once

#include <vector>

#include "bench/session.h"
#include "bench/view_meter.h"
#include "common/hash_map.h"

namespace subspace::bench {

// Fetches the definitions of the vessels in one bot's view that Cohort::downloads selects, nearest
// first, and times those of the nearest. Its cache lasts for the whole run.
class DefinitionDownloader {
 public:
  DefinitionDownloader(Session& session, const ViewMeter& view) : session_(session), view_(view) {}

  // Call it after the ViewMeter has measured `versions`.
  void on_view_update(std::span<const VersionPointer> versions, MonotonicTime now);
  // Counts the definitions that are overdue as infinite waits, since they can no longer arrive.
  void abandon_downloads(MonotonicTime now);

 private:
  struct Download {
    VesselId vessel;
    // The first bytes of the definition's hash.
    uint64_t cache_key = 0;
    MonotonicTime entry_time;
    float distance_m = 0;
    // The vessel was among the nearest when the download was queued.
    bool is_timed = false;
  };

  // Does nothing if no definition is missing, or a request is in flight.
  void send_request();
  void accept_reply(const v1::Reply& reply);
  void drop_downloads(MonotonicTime now, const auto& predicate);

  Session& session_;
  const ViewMeter& view_;
  HashSet<uint64_t> cache_keys_;
  std::vector<Download> queue_;
  bool is_in_flight_ = false;
};

}  // namespace subspace::bench
