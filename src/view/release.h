#pragma once

#include "common/time.h"

namespace subspace {

namespace v1 {
class Reply;
}

// The one condition under which vessel data leaves for a player.
constexpr bool is_releasable(UniverseTime stamp, UniverseTime player_time) {
  return stamp <= player_time;
}

// Pass every reply to a player through this, with the time that its frame states. A STALE error
// whose current version is not releasable loses that version.
void release_reply(UniverseTime player_time, v1::Reply& reply);

}  // namespace subspace
