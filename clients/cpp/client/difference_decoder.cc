#include "client/difference_decoder.h"

#include <fmt/core.h>
#include <boost/container/static_vector.hpp>

#include "client/view_mirror.h"
#include "common/check.h"
#include "model/version.h"

namespace subspace {
namespace {

// With many clients in a process each base is a cache miss. Those of one batch overlap.
constexpr size_t kDecodingBatchSize = 16;

}  // namespace

Status DifferenceDecoder::decode_update(v1::ViewUpdate& update, DecodingBuffer& buffer) {
  prefetch_bases(update);
  for (v1::VesselVersion& version : *update.mutable_versions()) {
    if (!version.difference().empty()) {
      SUBSPACE_RETURN_IF_ERROR(decode_embedded_difference(version));
    } else {
      store_base(version);
    }
  }
  if (!update.differences().empty()) SUBSPACE_RETURN_IF_ERROR(decode_differences(update, buffer));
  if (clears_view(update)) keep_only_bases_of(update);
  for (const uint64_t vessel_id : update.left_vessel_ids()) add_departure(VesselId(vessel_id));
  while (departures_.size() > (update.has_cut_distance_m() ? kRetainedDepartureCount : 0))
    drop_oldest_departure();
  return absl::OkStatus();
}

// Those of whole versions and departures, which a crowd has in nearly every frame.
void DifferenceDecoder::prefetch_bases(const v1::ViewUpdate& update) const {
  boost::container::static_vector<VesselId, 2 * kDecodingBatchSize> vessels;
  const auto add_vessel = [&](VesselId vessel) {
    if (vessels.size() < vessels.capacity()) bases_.prefetch(vessels.emplace_back(vessel));
  };
  for (const v1::VesselVersion& version : update.versions())
    add_vessel(VesselId(version.vessel_id()));
  for (int index = 0; index < update.left_vessel_ids_size(); ++index) {
    add_vessel(VesselId(update.left_vessel_ids(index)));
    if (std::cmp_less(index, departures_.size())) add_vessel(departures_[index]);
  }
  for (const VesselId vessel : vessels) {
    if (const auto* base = bases_.find(vessel)) prefetch_object(base->get());
  }
}

// A version that came as a difference may have no attributes, so its base cannot be rebuilt.
void DifferenceDecoder::keep_only_bases_of(const v1::ViewUpdate& update) {
  DifferenceDecoder previous = std::exchange(*this, {});
  for (const v1::VesselVersion& version : update.versions()) {
    const VesselId vessel(version.vessel_id());
    if (std::unique_ptr<Base>& base = previous.bases_[vessel]) bases_[vessel] = std::move(base);
  }
}

void DifferenceDecoder::add_departure(VesselId vessel) {
  if (const std::unique_ptr<Base>* base = bases_.find(vessel))
    (*base)->departure_index = departure_count_;
  departures_.push_back(vessel);
  ++departure_count_;
}

void DifferenceDecoder::drop_oldest_departure() {
  const std::unique_ptr<Base>* base = bases_.find(departures_.front());
  if (base != nullptr && (*base)->departure_index == departure_count_ - departures_.size())
    bases_.erase(departures_.front());
  departures_.pop_front();
}

Status DifferenceDecoder::decode_embedded_difference(v1::VesselVersion& version) {
  ByteReader reader(version.difference());
  const std::optional<VersionDifference> difference = read_difference(reader);
  if (!difference || !reader.is_empty())
    return absl::DataLossError("VesselVersion.difference is malformed");
  SUBSPACE_RETURN_IF_ERROR(decode_version(*difference, version));
  version.clear_difference();
  std::string& base_attributes = bases_[VesselId(version.vessel_id())]->attributes;
  if (version.has_only_cargo()) {
    v1::VesselAttributes attributes;
    SUBSPACE_CHECK(attributes.ParseFromString(base_attributes));
    attributes.clear_cargo();
    version.mutable_attributes()->MergeFrom(attributes);
    version.clear_has_only_cargo();
  }
  if (version.has_attributes()) version.attributes().SerializeToString(&base_attributes);
  return absl::OkStatus();
}

Status DifferenceDecoder::decode_differences(v1::ViewUpdate& update, DecodingBuffer& buffer) {
  for (ByteReader reader(update.differences()); !reader.is_empty();) {
    boost::container::static_vector<VersionDifference, kDecodingBatchSize> batch;
    while (batch.size() < kDecodingBatchSize && !reader.is_empty()) {
      const std::optional<VersionDifference> difference = read_difference(reader);
      if (!difference) return absl::DataLossError("a record of differences is malformed");
      bases_.prefetch(difference->vessel);
      batch.push_back(*difference);
    }
    for (const VersionDifference& difference : batch) {
      if (const auto* base = bases_.find(difference.vessel)) prefetch_object(base->get());
    }
    for (const VersionDifference& difference : batch) {
      SUBSPACE_RETURN_IF_ERROR(decode_version(difference, buffer.append_version(update)));
    }
  }
  update.clear_differences();
  return absl::OkStatus();
}

Status DifferenceDecoder::decode_version(const VersionDifference& difference,
                                         v1::VesselVersion& version) {
  const std::unique_ptr<Base>* base = bases_.find(difference.vessel);
  if (base == nullptr) {
    return absl::DataLossError(
        fmt::format("a difference names vessel {}, which is not in view", difference.vessel.value));
  }
  auto& [fields, payload, attributes, departure_index] = **base;
  departure_index.reset();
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

void DifferenceDecoder::store_base(const v1::VesselVersion& version) {
  std::unique_ptr<Base>& base = bases_[VesselId(version.vessel_id())];
  if (base == nullptr) base = std::make_unique<Base>();
  base->departure_index.reset();
  if (version.has_attributes()) version.attributes().SerializeToString(&base->attributes);
  base->fields = get_version_fields(version);
  const std::string_view payload = std::exchange(base->fields.payload, {});
  base->payload.assign(payload.begin(), payload.end());
}

}  // namespace subspace
