#pragma once

#include <vector>

#include "common/callback.h"
#include "common/ids.h"
#include "common/time.h"

namespace subspace {

struct VesselIntent {
  VesselId vessel;
  ClusterTime lock_time;
};

// What the history of a shard passes on to its reader from the replica that has caught up.
class ServingReplica {
 public:
  virtual ~ServingReplica() = default;

  // This replica has applied its half of every two-vessel write with a lower pair time.
  virtual ClusterTime get_resolved_time() const = 0;
  // In any order.
  virtual std::vector<VesselIntent> list_intents() const = 0;

  // As Replica::pass_read_barrier().
  virtual void pass_read_barrier(Callback<void(bool)> on_done) = 0;
};

}  // namespace subspace
