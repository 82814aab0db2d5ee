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

thread_local std::vector<std::unique_ptr<v1::VesselVersion>> recycled_versions;

}  // namespace

DecodingBuffer::DecodingBuffer() { versions_.swap(recycled_versions); }

DecodingBuffer::~DecodingBuffer() { versions_.swap(recycled_versions); }

v1::VesselVersion& DecodingBuffer::acquire_version() {
  if (used_count_ == versions_.size()) versions_.push_back(std::make_unique<v1::VesselVersion>());
  return *versions_[used_count_++];
}

Status DifferenceDecoder::decode_update(v1::ViewUpdate& update, DecodingBuffer& buffer) {
  int unstored_count = update.versions_size();
  if (!update.differences().empty()) SUBSPACE_RETURN_IF_ERROR(decode_differences(update, buffer));
  if (clears_view(update)) {
    bases_ = {};
    unstored_count = update.versions_size();
  }
  for (int index = 0; index < unstored_count; ++index) store_base(update.versions(index));
  for (const uint64_t vessel_id : update.left_vessel_ids()) bases_.erase(VesselId(vessel_id));
  return absl::OkStatus();
}

Status DifferenceDecoder::decode_differences(v1::ViewUpdate& update, DecodingBuffer& buffer) {
  SUBSPACE_CHECK(update.GetArena() != nullptr);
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
      v1::VesselVersion& version = buffer.acquire_version();
      SUBSPACE_RETURN_IF_ERROR(decode_version(difference, version));
      // A field on an arena never destroys its elements.
      update.mutable_versions()->UnsafeArenaAddAllocated(&version);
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
  auto& [fields, payload] = **base;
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
  base->fields = get_version_fields(version);
  const std::string_view payload = std::exchange(base->fields.payload, {});
  base->payload.assign(payload.begin(), payload.end());
}

}  // namespace subspace
