#pragma once

#include <string>

#include "common/time.h"

namespace subspace {

struct HeldVersion;

namespace v1 {
class Reply;
class VesselVersion;
}  // namespace v1

// The one condition under which vessel data leaves for a player.
constexpr bool is_releasable(UniverseTime stamp, UniverseTime player_time) {
  return stamp <= player_time;
}

// The only reader of a held version's bytes: appends them to `output` as a length-prefixed
// v1::VesselVersion. It aborts rather than release a version early.
void release_version(const HeldVersion& version, UniverseTime player_time, bool has_attributes,
                     std::string& output);

// release_version(), with attributes, for a reply.
v1::VesselVersion release_message(const HeldVersion& version, UniverseTime player_time);

// Pass every reply to a player through this, with the time that its frame states. A STALE error
// whose current version is not releasable loses that version.
void release_reply(UniverseTime player_time, v1::Reply& reply);

}  // namespace subspace
