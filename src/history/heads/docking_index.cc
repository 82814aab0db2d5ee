#include "history/heads/docking_index.h"

#include <algorithm>

namespace subspace {

void DockingIndex::record_head(const Version& head) {
  const Attributes& attributes = *head.attributes;
  if (!head.is_removal() && attributes.is_docked()) {
    visitors_[head.vessel] = {attributes.get_host(), head.stamp, head.pair_time};
  } else {
    visitors_.erase(head.vessel);
  }
  if (!head.is_removal() && !attributes.is_docked() && attributes.has_visitors()) {
    hosts_.insert(head.vessel);
  } else {
    hosts_.erase(head.vessel);
  }
}

void DockingIndex::append_visitors(std::span<const VesselId> sorted_hosts, UniverseTime time,
                                   ClusterTime decision_time,
                                   std::vector<VesselId>& visitors) const {
  for (const auto& [vessel, visitor] : visitors_) {
    if (visitor.stamp <= time && visitor.pair_time < decision_time &&
        std::ranges::binary_search(sorted_hosts, visitor.host)) {
      visitors.push_back(vessel);
    }
  }
}

}  // namespace subspace
