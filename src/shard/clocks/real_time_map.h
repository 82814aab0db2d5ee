#pragma once

#include <map>
#include <optional>

#include "common/time.h"
#include "shard/records/record_map.h"

namespace subspace {

// Converts cluster time to real time, in milliseconds since 1970. Their difference grows whenever
// the cluster is down, so leaders put it into the log. No decision depends on it.
class RealTimeMap {
 public:
  static constexpr size_t kMaxOffsetCount = 1024;

  explicit RealTimeMap(RecordSet& records) : record_(records, RecordKind::kRealTimeOffsets) {}

  // From `start_time` on, real time is cluster time plus `offset_ms`. Times that are frozen keep
  // their offset.
  void set_offset(ClusterTime start_time, int64_t offset_ms);
  // Call it when an event of `time` is published, so that later reads give it the same real time.
  void freeze_through(ClusterTime time);
  // Both are for any `time` from the first offset on, and otherwise return nothing and zero.
  std::optional<int64_t> find_offset_ms(ClusterTime time) const;
  int64_t get_real_time_ms(ClusterTime time) const;

 private:
  struct Record {
    std::map<ClusterTime, int64_t> offsets;
    ClusterTime min_start_time;
  };

  RecordValue<Record> record_;
};

}  // namespace subspace
