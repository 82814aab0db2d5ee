#include "view/output/release.h"

#include <optional>

#include <algorithm>

#include <absl/container/fixed_array.h>

#include <google/protobuf/io/coded_stream.h>

#include "common/bytes.h"
#include "model/attribute_parts.h"
#include "model/privacy.h"
#include "model/version_difference.h"
#include "subspace/v1/request.pb.h"
#include "view/cache/held_version.h"
#include "view/output/wire_fields.h"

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

using Message = v1::VesselVersion;

void encode_event_fields(const EventFields& event, auto& fields) {
  fields.add_varint(Message::kActorIdFieldNumber, event.actor.value);
  fields.add_varint(Message::kClusterTimeFieldNumber, event.cluster_time.value);
  fields.add_fixed64(Message::kPartnerIdFieldNumber, event.partner.value);
  fields.add_varint(Message::kPartnerSequenceFieldNumber, event.partner_sequence);
}

// Appends a length-prefixed Message. `write_fields` writes `size` bytes: all but the attributes.
void append_fields(size_t size, const auto& write_fields,
                   std::optional<std::string_view> attributes, std::string& output) {
  const size_t attribute_bytes =
      attributes ? 1 + get_varint_size(attributes->size()) + attributes->size() : 0;
  append_varint(output, size + attribute_bytes);
  const size_t start = output.size();
  output.resize(start + size + FieldWriter::kPaddingBytes);
  write_fields(FieldWriter(&output[start]));
  output.resize(start + size);
  if (!attributes) return;
  output.push_back(kMessageTag<Message::kAttributesFieldNumber>);
  append_length_prefixed(output, *attributes);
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
    fields.add_varint(Message::kStateAgeMsFieldNumber,
                      static_cast<uint64_t>(version_.stamp.value) - version_.motion.epoch.value);
    encode_event_fields(version_.get_event_fields(), fields);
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

// The encoded cargo of `next`, if nothing else differs from `base`.
std::optional<std::string_view> find_changed_cargo(std::string_view base, std::string_view next) {
  const auto [base_prefix, base_cargo, base_suffix] = split_at_cargo(base);
  const auto [prefix, cargo, suffix] = split_at_cargo(next);
  return prefix == base_prefix && suffix == base_suffix ? std::optional(cargo) : std::nullopt;
}

void visit_difference(const HeldVersion& base, const HeldVersion& next, const auto& visit) {
  HeldVersion::CachedDifference& cached = next.difference;
  const uint64_t sequence_step = next.sequence - base.sequence;
  if (cached.sequence_step == sequence_step && cached.size > 0)
    return visit(std::string_view(cached.bytes.data(), cached.size));
  absl::FixedArray<char, 1280> buffer(get_max_difference_bytes(next.payload_size));
  const std::string_view record(
      buffer.data(), encode_difference(get_fields(base), get_fields(next), buffer.data()));
  cached.store_record(sequence_step, record);
  visit(record);
}

}  // namespace

ReleasedVersion release_version(const HeldVersion& version, UniverseTime player_time,
                                PlayerId player) {
  SUBSPACE_CHECK(is_releasable(version.stamp, player_time));
  return {version, player};
}

[[gnu::flatten]] void ReleasedVersion::append_message(bool has_attributes,
                                                      std::string& output) const {
  const VersionEncoding encoding(version_);
  std::optional<std::string_view> attributes;
  if (has_attributes) attributes = version_.attributes->get_encoded_for(player_);
  append_fields(
      encoding.get_size(), [&](FieldWriter fields) { encoding.write_fields(fields); }, attributes,
      output);
}

void ReleasedVersion::append_relative_message(const HeldVersion& base, bool is_in_view,
                                              std::string& output) const {
  std::optional<std::string_view> attributes;
  std::optional<std::string_view> cargo;
  if (!is_in_view || !have_equal_attributes(&base, version_))
    attributes = version_.attributes->get_encoded_for(player_);
  if (is_in_view && attributes)
    cargo = find_changed_cargo(base.attributes->get_encoded_for(player_), *attributes);
  visit_difference(base, version_, [&](std::string_view record) {
    const auto encode_fields = [&](auto fields) {
      fields.add_varint(Message::kWriteKindFieldNumber, version_.write_kind);
      encode_event_fields(version_.get_event_fields(), fields);
      fields.add_bytes(Message::kDifferenceFieldNumber, record);
      fields.add_varint(Message::kHasOnlyCargoFieldNumber, cargo.has_value());
      return fields.get_size();
    };
    append_fields(encode_fields(FieldSizeCounter()), encode_fields, cargo ? cargo : attributes,
                  output);
  });
}

void ReleasedVersion::append_difference(const HeldVersion& base, std::string& output) const {
  visit_difference(base, version_, [&](std::string_view record) { output.append(record); });
}

v1::VesselVersion release_message(const HeldVersion& version, UniverseTime player_time) {
  std::string released;
  release_version(version, player_time, PlayerId()).append_message(true, released);
  const std::string_view encoded = ByteReader(released).read_length_prefixed();
  v1::VesselVersion message;
  SUBSPACE_CHECK(message.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())));
  return message;
}

void release_reply(UniverseTime player_time, PlayerId player, v1::Reply& reply) {
  if (reply.error().has_current_version() &&
      !is_releasable(UniverseTime(reply.error().current_version().stamp()), player_time)) {
    reply.mutable_error()->clear_current_version();
  }
  if (reply.error().has_current_version())
    redact_cargo(player, *reply.mutable_error()->mutable_current_version());
  if (reply.has_vessel()) redact_cargo(player, *reply.mutable_vessel()->mutable_version());
  for (int index = 0; index < reply.vessels().vessels_size(); ++index)
    redact_cargo(player, *reply.mutable_vessels()->mutable_vessels(index)->mutable_version());
  for (int index = 0; index < reply.approaches().approaches_size(); ++index) {
    v1::Approach& approach = *reply.mutable_approaches()->mutable_approaches(index);
    redact_cargo(player, *approach.mutable_vessel()->mutable_version());
  }
}

bool needs_release(const v1::Reply& reply) {
  const auto hides_cargo = [](const v1::VesselRecord& record) {
    return record.version().attributes().access().hides_cargo();
  };
  return reply.has_error() || reply.has_approaches() ||
         (reply.has_vessel() && hides_cargo(reply.vessel())) ||
         (reply.has_vessels() && std::ranges::any_of(reply.vessels().vessels(), hides_cargo));
}

}  // namespace subspace
