#include "view/held_version.h"

#include <algorithm>

#include "view/wire_fields.h"

namespace subspace {
namespace {

void encode_motion_fields(const VersionHeader& header, ScalarFields& fields) {
  fields.add_varint(v1::Motion::kBodyIdFieldNumber, header.body.value);
  fields.add_varint(v1::Motion::kIsLandedFieldNumber, header.is_landed != 0);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kXMmFieldNumber + axis, header.position_mm[axis]);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kVxUmSFieldNumber + axis, header.velocity_um_s[axis]);
  for (int axis = 0; axis < 3; ++axis)
    fields.add_zigzag(v1::Motion::kAxUmS2FieldNumber + axis, header.thrust_um_s2[axis]);
}

// The encoding of a v1::VesselVersion without attributes, in parts whose sizes are known before the
// version is allocated.
class VersionEncoding {
 public:
  explicit VersionEncoding(const VersionRecord& record) : payload_(record.payload) {
    using Message = v1::VesselVersion;
    const VersionHeader& header = record.header;
    encode_motion_fields(header, state_);
    ScalarFields motion_start;
    motion_start.add_length(v1::VesselState::kMotionFieldNumber, state_.get_bytes().size());
    const size_t motion_size = state_.get_bytes().size();
    state_.add_fixed64(v1::VesselState::kAttitudeFieldNumber, header.attitude);
    if (!payload_.empty()) state_.add_length(v1::VesselState::kPayloadFieldNumber, payload_.size());

    leading_.add_fixed64(Message::kVesselIdFieldNumber, header.vessel.value);
    leading_.add_varint(Message::kSequenceFieldNumber, header.sequence);
    leading_.add_varint(Message::kStampFieldNumber, header.stamp.value);
    leading_.add_varint(Message::kWriteKindFieldNumber, header.write_kind);
    leading_.add_length(
        Message::kStateFieldNumber,
        motion_start.get_bytes().size() + state_.get_bytes().size() + payload_.size());
    leading_.add_length(v1::VesselState::kMotionFieldNumber, motion_size);

    trailing_.add_varint(Message::kStateAgeMsFieldNumber,
                         static_cast<uint64_t>(header.stamp.value) - header.epoch.value);
    trailing_.add_varint(Message::kActorIdFieldNumber, record.event.actor.value);
    trailing_.add_varint(Message::kClusterTimeFieldNumber, record.event.cluster_time.value);
    trailing_.add_fixed64(Message::kPartnerIdFieldNumber, record.event.partner.value);
    trailing_.add_varint(Message::kPartnerSequenceFieldNumber, record.event.partner_sequence);
  }

  std::array<std::string_view, 4> get_parts() const {
    return {leading_.get_bytes(), state_.get_bytes(), payload_, trailing_.get_bytes()};
  }

 private:
  ScalarFields leading_;
  ScalarFields state_;
  std::string_view payload_;
  ScalarFields trailing_;
};

}  // namespace

void HeldVersion::destroy_version(const HeldVersion* version) {
  std::destroy_at(version);
  ::operator delete(const_cast<HeldVersion*>(version));
}

bool have_equal_docking(const HeldVersion* previous, const HeldVersion* next) {
  const auto is_alone = [](const HeldVersion* version) {
    return version == nullptr || (!version->is_docked && !version->has_visitors);
  };
  if (is_alone(previous) || is_alone(next)) return is_alone(previous) == is_alone(next);
  return previous->attributes == next->attributes ||
         (previous->attributes->host == next->attributes->host &&
          previous->attributes->visitors == next->attributes->visitors);
}

HeldAttributesPtr VersionDecoder::decode_attributes(std::string_view encoded,
                                                    const HeldAttributes* known) {
  if (known != nullptr && known->encoded == encoded) return known;
  if (!scratch_.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) return nullptr;
  boost::intrusive_ptr attributes(new HeldAttributes);
  attributes->encoded = encoded;
  attributes->host = VesselId(scratch_.host_id());
  for (const auto& port : scratch_.occupied_ports())
    attributes->visitors.emplace_back(port.visitor_id());
  std::ranges::sort(attributes->visitors);
  return attributes;
}

HeldVersionPtr VersionDecoder::decode_version(const VersionRecord& record,
                                              HeldAttributesPtr attributes) const {
  const VersionHeader& header = record.header;
  if (!attributes || !system_.find_body(header.body)) return nullptr;
  const VersionEncoding encoding(record);
  uint32_t size = 0;
  for (const std::string_view part : encoding.get_parts()) size += part.size();

  void* memory = ::operator new(sizeof(HeldVersion) + size);
  char* output = static_cast<char*>(memory) + sizeof(HeldVersion);
  for (const std::string_view part : encoding.get_parts()) output += part.copy(output, part.size());
  return new (memory) HeldVersion{.encoded_size = size,
                                  .is_event = header.write_kind != v1::WRITE_KIND_UPDATE,
                                  .is_removal = header.write_kind == v1::WRITE_KIND_REMOVE,
                                  .has_partner = record.event.partner != VesselId(),
                                  .is_docked = attributes->host != VesselId(),
                                  .has_visitors = !attributes->visitors.empty(),
                                  .vessel = header.vessel,
                                  .sequence = header.sequence,
                                  .stamp = header.stamp,
                                  .pair_time = header.pair_time,
                                  .attributes = std::move(attributes),
                                  .motion = header.get_motion()};
}

}  // namespace subspace
