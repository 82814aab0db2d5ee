#pragma once

#include "model/clock.h"
#include "model/version.h"
#include "shard/rules.h"
#include "subspace/v1/request.pb.h"
#include "subspace/v1/settings.pb.h"

// Replies are built without their request_id, which the shard link restores.

namespace subspace {

// What a shard keeps of `error` for retries. A version may take 10 KB, so a STALE error is kept
// without it, and the gateway reads it again.
v1::Error make_recorded_error(v1::Error error, const Rules& rules);

v1::Reply make_error_reply(v1::Error error);
v1::Reply make_update_reply(uint64_t sequence);
v1::Reply make_write_reply(const Version& version);
v1::ClockResult make_clock_result(const Clock& clock, ClusterTime now, bool is_online);
v1::Reply make_floor_reply(UniverseTime floor);

v1::Error make_unknown_player_error(PlayerId player);
v1::Error make_login_timeout_error(const v1::Settings& settings);

}  // namespace subspace
