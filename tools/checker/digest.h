#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "subspace/v1/request.pb.h"

// The compact forms in which a record holds messages.

namespace subspace::checker {

// A v1::Motion, in the same units.
struct Motion {
  bool has_thrust() const { return !is_landed && thrust != std::array<int32_t, 3>{}; }
  friend bool operator==(const Motion&, const Motion&) = default;

  std::array<int64_t, 3> position{};
  std::array<int64_t, 3> velocity{};
  std::array<int32_t, 3> thrust{};
  uint16_t body_id = 0;
  bool is_landed = false;
};

struct VersionDigest {
  friend bool operator==(const VersionDigest&, const VersionDigest&) = default;

  uint64_t vessel_id = 0;
  uint64_t sequence = 0;
  int64_t stamp = 0;
  // Never WRITE_KIND_PLAN_UPDATE, which has the guarantees of any update.
  v1::WriteKind kind = v1::WRITE_KIND_UPDATE;
  uint32_t state_hash = 0;
  // Zero if the attributes were absent.
  uint32_t attributes_hash = 0;
  // Covers the state's age, the actor, the cluster time and the partner. Zero if all are zero.
  uint32_t event_hash = 0;
};

// One that several clients of a recorder receive. Their records then refer to its first copy.
struct SharedDigest {
  VersionDigest value;
  // Set by the recorder: the position of its newest copy among the stream's versions, from 1.
  mutable uint64_t copy_number = 0;
};

struct ChatDigest {
  uint64_t channel_hash = 0;
  uint64_t sequence = 0;
  uint64_t sender_id = 0;
  uint32_t text_hash = 0;
  bool is_redacted = false;
};

// Whether a message is as it was on the wire, or has been through compact_request(),
// compact_reply() or compact_version().
enum class Form : uint8_t { kOriginal, kCompact };

Motion to_motion(const v1::Motion& motion);
// Null if the flight plan of `message` has no legs.
const v1::FlightPlan* find_plan(const auto& message) {
  return message.flight_plan().legs().empty() ? nullptr : &message.flight_plan();
}
// Either may be null.
bool are_plans_equal(const v1::FlightPlan* first, const v1::FlightPlan* second);
uint32_t hash_state(const v1::VesselState& state, Form form);
uint32_t hash_attributes(const v1::VesselAttributes& attributes);
uint32_t hash_text(std::string_view text);
// An announcement is checked as a message from player zero.
v1::SendChat to_chat_send(const v1::Announce& announcement);
uint64_t hash_channel(const v1::Channel& channel);
// A pseudorandom number that decides whether one item of a player is sampled.
uint64_t hash_sample(uint64_t seed, uint64_t player_id, uint64_t item);
// SHA-256, or empty for an empty `definition`.
std::string hash_definition(std::string_view definition);
VersionDigest make_digest(const v1::VesselVersion& version, Form form);
ChatDigest make_digest(const v1::ChatMessage& message);

// These replace each payload and definition with its hash.
void compact_version(v1::VesselVersion& version);
void compact_request(v1::Request& request);
void compact_reply(v1::Reply& reply);

}  // namespace subspace::checker
