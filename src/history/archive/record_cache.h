#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "history/history_options.h"

namespace subspace {

// The encoded records of a shard's recently written vessels, as of one checkpoint. It holds every
// vessel with unexpired detail, so a reader finds detail without a lookup of the record, and a
// checkpoint rarely reads the store. Immutable, so any thread may read it.
class RecordCache {
 public:
  struct Entry {
    bool is_needed(ClusterTime log_time, ClusterTime detail_cutoff) const {
      return detail_time > detail_cutoff || log_time < min_expiry_time;
    }

    VesselId vessel;
    // The write time of the vessel's newest detail. Its expiry depends on later retentions.
    ClusterTime detail_time = kNoDetailTime;
    // The entry stays until this log time even without detail.
    ClusterTime min_expiry_time;
    // Null to drop the vessel's previous entry.
    std::shared_ptr<const std::string> record;
    bool is_removed = false;
  };

  // Null if the vessel is not cached.
  const std::string* find_record(VesselId vessel) const;
  // The removed vessels whose entries a checkpoint at `log_time` would drop.
  std::vector<VesselId> list_expired_removals(ClusterTime log_time,
                                              ClusterTime detail_cutoff) const;

  // The cache after a checkpoint at `log_time`. `changes` has one entry for each record that the
  // checkpoint wrote or erased.
  std::shared_ptr<const RecordCache> merge_changes(std::vector<Entry> changes, ClusterTime log_time,
                                                   ClusterTime detail_cutoff) const;

 private:
  // Sorted by vessel.
  std::vector<Entry> entries_;
};

}  // namespace subspace
