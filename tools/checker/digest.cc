#include "checker/digest.h"

#include <openssl/sha.h>
#include <xxhash.h>

#include "common/bytes.h"

#include "model/definition_frame.h"

namespace subspace::checker {
namespace {

uint64_t hash_bytes(std::string_view bytes) {
  return bytes.empty() ? 0 : XXH3_64bits(bytes.data(), bytes.size());
}

template <typename... Integers>
uint64_t hash_integers(Integers... values) {
  const std::array words{static_cast<uint64_t>(values)...};
  return XXH3_64bits(words.data(), sizeof(words));
}

uint32_t truncate_to_nonzero(uint64_t hash) { return std::max(static_cast<uint32_t>(hash), 1U); }

void compact_payload(std::string& payload) {
  if (payload.empty()) return;
  const uint64_t hash = hash_bytes(payload);
  payload.clear();
  append_big_endian(payload, hash);
}

template <typename Message>
void compact_state_of(Message& message) {
  if (!message.state().payload().empty())
    compact_payload(*message.mutable_state()->mutable_payload());
}

void compact_new_vessel(v1::NewVessel& vessel) {
  compact_state_of(vessel);
  vessel.set_definition(hash_definition(vessel.definition()));
}

void compact_page(v1::VesselPage& page) {
  for (v1::VesselRecord& record : *page.mutable_vessels()) {
    compact_version(*record.mutable_version());
  }
}

}  // namespace

Motion to_motion(const v1::Motion& motion) {
  return {.position = {motion.x_mm(), motion.y_mm(), motion.z_mm()},
          .velocity = {motion.vx_um_s(), motion.vy_um_s(), motion.vz_um_s()},
          .thrust = {motion.ax_um_s2(), motion.ay_um_s2(), motion.az_um_s2()},
          .body_id = static_cast<uint16_t>(motion.body_id()),
          .is_landed = motion.is_landed()};
}

bool are_plans_equal(const v1::FlightPlan* first, const v1::FlightPlan* second) {
  if (first == nullptr || second == nullptr) return first == second;
  return first->SerializeAsString() == second->SerializeAsString();
}

uint32_t hash_state(const v1::VesselState& state, Form form) {
  const uint64_t payload_hash = form == Form::kOriginal
                                    ? hash_bytes(state.payload())
                                    : ByteReader(state.payload()).read_big_endian<uint64_t>();
  const v1::Motion& motion = state.motion();
  return truncate_to_nonzero(hash_integers(
      motion.body_id(), motion.is_landed(), motion.x_mm(), motion.y_mm(), motion.z_mm(),
      motion.vx_um_s(), motion.vy_um_s(), motion.vz_um_s(), motion.ax_um_s2(), motion.ay_um_s2(),
      motion.az_um_s2(), state.attitude(), payload_hash));
}

uint32_t hash_attributes(const v1::VesselAttributes& attributes) {
  return truncate_to_nonzero(hash_bytes(attributes.SerializeAsString()));
}

uint32_t hash_text(std::string_view text) { return static_cast<uint32_t>(hash_bytes(text)); }

v1::SendChat to_chat_send(const v1::Announce& announcement) {
  v1::SendChat send;
  send.set_text(announcement.text());
  send.mutable_channel()->set_announcements(true);
  if (announcement.has_channel()) *send.mutable_channel() = announcement.channel();
  return send;
}

uint64_t hash_channel(const v1::Channel& channel) {
  return hash_integers(channel.kind_case(), hash_bytes(channel.name()), channel.group_id(),
                       channel.player_id());
}

uint64_t hash_sample(uint64_t seed, uint64_t player_id, uint64_t item) {
  return hash_integers(seed, player_id, item);
}

std::string hash_definition(std::string_view definition) {
  if (definition.empty()) return {};
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(definition.data()), definition.size(),
         reinterpret_cast<unsigned char*>(hash.data()));
  return hash;
}

VersionDigest make_digest(const v1::VesselVersion& version, Form form) {
  VersionDigest digest{.vessel_id = version.vessel_id(),
                       .sequence = version.sequence(),
                       .stamp = version.stamp(),
                       .kind = version.write_kind() == v1::WRITE_KIND_PLAN_UPDATE
                                   ? v1::WRITE_KIND_UPDATE
                                   : version.write_kind(),
                       .state_hash = hash_state(version.state(), form)};
  if (version.has_attributes()) digest.attributes_hash = hash_attributes(version.attributes());
  if (version.state_age_ms() != 0 || version.actor_id() != 0 || version.cluster_time() != 0 ||
      version.partner_id() != 0 || version.partner_sequence() != 0) {
    digest.event_hash = truncate_to_nonzero(
        hash_integers(version.state_age_ms(), version.actor_id(), version.cluster_time(),
                      version.partner_id(), version.partner_sequence()));
  }
  return digest;
}

ChatDigest make_digest(const v1::ChatMessage& message) {
  return {.channel_hash = hash_channel(message.channel()),
          .sequence = message.sequence(),
          .sender_id = message.sender_id(),
          .text_hash = hash_text(message.text()),
          .is_redacted = message.is_redacted()};
}

void compact_version(v1::VesselVersion& version) { compact_state_of(version); }

void compact_request(v1::Request& request) {
  if (request.has_launch()) {
    compact_new_vessel(*request.mutable_launch()->mutable_vessel());
  } else if (request.has_separate()) {
    compact_state_of(*request.mutable_separate());
    compact_new_vessel(*request.mutable_separate()->mutable_part());
  } else if (request.has_split()) {
    compact_payload(*request.mutable_split()->mutable_payload());
    request.mutable_split()->set_definition(hash_definition(request.split().definition()));
  } else if (request.has_set_docked_state()) {
    compact_payload(*request.mutable_set_docked_state()->mutable_payload());
  } else if (request.merge().has_definition()) {
    request.mutable_merge()->set_definition(hash_definition(request.merge().definition()));
  } else if (request.has_change_definition()) {
    request.mutable_change_definition()->set_definition(
        hash_definition(request.change_definition().definition()));
  } else if (request.operator_request().has_create_vessels()) {
    for (v1::ImportedVessel& imported :
         *request.mutable_operator_request()->mutable_create_vessels()->mutable_vessels()) {
      compact_new_vessel(*imported.mutable_vessel());
    }
  }
}

void compact_reply(v1::Reply& reply) {
  if (reply.error().has_current_version()) {
    compact_version(*reply.mutable_error()->mutable_current_version());
  } else if (reply.has_vessel()) {
    compact_version(*reply.mutable_vessel()->mutable_version());
  } else if (reply.has_vessels()) {
    compact_page(*reply.mutable_vessels());
  } else if (reply.has_approaches()) {
    for (v1::Approach& approach : *reply.mutable_approaches()->mutable_approaches())
      compact_version(*approach.mutable_vessel()->mutable_version());
  } else if (reply.has_definition()) {
    reply.mutable_definition()->set_content(hash_definition(reply.definition().content()));
  } else if (reply.has_definitions()) {
    for (v1::Definition& definition : *reply.mutable_definitions()->mutable_definitions()) {
      if (!definition.zstd_frame().empty())
        definition.set_content(decompress_definition_frame(definition.zstd_frame()).value_or(""));
      definition.set_content(hash_definition(definition.content()));
      definition.clear_zstd_frame();
    }
  } else if (reply.has_operator_result()) {
    v1::OperatorResult& result = *reply.mutable_operator_result();
    for (v1::VesselVersion& version : *result.mutable_versions()) compact_version(version);
    if (result.has_vessels()) compact_page(*result.mutable_vessels());
  }
}

}  // namespace subspace::checker
