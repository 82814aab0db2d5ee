#include "view/release.h"

#include <algorithm>

#include <absl/container/fixed_array.h>

#include <google/protobuf/io/coded_stream.h>

#include "common/bytes.h"
#include "model/version_difference.h"
#include "subspace/v1/request.pb.h"
#include "view/cache/held_version.h"
#include "view/wire_fields.h"

namespace subspace {
namespace {

void encode_motion_fields(const Motion& motion, auto& fields) {
  fields.add_varint(v1::Motion::kBodyIdFieldNumber, motion.body.value);
  fields.add_varint(v1::Motion::kIsLandedFieldNumber, motion.is_landed);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kXMmFieldNumber + axis, motion.position_mm[axis]);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kVxUmSFieldNumber + axis, motion.velocity_um_s[axis]);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kAxUmS2FieldNumber + axis, motion.thrust_um_s2[axis]);
}

// The encoding of a v1::VesselVersion without attributes. `version` must outlive it.
class VersionEncoding {
 public:
  explicit VersionEncoding(const HeldVersion& version) : version_(version) {
    FieldSizeCounter counter;
    encode_motion_fields(version.motion, counter);
    motion_size_ = counter.get_size();
    counter.add_length(v1::VesselState::kMotionFieldNumber, motion_size_);
    encode_state_end(counter);
    state_size_ = counter.get_size();
    encode_version_start(counter);
    encode_version_end(counter);
    size_ = counter.get_size();
  }

  uint32_t get_size() const { return size_; }

  void write_fields(FieldWriter fields) const {
    encode_version_start(fields);
    fields.add_length(v1::VesselState::kMotionFieldNumber, motion_size_);
    encode_motion_fields(version_.motion, fields);
    encode_state_end(fields);
    encode_version_end(fields);
  }

 private:
  using Message = v1::VesselVersion;

  void encode_version_start(auto& fields) const {
    fields.add_fixed64(Message::kVesselIdFieldNumber, version_.vessel.value);
    fields.add_varint(Message::kSequenceFieldNumber, version_.sequence);
    fields.add_varint(Message::kStampFieldNumber, version_.stamp.value);
    fields.add_varint(Message::kWriteKindFieldNumber, version_.write_kind);
    fields.add_length(Message::kStateFieldNumber, state_size_);
  }

  void encode_state_end(auto& fields) const {
    fields.add_fixed64(v1::VesselState::kAttitudeFieldNumber, version_.attitude);
    fields.add_bytes(v1::VesselState::kPayloadFieldNumber, version_.get_payload());
  }

  void encode_version_end(auto& fields) const {
    const EventFields event = version_.get_event_fields();
    fields.add_varint(Message::kStateAgeMsFieldNumber,
                      static_cast<uint64_t>(version_.stamp.value) - version_.motion.epoch.value);
    fields.add_varint(Message::kActorIdFieldNumber, event.actor.value);
    fields.add_varint(Message::kClusterTimeFieldNumber, event.cluster_time.value);
    fields.add_fixed64(Message::kPartnerIdFieldNumber, event.partner.value);
    fields.add_varint(Message::kPartnerSequenceFieldNumber, event.partner_sequence);
  }

  const HeldVersion& version_;
  uint32_t motion_size_ = 0;
  uint32_t state_size_ = 0;
  uint32_t size_ = 0;
};

VersionFields get_fields(const HeldVersion& version) {
  return {version.vessel, version.sequence, version.stamp,
          version.motion, version.attitude, version.get_payload()};
}

}  // namespace

ReleasedVersion release_version(const HeldVersion& version, UniverseTime player_time) {
  SUBSPACE_CHECK(is_releasable(version.stamp, player_time));
  return ReleasedVersion(version);
}

[[gnu::flatten]] void ReleasedVersion::append_message(bool has_attributes,
                                                      std::string& output) const {
  const VersionEncoding encoding(version_);
  const std::string_view attributes =
      has_attributes ? version_.attributes->encoded : std::string_view();
  const size_t attribute_bytes =
      has_attributes ? 1 + get_varint_size(attributes.size()) + attributes.size() : 0;
  append_varint(output, encoding.get_size() + attribute_bytes);
  const size_t start = output.size();
  output.resize(start + encoding.get_size() + FieldWriter::kPaddingBytes);
  encoding.write_fields(FieldWriter(&output[start]));
  output.resize(start + encoding.get_size());
  if (!has_attributes) return;
  output.push_back(kMessageTag<v1::VesselVersion::kAttributesFieldNumber>);
  append_length_prefixed(output, attributes);
}

void ReleasedVersion::append_difference(const HeldVersion& base, std::string& output) const {
  HeldVersion::CachedDifference& cached = version_.difference;
  const uint64_t sequence_step = version_.sequence - base.sequence;
  if (cached.sequence_step == sequence_step) {
    output.append(cached.bytes.data(), cached.size);
    return;
  }
  absl::FixedArray<char, 1280> record(get_max_difference_bytes(version_.payload_size));
  const size_t size = encode_difference(get_fields(base), get_fields(version_), record.data());
  output.append(record.data(), size);
  cached.store_record(sequence_step, {record.data(), size});
}

v1::VesselVersion release_message(const HeldVersion& version, UniverseTime player_time) {
  std::string released;
  release_version(version, player_time).append_message(true, released);
  const std::string_view encoded = ByteReader(released).read_length_prefixed();
  v1::VesselVersion message;
  SUBSPACE_CHECK(message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())));
  return message;
}

void release_reply(UniverseTime player_time, v1::Reply& reply) {
  if (reply.error().has_current_version() &&
      !is_releasable(UniverseTime(reply.error().current_version().stamp()), player_time)) {
    reply.mutable_error()->clear_current_version();
  }
}

}  // namespace subspace
