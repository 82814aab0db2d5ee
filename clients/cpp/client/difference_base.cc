#include "client/difference_base.h"

#include <fmt/core.h>

#include "common/check.h"
#include "model/version.h"

namespace subspace {

void DifferenceBase::assign_version(const v1::VesselVersion& version) {
  fields = get_version_fields(version);
  const std::string_view bytes = std::exchange(fields.payload, {});
  payload.assign(bytes.begin(), bytes.end());
}

Status DifferenceBase::apply_record(const VersionDifference& difference,
                                    v1::VesselVersion& version) {
  apply_difference(difference, fields);
  if (difference.payload_size) payload.resize(*difference.payload_size);
  if (!apply_payload_runs(difference, {payload.data(), payload.size()})) {
    return absl::DataLossError(
        fmt::format("a difference writes past the payload of vessel {}", difference.vessel.value));
  }

  version.set_vessel_id(fields.vessel.value);
  version.set_sequence(fields.sequence);
  version.set_stamp(fields.stamp.value);
  version.set_state_age_ms(difference.state_age_ms);
  v1::VesselState& state = *version.mutable_state();
  encode_motion(fields.motion, *state.mutable_motion());
  state.set_attitude(fields.attitude);
  state.mutable_payload()->assign(payload.data(), payload.size());
  return absl::OkStatus();
}

StatusOr<VersionDifference> parse_difference(std::string_view record) {
  ByteReader reader(record);
  const std::optional<VersionDifference> difference = read_difference(reader);
  if (!difference || !reader.is_empty()) return make_malformed_record_error();
  return *difference;
}

void restore_attributes(const std::string& base_attributes, v1::VesselVersion& version) {
  if (!version.has_only_cargo()) return;
  v1::VesselAttributes attributes;
  SUBSPACE_CHECK(attributes.ParseFromString(base_attributes));
  attributes.clear_cargo();
  version.mutable_attributes()->MergeFrom(attributes);
  version.clear_has_only_cargo();
}

Status make_missing_base_error(VesselId vessel) {
  return absl::DataLossError(
      fmt::format("a difference names vessel {}, which is not in view", vessel.value));
}

Status make_malformed_record_error() {
  return absl::DataLossError("a record of differences is malformed");
}

}  // namespace subspace
