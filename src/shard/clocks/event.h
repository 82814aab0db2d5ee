#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "shard/records/format_version.h"

namespace subspace {

// Where a ceiling was from `set_time` to `end_time`.
struct FormerCeiling {
  friend bool operator==(const FormerCeiling&, const FormerCeiling&) = default;

  SubspaceId subspace;
  ClusterTime set_time;
  ClusterTime end_time;
};

// A subspace that the operator has named.
struct Event {
  friend bool operator==(const Event&, const Event&) = default;

  SubspaceId subspace;
  bool is_ceiling = false;
  FieldsSince<2> since_version_2;
  bool is_reference = false;
  FieldsSince<3> since_version_3;
  // The log time at which this shard set it.
  ClusterTime set_time;
  // Oldest first. A warp that has passed one may still be running.
  std::vector<FormerCeiling> former_ceilings;
};

using EventsByName = std::map<std::string, Event>;

}  // namespace subspace
