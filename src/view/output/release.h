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
  friend ReleasedVersion release_version(const HeldVersion& version, UniverseTime player_time);
  explicit ReleasedVersion(const HeldVersion& version) : version_(version) {}

  const HeldVersion& version_;
};

// The only way to encode a held version. It aborts rather than release one early.
ReleasedVersion release_version(const HeldVersion& version, UniverseTime player_time);

// release_version(), with attributes, for a reply.
v1::VesselVersion release_message(const HeldVersion& version, UniverseTime player_time);

// Pass every reply to a player through this, with the time that its frame states. A STALE error
// whose current version is not releasable loses that version.
void release_reply(UniverseTime player_time, v1::Reply& reply);

}  // namespace subspace
