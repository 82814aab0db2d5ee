#pragma once

#include <string>

#include <boost/container/small_vector.hpp>

#include "common/status.h"
#include "model/version_difference.h"

namespace subspace {

// The version of one vessel to which its next difference applies.
struct DifferenceBase {
  void assign_version(const v1::VesselVersion& version);
  // Advances to the next version, and sets the fields of `version` that a difference stands for.
  Status apply_record(const VersionDifference& difference, v1::VesselVersion& version);

  // Its `payload` is unused.
  VersionFields fields;
  boost::container::small_vector<char, 128> payload;
};

// Parses `record`, which must be exactly one record.
StatusOr<VersionDifference> parse_difference(std::string_view record);
// Completes the attributes of a version with has_only_cargo from its base's encoded ones.
void restore_attributes(const std::string& base_attributes, v1::VesselVersion& version);
Status make_missing_base_error(VesselId vessel);
Status make_malformed_record_error();

}  // namespace subspace
