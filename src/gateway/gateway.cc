#include "gateway/gateway.h"

#include "common/log.h"
#include "common/path_counter.h"
#include "gateway/routing/affinity_lookup.h"
#include "gateway/session/operator_session.h"
#include "gateway/session/player_session.h"
#include "model/protocol.h"

namespace subspace {
namespace {

// A move costs a handshake and a landing, so after a failure players return to their nodes slowly.
constexpr Duration kRedirectInterval = 15s;
constexpr Duration kLoopMoveInterval = 25ms;
constexpr Duration kDrainRedirectInterval = 3s;
constexpr int kRedirectVisitsPerSample = 10;
constexpr int kVisitsPerSampleUnderPressure = 2;
constexpr int kMaxVisitsPerSample = 50;
// Holds several crews, so that one node's limit on arrivals does not delay the moves to the others.
constexpr size_t kMaxPostponedMoveCount = 256;
// A slow node redirects another player as soon as one has left, so the other nodes set the pace.
// The handshakes of all loops' windows take one machine about 0.6 s.
constexpr int kExitWindowSize = 500;
// A client on WebSocket or behind a load balancer follows no redirect.
constexpr Duration kExitTimeout = 1s;
// A node that is cut off first sends away the players that await an answer. The others follow
// gradually, or stay if the partition is short.
constexpr uint64_t kIdleDisconnectDelaySamples = 4;
constexpr uint64_t kIdleDisconnectSpreadSamples = 10;
// Longer than an election, after which the players should return at once.
constexpr uint64_t kMinSamplesBeforePacedRetries = 20;
// A client that follows no redirects reconnects by itself, which interrupts it for longer.
constexpr Duration kHandoverTimeout = 2s;

// Keeps a connection alive until its login is resumed.
class IdleSession final : public Session {
  void handle_frame(const v1::ClientFrame& /*frame*/) override {}
  size_t get_unanswered_count() const override { return 0; }
};

v1::Error make_stop_error() { return make_error(v1::UNAVAILABLE, "this node is stopping"); }

v1::Error make_drain_error() { return make_error(v1::UNAVAILABLE, "this node is draining"); }

// An operator has no shard.
v1::Error make_unreachable_error(std::optional<ShardId> shard) {
  if (!shard) return make_error(v1::UNAVAILABLE, "this node cannot reach any shard");
  return make_error(v1::UNAVAILABLE, "this node cannot reach the player's shard {}", *shard);
}

v1::Error make_overload_error(Duration retry_delay) {
  v1::Error error = make_error(v1::OVERLOADED, "this node admits no new login now; retry in {} ms",
                               retry_delay / 1ms);
  error.set_retry_after_ms(retry_delay / 1ms);
  return error;
}

}  // namespace

Gateway::Gateway(const GatewayDependencies& dependencies, NodeId local_node,
                 const GatewayOptions& options, Callback<double()> get_pressure,
                 GatewayGroup* group, size_t group_index)
    : context_(dependencies, options),
      redirects_(context_, local_node),
      local_node_(local_node),
      group_(group),
      group_index_(group_index),
      get_pressure_(std::move(get_pressure)),
      admission_(context_.loop, [this] { return get_pressure_(); }),
      shard_health_(context_),
      maintenance_timer_(context_.loop,
                         [this] {
                           get_group_member().pressure = static_cast<float>(get_pressure_());
                           shard_health_.take_samples();
                           resume_held_logins();
                           update_byte_budgets();
                           disconnect_unreachable_clients();
                           suggest_redirects();
                         }),
      tasks_(context_.loop) {
  if (group_ == nullptr) return;
  get_group_member().gateway = this;
  if (group_->get_size() > 1) loop_placement_.emplace(*group_);
  maintenance_timer_.start_periodic(ShardHealth::kSampleInterval);
}

Gateway::~Gateway() {
  if (group_ != nullptr) get_group_member().gateway = nullptr;
}

void Gateway::accept_connection(std::unique_ptr<Connection> transport) {
  ClientConnection& connection = *add_client(std::move(transport)).connection;
  // Neither the kernel nor the placement by site fills the loops evenly, so they share their
  // limits.
  const size_t max_count = context_.options.max_connections;
  if (group_->get_connection_count() <= max_count * group_->get_size()) return;
  connection.disconnect(make_error(v1::OVERLOADED,
                                   "this node is at max_connections {} times {} gateway loops",
                                   max_count, group_->get_size()));
}

Gateway::Client& Gateway::add_client(std::unique_ptr<Connection> transport) {
  const uint64_t id = next_client_id_++;
  ClientConnection::Owner& owner = *this;
  Client& client = clients_[id];
  client.connection = std::make_unique<ClientConnection>(id, std::move(transport), context_, owner);
  ++context_.statistics.connection_count;
  ++group_->get_connection_count();
  return client;
}

void Gateway::set_cluster_addresses(std::vector<std::string> addresses) {
  if (addresses == context_.addresses) return;
  context_.addresses = std::move(addresses);
  for (auto& [id, client] : clients_) client.connection->advertise_addresses();
}

void Gateway::announce_settings(const v1::Settings& previous) {
  for (auto& [id, client] : clients_) client.connection->announce_settings(previous);
}

void Gateway::on_closed(ClientConnection& connection) {
  --context_.statistics.connection_count;
  --group_->get_connection_count();
  if (clients_.at(connection.get_id()).shard) {
    admission_.on_player_left();
    --get_group_member().player_count;
  }
  if (const size_t byte_count = connection.get_buffered_output_bytes()) {
    lingering_outputs_.emplace_back(context_.buffers, context_.loop.get_time() + kLingerTimeout)
        .reservation.set_bytes(byte_count);
  }
  tasks_.post([this, id = connection.get_id()] { clients_.erase(id); });
}

void Gateway::update_byte_budgets() {
  context_.buffers.sample_unanswered_bytes();
  const MonotonicTime now = context_.loop.get_time();
  while (!lingering_outputs_.empty() && lingering_outputs_.front().end_time <= now) {
    lingering_outputs_.pop_front();
  }
}

void Gateway::on_login(ClientConnection& connection, const v1::Login& login) {
  if (is_stopping_) return connection.disconnect(make_stop_error());
  if (const Refusal refusal = check_login(login)) return connection.disconnect(*refusal);
  const StatusOr<VerifiedToken> identity = context_.tokens.verify_token(login.token());
  if (!identity.ok()) {
    const v1::ErrorCode code =
        absl::IsUnavailable(identity.status()) ? v1::UNAVAILABLE : v1::UNAUTHENTICATED;
    return connection.disconnect(make_error(code, "{}", std::string(identity.status().message())));
  }
  if (identity->is_monitor) {
    return connection.disconnect(make_error(v1::UNAUTHENTICATED, "a monitor token cannot log in"));
  }
  if (identity->is_player()) return admit_player(connection, *identity, login, std::nullopt);
  if (shard_health_.is_node_isolated()) return connection.disconnect(make_unreachable_error({}));
  connection.start_session(
      std::make_unique<OperatorSession>(context_, connection, login, *identity),
      /*is_operator=*/true);
  connection.send_welcome({}, login.requests_bodies());
}

Refusal Gateway::check_login(const v1::Login& login) const {
  if (login.protocol_version() < kProtocolVersion) {
    return make_error(v1::UNSUPPORTED_VERSION,
                      "protocol_version {} is below the lowest supported, {}",
                      login.protocol_version(), kProtocolVersion);
  }
  if (login.client_id() == 0) return make_error(v1::INVALID_ARGUMENT, "client_id is missing");
  return context_.validator.check_focus(login.focus());
}

void Gateway::admit_player(ClientConnection& connection, const Identity& identity,
                           const v1::Login& login, const std::optional<Affinity>& affinity) {
  const ShardId shard = get_shard(get_slot(identity.player), context_.settings.shard_count());
  const bool is_reconnection = login.previous_login_id() != 0;
  // In a cold start no other node is ready either. A refusal would cost a handshake, and a landing
  // would query its scene again for each later shard.
  if (is_reconnection && shard_health_.is_starting()) {
    held_logins_.push_back({connection.get_id(), identity, login});
    return connection.start_session(std::make_unique<IdleSession>(), /*is_operator=*/false);
  }
  if (shard_health_.is_unreachable(shard)) {
    const bool is_paced = outage_sample_count_ >= kMinSamplesBeforePacedRetries ||
                          shard_health_.is_partial_outage(shard);
    return disconnect_unreachable_player(connection, shard, is_paced, is_reconnection);
  }
  // Before the redirect, which would cost a second handshake.
  if (!is_reconnection && !admission_.can_admit_login())
    return connection.disconnect(make_overload_error(admission_.reserve_retry_delay()));
  const RedirectPolicy::Player player{identity.player, shard, affinity};
  if (!affinity &&
      (loop_placement_ || (!login.declines_redirect() && redirects_.needs_affinity()))) {
    const auto resume = [=, this, &connection](const Affinity& result) {
      if (is_stopping_) connection.disconnect(make_stop_error());
      if (connection.is_open()) admit_player(connection, identity, login, result);
    };
    return connection.start_session(
        std::make_unique<AffinityLookup>(context_, identity.player, login, resume),
        /*is_operator=*/false);
  }
  if (!login.declines_redirect()) {
    const std::string_view address = is_shedding_players()
                                         ? redirects_.choose_exit_address(player)
                                         : redirects_.choose_login_address(player);
    if (!address.empty()) {
      if (affinity) connection.add_routing_hint(*affinity);
      return connection.redirect_login(address);
    }
  }
  if (is_draining_ && !redirects_.choose_exit_address(player).empty())
    return connection.disconnect(make_drain_error());
  if (loop_placement_) {
    const size_t loop_index = group_->take_reserved_loop(identity.player, context_.loop.get_time())
                                  .value_or(loop_placement_->choose_loop(*affinity));
    if (loop_index != group_index_ &&
        move_login(connection, identity, login, *affinity, loop_index))
      return;
  }
  start_player_session(connection, identity, login, affinity);
}

void Gateway::resume_held_logins() {
  std::erase_if(held_logins_, [this](const HeldLogin& held) {
    const auto client = clients_.find(held.client_id);
    if (client == clients_.end() || !client->second.connection->is_open()) return true;
    ClientConnection& connection = *client->second.connection;
    connection.restart_login_timeout();
    if (shard_health_.is_starting()) return false;
    admit_player(connection, held.identity, held.login, std::nullopt);
    return true;
  });
}

bool Gateway::move_login(ClientConnection& connection, const Identity& identity,
                         const v1::Login& login, const Affinity& affinity, size_t loop_index) {
  std::unique_ptr<Connection> transport = connection.take_transport();
  if (transport == nullptr) return false;
  SUBSPACE_COUNT_PATH("login_moved_to_other_loop");
  GatewayGroup::Member& target = group_->get_member(loop_index);
  ++target.player_count;
  target.loop.submit([=, &target, transport = std::move(transport)]() mutable {
    --target.player_count;
    transport->attach_to_loop(loop_index);
    if (target.gateway == nullptr) return;
    ClientConnection& moved = *target.gateway->add_client(std::move(transport)).connection;
    target.gateway->start_player_session(moved, identity, login, affinity);
  });
  return true;
}

void Gateway::start_player_session(ClientConnection& connection, const Identity& identity,
                                   const v1::Login& login,
                                   const std::optional<Affinity>& affinity) {
  if (is_stopping_) return connection.disconnect(make_stop_error());
  const bool is_overloaded = !admission_.can_admit_login();
  if (login.previous_login_id() == 0) {
    if (is_overloaded)
      return connection.disconnect(make_overload_error(admission_.reserve_retry_delay()));
    admission_.on_login_admitted();
  }
  log_debug("login: player {}, client {:016x}, previous login {}, address {}", identity.player,
            login.client_id(), login.previous_login_id(), connection.get_client_address());
  ++get_group_member().player_count;
  const ShardId shard = get_shard(get_slot(identity.player), context_.settings.shard_count());
  Client& client = clients_.at(connection.get_id());
  client.shard = shard;
  client.player = identity.player;
  connection.set_standby_address(
      redirects_.choose_standby_address({identity.player, shard, affinity}));
  client.next_redirect_time = context_.loop.get_time() + kRedirectInterval;
  connection.start_session(
      std::make_unique<PlayerSession>(context_, connection, identity, login, is_overloaded),
      /*is_operator=*/false);
}

void Gateway::disconnect_unreachable_player(ClientConnection& connection, ShardId shard,
                                            bool is_paced, bool is_reconnection) {
  v1::Error error = make_unreachable_error(shard);
  if (is_paced)
    error.set_retry_after_ms(admission_.reserve_outage_retry_delay(is_reconnection) / 1ms);
  connection.disconnect(error);
}

void Gateway::disconnect_unreachable_clients() {
  bool is_any_unreachable = false;
  for (uint32_t index = 0; index < context_.settings.shard_count(); ++index) {
    is_any_unreachable |= shard_health_.is_unreachable(ShardId(index));
  }
  outage_sample_count_ = is_any_unreachable ? outage_sample_count_ + 1 : 0;
  if (!is_any_unreachable) return;
  const bool is_isolated = shard_health_.is_node_isolated();
  for (auto& [id, client] : clients_) {
    const bool is_affected = client.shard ? shard_health_.is_unreachable(*client.shard)
                                          : is_isolated && client.connection->is_logged_in() &&
                                                client.connection->is_awaiting_answer();
    if (!is_affected) continue;
    const uint64_t idle_delay = kIdleDisconnectDelaySamples + id % kIdleDisconnectSpreadSamples;
    if (outage_sample_count_ < idle_delay && !client.connection->is_awaiting_answer()) continue;
    SUBSPACE_COUNT_PATH("player_disconnected_from_unreachable_shard");
    if (!client.shard) {
      client.connection->disconnect(make_unreachable_error({}));
    } else if (client.connection->is_open()) {
      disconnect_unreachable_player(*client.connection, *client.shard,
                                    shard_health_.is_partial_outage(*client.shard),
                                    /*is_reconnection=*/true);
    }
  }
}

void Gateway::suggest_redirects() {
  if (is_stopping_) return;
  // Without admission control there is no pressure.
  const bool is_overloaded =
      admission_.is_under_pressure() || context_.views.get_statistics().degraded_viewer_count > 0;
  int remaining_visits = is_overloaded ? kVisitsPerSampleUnderPressure : kRedirectVisitsPerSample;
  // The pool weighs the pressures itself.
  if (is_shedding_players() || redirects_.get_pool().serves_all_players())
    remaining_visits = kMaxVisitsPerSample;
  if (is_slow_) remaining_visits = update_exit_window();
  std::erase_if(postponed_moves_, [this](uint64_t id) {
    const auto client = clients_.find(id);
    return client == clients_.end() || is_shedding_players() || visit_for_redirect(client->second);
  });
  auto position = clients_.upper_bound(redirect_cursor_);
  for (; position != clients_.end() && remaining_visits > 0; ++position, --remaining_visits) {
    if (postponed_moves_.size() == kMaxPostponedMoveCount) return;
    if (!visit_for_redirect(position->second)) postponed_moves_.insert(position->first);
    redirect_cursor_ = position->first;
  }
  if (position == clients_.end()) redirect_cursor_ = 0;
}

int Gateway::update_exit_window() {
  std::erase_if(pending_exits_, [this, now = context_.loop.get_time()](const auto& exit) {
    return now >= exit.second || !clients_.contains(exit.first);
  });
  return kExitWindowSize - static_cast<int>(pending_exits_.size());
}

bool Gateway::visit_for_redirect(Client& client) {
  const MonotonicTime now = context_.loop.get_time();
  if (!client.shard || !client.connection->is_logged_in()) return true;
  const RedirectPolicy::Player player = describe_player(client);
  client.connection->set_standby_address(redirects_.choose_standby_address(player));
  // After a failure, a look-up would wait for elections and time out, which scatters the crews.
  if (player.affinity && (loop_placement_ || redirects_.needs_affinity()) &&
      std::exchange(client.hinted_crew_key, player.affinity->crew_key) !=
          player.affinity->crew_key) {
    client.connection->add_routing_hint(*player.affinity);
  }
  // A client on WebSocket or behind a load balancer follows no redirect, but it reconnects.
  if (!is_draining_) client.exit_deadline = MonotonicTime::max();
  if (now >= client.exit_deadline) {
    client.connection->disconnect(make_drain_error());
    return true;
  }
  // The last players of a slow node are those who had just arrived, or whose move has failed.
  const Duration interval = is_draining_ ? kDrainRedirectInterval
                            : is_slow_   ? kExitTimeout
                                         : kRedirectInterval;
  if (now + kRedirectInterval - interval < client.next_redirect_time) return true;
  const std::optional<std::string_view> address = is_shedding_players()
                                                      ? redirects_.choose_exit_address(player)
                                                      : redirects_.choose_move_address(player);
  if (address && !address->empty()) {
    client.connection->suggest_redirect(*address);
    if (is_draining_) client.exit_deadline = now + kHandoverTimeout;
    if (is_slow_) pending_exits_.emplace_back(client.connection->get_id(), now + kExitTimeout);
    client.next_redirect_time = now + kRedirectInterval;
  } else if (address && loop_placement_ && player.affinity) {
    return suggest_other_loop(client, *player.affinity);
  }
  return address.has_value();
}

bool Gateway::suggest_other_loop(Client& client, const Affinity& affinity) {
  const std::string_view address = context_.router.get_client_address(local_node_);
  if (!context_.options.redirects_players || address.empty()) return true;
  const std::optional<size_t> loop_index =
      loop_placement_->find_better_loop(affinity, group_index_);
  if (!loop_index) return true;
  const MonotonicTime now = context_.loop.get_time();
  if (now < next_loop_move_time_) return false;
  next_loop_move_time_ =
      std::max(next_loop_move_time_, now - ShardHealth::kSampleInterval) + kLoopMoveInterval;
  SUBSPACE_COUNT_PATH("player_moved_to_other_loop");
  group_->reserve_loop(client.player, *loop_index, now);
  client.connection->suggest_redirect(address);
  client.next_redirect_time = now + kRedirectInterval;
  return true;
}

void Gateway::hand_over_players(size_t player_count) {
  const MonotonicTime now = context_.loop.get_time();
  for (auto position = clients_.upper_bound(handover_cursor_);
       position != clients_.end() && player_count > 0; ++position) {
    const auto& [id, client] = *position;
    handover_cursor_ = id;
    if (!client.shard) continue;
    --player_count;
    if (client.connection->is_logged_in()) {
      client.connection->suggest_redirect(redirects_.choose_exit_address(describe_player(client)));
      handover_deadlines_.emplace_back(id, now + kHandoverTimeout);
    } else {
      client.connection->disconnect(make_stop_error());
    }
  }
  while (!handover_deadlines_.empty() && handover_deadlines_.front().second <= now) {
    const auto client = clients_.find(handover_deadlines_.front().first);
    handover_deadlines_.pop_front();
    if (client != clients_.end()) client->second.connection->disconnect(make_stop_error());
  }
}

}  // namespace subspace
