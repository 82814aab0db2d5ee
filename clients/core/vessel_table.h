#pragma once

#include <optional>
#include <string>

#include "orbit/trajectory.h"
#include "subspace/v1/vessel.pb.h"

namespace subspace {

// Writes the result of subspace_locate_vessels().
class VesselTable {
 public:
  // Replaces `output`. Call add_vessel() `vessel_count` times.
  VesselTable(size_t vessel_count, std::string& output);

  void add_vessel(const v1::VesselVersion& version, const std::optional<Location>& location);

 private:
  std::string& output_;
  size_t offset_ = sizeof(uint64_t);
  const size_t payloads_offset_;
};

}  // namespace subspace
