#include "shard_link/player_link.h"

#include "shard/request_kinds.h"
#include "shard_link/shard_connection.h"

namespace subspace {
namespace {

// Per warp_timeout_ms.
constexpr int kMaxKeepaliveCount = 10;

RequestKey make_request_key(const LoginParameters& login, const v1::Request& request) {
  return {login.player, login.client_id, request.request_id()};
}

}  // namespace

PlayerLink::PlayerLink(ShardConnection& connection, const LoginParameters& login,
                       PlayerListener& listener)
    : connection_(connection), listener_(listener), login_(login) {
  login_call_ = connection_.submit_command(
      LoginCommand{login.player, login.client_id, login.previous_login_id, login.initial_subspace,
                   login.requires_reconnection},
      {.kind = ShardCall::Kind::kLogin});
  connection_.get_players().add_pending_login(*this);
}

PlayerLink::~PlayerLink() {
  connection_.abandon_call(login_call_);
  if (connection_.get_players().remove_player(*this)) {
    connection_.send_if_attached(link::ReleaseClaim{login_id_});
  }
}

ShardId PlayerLink::get_shard() const { return connection_.get_shard(); }

void PlayerLink::submit_update(const UpdateRequest& request, MonotonicTime now) {
  connection_.submit_update({.player = login_.player,
                             .request_id = request.request_id,
                             .login_id = login_id_,
                             .update = request.update},
                            patcher_, now);
}

CallId PlayerLink::submit(const v1::Request& request) {
  patcher_.forget_vessel(get_named_vessels(request).vessel.id);
  return connection_.submit_command(
      RequestCommand{make_request_key(login_, request), login_id_, request},
      {.login_id = login_id_, .request_id = request.request_id()});
}

CallId PlayerLink::submit_sync(const v1::Request& request, const Clock& target) {
  return connection_.submit_command(
      RequestCommand{make_request_key(login_, request), login_id_, request, target},
      {.login_id = login_id_, .request_id = request.request_id()});
}

CallId PlayerLink::submit_refusal(const v1::Request& request, const v1::Error& error) {
  return connection_.submit_command(
      RequestCommand{make_request_key(login_, request), login_id_, request, {}, error},
      {.login_id = login_id_, .request_id = request.request_id()});
}

void PlayerLink::abandon(CallId call) { connection_.abandon_call(call); }

void PlayerLink::report_activity() {
  const ClusterTime now = get_log_time();
  if (!clock_.is_open_ended || now < next_keepalive_time_ || !clock_.is_warping(now)) return;
  const std::string command = encode_command({}, KeepaliveCommand{login_.player, login_id_});
  if (connection_.send_if_attached(link::Propose{command})) {
    next_keepalive_time_ =
        now + Milliseconds(connection_.get_settings().warp_timeout_ms() / kMaxKeepaliveCount);
  }
}

void PlayerLink::end_login() {
  if (!connection_.get_players().remove_player(*this)) return;
  connection_.send_if_attached(link::ReleaseClaim{login_id_});
  connection_.submit_command(LoginTimeoutCommand{login_.player, login_id_}, {});
}

}  // namespace subspace
