#pragma once

#include <vector>

#include "bench/session.h"
#include "common/hash_map.h"

namespace subspace::bench {

// Fetches the definitions of the vessels in one bot's view that Cohort::downloads selects, in the
// order of their arrival. Its cache lasts for the whole run.
class DefinitionDownloader {
 public:
  explicit DefinitionDownloader(Session& session) : session_(session) {}

  void on_view_update(const v1::ViewUpdate& update, MonotonicTime now);

 private:
  struct Download {
    uint64_t vessel_id = 0;
    // The first bytes of the definition's hash.
    uint64_t cache_key = 0;
    MonotonicTime entry_time;
  };

  void send_requests();
  void finish_download(const Download& download, const v1::Reply& reply);

  Session& session_;
  // Of the definitions that are cached or requested.
  HashSet<uint64_t> cache_keys_;
  std::vector<Download> queue_;
  size_t in_flight_count_ = 0;
};

}  // namespace subspace::bench
