#pragma once

#include <span>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "model/version.h"

namespace subspace {

// The vessels of one shard whose heads are docked or have visitors.
class DockingIndex {
 public:
  void record_head(const Version& head);

  const absl::btree_set<VesselId>& get_hosts() const { return hosts_; }
  // Appends in order the visitors that are docked to one of `sorted_hosts` at `time` and after it,
  // by a write that was decided before `decision_time`.
  void append_visitors(std::span<const VesselId> sorted_hosts, UniverseTime time,
                       ClusterTime decision_time, std::vector<VesselId>& visitors) const;

 private:
  struct Visitor {
    VesselId host;
    UniverseTime stamp;
    ClusterTime pair_time;
  };

  absl::btree_map<VesselId, Visitor> visitors_;
  absl::btree_set<VesselId> hosts_;
};

}  // namespace subspace
