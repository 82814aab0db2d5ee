#pragma once

#include <map>

#include "common/time.h"
#include "metadata/control_channel.h"

// The metadata leader's decisions about ephemeral gateways. Their departures leave no trace in the
// topology: such a node holds no replica, so one that returns may simply join again.

namespace subspace {

// Adds `record`, and removes unreachable gateways at its peer address, which it has succeeded.
// `status` summarizes `topology`.
Status join_gateway(internal::Topology& topology, const internal::ClusterStatus& status,
                    const internal::NodeRecord& record);
Status remove_gateway(internal::Topology& topology, NodeId node);

// Removes the gateways that have crashed or are cut off.
class GatewayExpiry {
 public:
  explicit GatewayExpiry(Duration removal_delay) : removal_delay_(removal_delay) {}

  void remove_absent_gateways(internal::Topology& topology, const internal::ClusterStatus& status,
                              MonotonicTime now);
  // A leader counts only the absence that it has seen.
  void forget_absences() { absence_starts_.clear(); }

 private:
  const Duration removal_delay_;
  std::map<NodeId, MonotonicTime> absence_starts_;
};

}  // namespace subspace
