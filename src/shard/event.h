#pragma once

#include <map>
#include <string>

#include "common/ids.h"
#include "shard/format_version.h"

namespace subspace {

// A subspace that the operator has named.
struct Event {
  friend bool operator==(const Event&, const Event&) = default;

  SubspaceId subspace;
  bool is_ceiling = false;
  FieldsSince<2> since_version_2;
  bool is_reference = false;
};

using EventsByName = std::map<std::string, Event>;

}  // namespace subspace
