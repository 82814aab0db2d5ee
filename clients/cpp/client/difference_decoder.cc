#include "client/difference_decoder.h"

#include <boost/container/static_vector.hpp>

namespace subspace {
namespace {

// With many clients in a process each base is a cache miss. Those of one batch overlap.
constexpr size_t kDecodingBatchSize = 16;

}  // namespace

Status DifferenceDecoder::decode_update(v1::ViewUpdate& update, DecodingBuffer& buffer) {
  for (v1::VesselVersion& version : *update.mutable_versions()) {
    SUBSPACE_RETURN_IF_ERROR(decode_version(version));
  }
  if (!update.differences().empty()) SUBSPACE_RETURN_IF_ERROR(decode_differences(update, buffer));
  bases_.drop_bases(update, update.versions(),
                    [](const v1::VesselVersion& version) { return VesselId(version.vessel_id()); });
  return absl::OkStatus();
}

Status DifferenceDecoder::decode_version(v1::VesselVersion& version) {
  Base* base = nullptr;
  if (version.difference().empty()) {
    std::unique_ptr<Base>& owner = bases_.acquire_base(VesselId(version.vessel_id()));
    if (owner == nullptr) owner = std::make_unique<Base>();
    base = owner.get();
    base->assign_version(version);
  } else {
    SUBSPACE_ASSIGN_OR_RETURN(const VersionDifference difference,
                              parse_difference(version.difference()));
    base = bases_.acquire_base(difference.vessel).get();
    if (base == nullptr) return make_missing_base_error(difference.vessel);
    SUBSPACE_RETURN_IF_ERROR(base->apply_record(difference, version));
    version.clear_difference();
    restore_attributes(base->attributes, version);
  }
  if (version.has_attributes()) version.attributes().SerializeToString(&base->attributes);
  return absl::OkStatus();
}

Status DifferenceDecoder::decode_differences(v1::ViewUpdate& update, DecodingBuffer& buffer) {
  for (ByteReader reader(update.differences()); !reader.is_empty();) {
    boost::container::static_vector<VersionDifference, kDecodingBatchSize> batch;
    while (batch.size() < kDecodingBatchSize && !reader.is_empty()) {
      const std::optional<VersionDifference> difference = read_difference(reader);
      if (!difference) return make_malformed_record_error();
      bases_.prefetch_base(difference->vessel);
      batch.push_back(*difference);
    }
    for (const VersionDifference& difference : batch) {
      if (const auto* base = bases_.find_base(difference.vessel)) prefetch_object(base->get());
    }
    for (const VersionDifference& difference : batch) {
      Base* base = bases_.acquire_base(difference.vessel).get();
      if (base == nullptr) return make_missing_base_error(difference.vessel);
      SUBSPACE_RETURN_IF_ERROR(base->apply_record(difference, buffer.append_version(update)));
    }
  }
  update.clear_differences();
  return absl::OkStatus();
}

}  // namespace subspace
