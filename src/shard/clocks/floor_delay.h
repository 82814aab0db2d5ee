#pragma once

#include <vector>

#include "shard/records/record_map.h"
#include "shard/shard_context.h"

namespace subspace {

// Delays the cleanup floor behind the earliest account. Shard 0 holds the samples, in log time, so
// that a change of the FloorCoordinator does not restart the delay.
class FloorDelay {
 public:
  FloorDelay(const ShardContext& context, RecordSet& records)
      : context_(context), samples_(records, RecordKind::kFloorSamples) {}

  // Returns the earliest account time of the last delay_ms, or zero until the samples cover it.
  UniverseTime add_sample(const SampleFloorCommand& command);

 private:
  struct Sample {
    ClusterTime time;
    UniverseTime earliest_time;
  };

  const ShardContext& context_;
  RecordValue<std::vector<Sample>> samples_;
};

}  // namespace subspace
