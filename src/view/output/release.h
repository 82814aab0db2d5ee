#pragma once

#include <string>

#include "common/ids.h"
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

// A version that a player may be sent. Only release_version() makes one.
class ReleasedVersion {
 public:
  // Appends a length-prefixed v1::VesselVersion.
  void append_message(bool has_attributes, std::string& output) const;
  // The same with its `difference` from `base`, which the player must hold. The player knows the
  // attributes of `base` only while it is in view.
  void append_relative_message(const HeldVersion& base, bool is_in_view, std::string& output) const;
  // Appends a record of ViewUpdate.differences. The player must hold `base`.
  void append_difference(const HeldVersion& base, std::string& output) const;

 private:
  friend ReleasedVersion release_version(const HeldVersion& version, UniverseTime player_time,
                                         PlayerId player);
  ReleasedVersion(const HeldVersion& version, PlayerId player)
      : version_(version), player_(player) {}

  const HeldVersion& version_;
  PlayerId player_;
};

// The only way to encode a held version. It aborts rather than release one early, and omits a cargo
// that is hidden from `player`.
ReleasedVersion release_version(const HeldVersion& version, UniverseTime player_time,
                                PlayerId player);

// release_version(), with all attributes, for a reply.
v1::VesselVersion release_message(const HeldVersion& version, UniverseTime player_time);

// Pass every reply to a player through this, with the time that its frame states. A STALE error
// whose current version is not releasable loses that version, and any version loses a cargo that is
// hidden from `player`.
void release_reply(UniverseTime player_time, PlayerId player, v1::Reply& reply);
// False only if release_reply() leaves `reply` as it is.
bool needs_release(const v1::Reply& reply);

}  // namespace subspace
