#include "shard/requests/replies.h"

#include "model/refusal.h"

namespace subspace {

v1::Error make_recorded_error(v1::Error error, const Rules& rules) {
  if (rules.omits_version_from_recorded_errors && error.code() == v1::STALE)
    error.clear_current_version();
  return error;
}

v1::Reply make_error_reply(v1::Error error) {
  v1::Reply reply;
  *reply.mutable_error() = std::move(error);
  return reply;
}

v1::Reply make_update_reply(uint64_t sequence) {
  v1::Reply reply;
  reply.mutable_write()->set_sequence(sequence);
  return reply;
}

v1::Reply make_write_reply(const Version& version) {
  v1::Reply reply;
  v1::WriteResult& result = *reply.mutable_write();
  result.set_vessel_id(version.vessel.value);
  result.set_sequence(version.sequence);
  result.set_stamp(version.stamp.value);
  result.set_partner_sequence(version.partner_sequence);
  return reply;
}

v1::ClockResult make_clock_result(const Clock& clock, ClusterTime now, bool is_online) {
  v1::ClockResult result;
  encode_clock(clock, *result.mutable_clock());
  result.set_time(clock.get_time(now).value);
  result.set_subspace_id(clock.get_final_subspace(now).value);
  result.set_is_warping(clock.is_warping(now));
  result.set_is_online(is_online);
  return result;
}

v1::Reply make_floor_reply(UniverseTime floor) {
  v1::Reply reply;
  reply.mutable_operator_result()->mutable_universe_status()->set_cleanup_floor(floor.value);
  return reply;
}

v1::Error make_unknown_player_error(PlayerId player) {
  return make_error(v1::NOT_FOUND, "player_id {} has no account", player);
}

v1::Error make_login_timeout_error(const v1::Settings& settings) {
  return make_error(v1::LOGIN_TIMED_OUT, "no client activity within login_timeout_ms {}",
                    settings.login_timeout_ms());
}

}  // namespace subspace
