#pragma once

#include <map>
#include <string>

#include "common/ids.h"
#include "common/time.h"
#include "shard/format_version.h"

namespace subspace {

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
};

using EventsByName = std::map<std::string, Event>;

}  // namespace subspace
