#include "shard_link/player_link.h"

#include "shard/requests/request_kinds.h"
#include "shard_link/directory_barrier.h"
#include "shard_link/shard_client.h"
#include "shard_link/shard_connection.h"

namespace subspace {
namespace {

// Per warp_timeout_ms.
constexpr int kMaxKeepaliveCount = 10;

RequestKey make_request_key(const LoginParameters& login, const v1::Request& request) {
  return {login.player, login.client_id, request.request_id()};
}

}  // namespace

PlayerLink::PlayerLink(ShardClient& client, ShardConnection& connection,
                       const LoginParameters& login, PlayerListener& listener)
    : client_(client), connection_(connection), listener_(listener), login_(login) {
  if (login.start_beside == PlayerId() && login.directory_barrier == nullptr) {
    submit_default_login();
  } else {
    // The login of an existing account must not depend on any other shard.
    submit_login(AccountStart::kNone, {});
  }
}

void PlayerLink::submit_login(AccountStart account_start, SubspaceId subspace) {
  login_call_ =
      connection_.submit_command(LoginCommand{.player = login_.player,
                                              .client_id = login_.client_id,
                                              .previous_login_id = login_.previous_login_id,
                                              .initial_subspace = subspace,
                                              .requires_reconnection = login_.requires_reconnection,
                                              .account_start = account_start},
                                 {.kind = ShardCall::Kind::kLogin});
  connection_.get_players().add_pending_login(*this);
}

void PlayerLink::submit_default_login() {
  const auto submit_bounded_login = [this](std::optional<SubspaceId> subspace) {
    submit_login(AccountStart::kBoundedByReference,
                 subspace.value_or(SubspaceId(kMaxUniverseTime.value)));
  };
  if (login_.directory_barrier == nullptr) return submit_bounded_login(login_.initial_subspace);
  const auto on_passed = [this, submit_bounded_login](const Refusal& refusal) {
    if (refusal) return listener_.on_login_ended(*refusal);
    submit_bounded_login(login_.directory_barrier->get_directory().find_initial_subspace());
  };
  login_.directory_barrier->await_directory(
      connection_.get_loop(), tasks_.emplace(connection_.get_loop()).guard(on_passed));
}

void PlayerLink::handle_login_refusal(const v1::Error& error) {
  if (error.code() != v1::NOT_FOUND) return listener_.on_login_ended(error);
  if (login_.start_beside == PlayerId()) return submit_default_login();
  const auto on_clock = [this](const v1::Reply& reply) {
    if (reply.error().code() == v1::NOT_FOUND) return submit_default_login();
    if (reply.has_error()) return listener_.on_login_ended(reply.error());
    // Beside a player who warps means where the warp began: too early can be undone by a sync.
    const Clock clock = decode_clock(reply.clock().clock());
    submit_login(AccountStart::kInitialSubspace, reply.clock().is_warping()
                                                     ? clock.get_subspace(clock.start_cluster_time)
                                                     : SubspaceId(reply.clock().subspace_id()));
  };
  client_.read_player_clock(login_.start_beside,
                            tasks_.emplace(connection_.get_loop()).guard(on_clock));
}

PlayerLink::~PlayerLink() {
  connection_.abandon_call(login_call_);
  if (connection_.get_players().remove_player(*this)) {
    connection_.send_if_attached(link::ReleaseClaim{login_id_});
  }
}

ShardId PlayerLink::get_shard() const { return connection_.get_shard(); }

const LogTimeSource& PlayerLink::get_log_time_source() const { return connection_.get_players(); }

void PlayerLink::submit_update(const UpdateRequest& request, MonotonicTime now) {
  connection_.submit_update({.player = login_.player,
                             .request_id = request.request_id,
                             .login_id = login_id_,
                             .update = request.update},
                            patcher_, now);
}

CallId PlayerLink::submit(const v1::Request& request, Duration upload_wait) {
  const auto [vessel, host] = get_named_vessels(request);
  patcher_.forget_vessel(vessel.id);
  return connection_.submit_command(
      RequestCommand{.key = make_request_key(login_, request),
                     .login_id = login_id_,
                     .request = request,
                     .settings_version = connection_.get_settings_version(),
                     .upload_wait_ms = static_cast<uint64_t>(upload_wait / 1ms)},
      {.login_id = login_id_,
       .request_id = request.request_id(),
       .vessel = vessel.id,
       .host = host.id});
}

CallId PlayerLink::submit_sync(const v1::Request& request, const Clock& target) {
  return connection_.submit_command(
      RequestCommand{.key = make_request_key(login_, request),
                     .login_id = login_id_,
                     .request = request,
                     .sync_target = target,
                     .settings_version = connection_.get_settings_version()},
      {.login_id = login_id_, .request_id = request.request_id()});
}

CallId PlayerLink::submit_refusal(const v1::Request& request, const v1::Error& error) {
  // The shard needs only what identifies the request.
  v1::Request identifier;
  if (request.has_update())
    identifier.mutable_update()->set_update_number(request.update().update_number());
  return connection_.submit_command(
      RequestCommand{.key = make_request_key(login_, request),
                     .login_id = login_id_,
                     .request = identifier,
                     .refusal = error,
                     .settings_version = connection_.get_settings_version()},
      {.login_id = login_id_, .request_id = request.request_id()});
}

bool PlayerLink::has_earlier_write(uint64_t request_id, VesselId vessel) const {
  return connection_.get_calls().has_earlier_write(login_id_, request_id, vessel);
}

void PlayerLink::submit_host_reading(uint64_t request_id, const HostReading& reading) const {
  connection_.submit_command(
      HostReadingCommand{{login_.player, login_.client_id, request_id}, reading}, {});
}

void PlayerLink::abandon(CallId call) { connection_.abandon_call(call); }

void PlayerLink::report_budgets(const BudgetState& state) const {
  connection_.submit_command(BudgetCommand{login_.player, state}, {});
}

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
