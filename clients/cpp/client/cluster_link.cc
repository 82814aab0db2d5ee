#include "client/cluster_link.h"

#include "common/path_counter.h"
#include "model/protocol.h"
#include "model/refusal.h"
#include "model/welcome.h"

namespace subspace {
namespace {

// A connection that lasts this long ends a series of failures.
constexpr Duration kStableConnectionAge = 5s;
// An older token may have expired while no node was reachable, so it is refreshed again.
constexpr Duration kMaxFreshTokenAge = 10s;
constexpr Duration kMaxHandshakeAllowance = 8s;
constexpr size_t kMaxRacingAttemptCount = 4;
constexpr int kMoveTimeoutFactor = 3;

bool is_transient(v1::ErrorCode code) {
  return code == v1::UNAVAILABLE || code == v1::OUTCOME_UNKNOWN || code == v1::OVERLOADED ||
         code == v1::SLOW_READER || code == v1::LOGIN_TIMED_OUT;
}

}  // namespace

ClusterLink::ClusterLink(EventLoop& loop, Network& network, const ClientOptions& options,
                         Owner& owner)
    : loop_(loop),
      network_(network),
      options_(options),
      owner_(owner),
      policy_(options),
      client_id_(options.client_id != 0 ? options.client_id : loop.generate_random() | 1),
      timer_(loop, [this](Duration lateness) { check_deadlines(lateness); }),
      tasks_(loop) {
  tasks_.post([this] {
    if (is_closed_) return;
    if (options_.addresses.empty()) {
      return owner_.on_terminal_error(
          make_error(v1::INVALID_ARGUMENT, "ClientOptions.addresses is empty"));
    }
    start_login_at_any_node(!options_.follows_redirects);
  });
}

std::string_view ClusterLink::get_address() const {
  return active_ ? std::string_view(active_->get_address()) : std::string_view();
}

void ClusterLink::set_awaiting_answer(bool is_awaiting) {
  active_->set_awaiting_answer(is_awaiting);
  if (is_awaiting) schedule_check();
}

void ClusterLink::end_idle_delay() {
  if (reconnect_time_ == kNoDeadline) return;
  reconnect_time_ -= std::exchange(idle_delay_, {});
  schedule_check();
}

void ClusterLink::close() {
  is_closed_ = true;
  active_.reset();
  candidate_.reset();
  reconnect_time_ = kNoDeadline;
}

void ClusterLink::start_login_at_any_node(bool declines_redirect) {
  start_login(policy_.choose_address(loop_.generate_random()), declines_redirect,
              /*may_race=*/true);
}

void ClusterLink::start_login(const std::string& address, bool declines_redirect, bool may_race) {
  v1::ClientFrame frame;
  v1::Login& login = *frame.mutable_login();
  login.set_protocol_version(kProtocolVersion);
  login.set_token(refreshed_token_.empty() ? options_.token : refreshed_token_);
  login.set_client_id(client_id_);
  *login.mutable_focus() = owner_.prepare_login_focus();
  login.set_declines_redirect(declines_redirect);
  login.set_previous_login_id(login_id_);
  login.set_routing_hint(routing_hint_);
  login.set_accepts_differences(options_.accepts_differences);
  login.set_requests_bodies(options_.mirrors_view || options_.plans_flights);
  login.set_accepts_degraded_views(options_.accepts_degraded_views);

  has_declined_redirect_ = declines_redirect;
  reconnect_time_ = kNoDeadline;
  NodeConnection::Owner& owner = *this;
  candidate_.reset();
  candidate_ = std::make_unique<NodeConnection>(loop_, network_, address, ++connection_count_,
                                                options_, owner);
  candidate_->send_login(frame.SerializeAsString(), network_, may_race);
  schedule_check();
}

void ClusterLink::on_frame(NodeConnection& connection, const v1::ServerFrame& frame) {
  const MonotonicTime now = connection.get_receive_time();
  policy_.record_frame_delay(connection.get_frame_delay(), now);
  if (&connection == candidate_.get() && frame.has_welcome()) {
    active_ = std::move(candidate_);
    policy_.record_welcome(connection.get_address());
    handshake_time_ = connection.get_handshake_time();
    welcome_time_ = now;
    is_reported_connected_ = true;
    login_id_ = frame.welcome().login_id();
    is_token_unproven_ = false;
  }
  if (frame.has_welcome() || frame.has_settings()) {
    keepalive_interval_ = get_client_keepalive_interval(
        frame.has_settings() ? frame.settings() : frame.welcome().settings());
  }
  if (!frame.routing_hint().empty()) routing_hint_ = frame.routing_hint();
  if (!frame.addresses().empty()) policy_.record_addresses(frame);
  if (frame.has_welcome() || !frame.standby_address().empty())
    policy_.record_standby_address(frame.standby_address());
  if (&connection == active_.get()) {
    if (policy_.has_recent_failure() && now - *welcome_time_ >= kStableConnectionAge) {
      policy_.forget_failures();
    }
    owner_.on_frame(frame, now);
    if (is_closed_) return;
    schedule_check();
  }
  if (frame.has_disconnect()) return on_failure(connection, frame.disconnect());
  if (frame.redirect_address().empty()) return;
  if (&connection == candidate_.get()) return follow_login_redirect(frame.redirect_address());
  if (options_.follows_redirects && candidate_ == nullptr) {
    // Requests keep using the active connection until the new one is welcomed.
    SUBSPACE_COUNT_PATH("client_followed_redirect_hint");
    start_login(frame.redirect_address(), /*declines_redirect=*/true, /*may_race=*/true);
  }
}

void ClusterLink::follow_login_redirect(const std::string& address) {
  if (!has_declined_redirect_) return start_login(address, /*declines_redirect=*/true);
  on_failure(*candidate_,
             make_error(v1::UNAVAILABLE, "{} redirected a login with declines_redirect",
                        candidate_->get_address()));
}

void ClusterLink::on_failure(NodeConnection& connection, const v1::Error& reason) {
  const bool was_active = &connection == active_.get();
  // During a move the other connection decides: the new login itself ends the old connection.
  const bool is_moving = active_ && candidate_;
  if (!is_moving) policy_.record_failure(connection.get_last_attempt_address());
  connection.report_close(reason);
  const std::string move_address = was_active || is_token_fresh() ? "" : connection.get_address();
  (was_active ? active_ : candidate_).reset();
  if (was_active) owner_.on_frames_interrupted();
  if (is_moving) {
    schedule_check();
    // Without a valid token the client could never leave a draining node.
    if (reason.code() == v1::UNAUTHENTICATED && options_.refresh_token) refresh_token(move_address);
    return;
  }
  last_error_ = reason;
  const bool is_idle = was_active && !owner_.has_unanswered_request();
  idle_delay_ = is_idle ? policy_.choose_idle_delay(loop_.generate_random()) : 0s;
  recover_from_failure(reason, was_active ? loop_.get_time() - *welcome_time_ : 0s);
  if (std::exchange(is_reported_connected_, false) && !is_closed_)
    owner_.on_connection_lost(reason);
}

// The node is alive and holds the player's scene, so the replacement goes to the same address. If
// the stream was only slow, it serves requests until that one is welcomed.
void ClusterLink::on_stall() {
  tasks_.post([this] {
    if (active_ == nullptr || candidate_ != nullptr) return;
    SUBSPACE_COUNT_PATH("client_replaced_stalled_stream");
    start_login(active_->get_address(), /*declines_redirect=*/true);
  });
}

void ClusterLink::recover_from_failure(const v1::Error& reason, Duration connection_age) {
  if (is_transient(reason.code())) {
    reconnect_time_ = loop_.get_time() + idle_delay_ +
                      policy_.choose_backoff(reason, connection_age, loop_.generate_random());
    return schedule_check();
  }
  if (reason.code() == v1::UNAUTHENTICATED && options_.refresh_token &&
      !(std::exchange(is_token_unproven_, true) && is_token_fresh())) {
    return refresh_token();
  }
  owner_.on_terminal_error(reason);
}

bool ClusterLink::is_token_fresh() const {
  return token_refresh_time_ && loop_.get_time() - *token_refresh_time_ < kMaxFreshTokenAge;
}

void ClusterLink::refresh_token(std::string move_address) {
  options_.refresh_token(tasks_.guard([this, address = std::move(move_address)](std::string token) {
    const bool has_token = !token.empty();
    if (has_token) refreshed_token_ = std::move(token);
    token_refresh_time_ = loop_.get_time();
    if (has_token && !address.empty() && active_ && !candidate_)
      return start_login(address, /*declines_redirect=*/true);
    if (is_closed_ || active_ || candidate_ || reconnect_time_ != kNoDeadline) return;
    if (!has_token) return owner_.on_terminal_error(last_error_);
    reconnect_time_ = loop_.get_time();
    schedule_check();
  }));
}

void ClusterLink::check_deadlines(Duration lateness) {
  check_silence(candidate_.get(), lateness);
  check_silence(active_.get(), lateness);
  const MonotonicTime now = loop_.get_time();
  if (active_ && now >= active_->get_send_time() + keepalive_interval_) send_frame("");
  if (now >= reconnect_time_) {
    // After a failure, a redirect would probably name the node that has just failed.
    const bool accepts_redirect = options_.follows_redirects && last_error_.retry_after_ms() != 0;
    start_login_at_any_node(!accepts_redirect);
  }
  schedule_check();
}

void ClusterLink::check_silence(NodeConnection* connection, Duration lateness) {
  if (connection == nullptr ||
      !connection->confirm_silence(get_silence_timeout(*connection), lateness))
    return;
  if (can_add_attempt(*connection)) return add_attempt(*connection);
  SUBSPACE_COUNT_PATH("client_abandoned_silent_node");
  policy_.record_timeout();
  on_failure(*connection,
             make_error(v1::UNAVAILABLE, "{} sent no frame for {} ms", connection->get_address(),
                        (loop_.get_time() - connection->get_receive_time()) / 1ms));
}

// A move's address matters only while the active connection serves.
bool ClusterLink::can_add_attempt(const NodeConnection& connection) const {
  const size_t count = connection.count_racing_attempts();
  return active_ == nullptr && count > 0 &&
         count < std::min(kMaxRacingAttemptCount, policy_.count_addresses());
}

// The silent node may only have a queue of handshakes, so the earlier attempts stay open.
void ClusterLink::add_attempt(NodeConnection& connection) {
  SUBSPACE_COUNT_PATH("client_raced_silent_node");
  if (welcome_time_) policy_.record_timeout();
  policy_.record_failure(connection.get_last_attempt_address());
  connection.add_attempt(policy_.choose_address(loop_.generate_random()));
}

// The first login interrupts no play, and may be one of thousands that arrive together, so it is
// abandoned late. It knows nothing of a silent node, so it adds an attempt early.
Duration ClusterLink::get_silence_timeout(const NodeConnection& connection) const {
  if (!welcome_time_ && can_add_attempt(connection)) return options_.silence_timeout / 2;
  Duration timeout = policy_.get_silence_timeout() * (welcome_time_ ? 1 : 2);
  if (&connection == active_.get()) {
    return timeout +
           (options_.transport_hides_partial_frames ? owner_.get_download_allowance() : 0s);
  }
  // The active connection still serves, so a move keeps its position in a queue of handshakes.
  if (active_ != nullptr)
    timeout = std::max(timeout, kMoveTimeoutFactor * options_.silence_timeout);
  if (options_.transport_hides_handshakes)
    return timeout + std::min(handshake_time_ * 3 / 2, kMaxHandshakeAllowance);
  return connection.is_connecting() ? std::min(timeout, options_.connect_timeout) : timeout;
}

void ClusterLink::schedule_check() {
  MonotonicTime deadline = reconnect_time_;
  if (candidate_) {
    deadline =
        std::min(deadline, candidate_->get_silence_deadline(get_silence_timeout(*candidate_)));
    // The transport starts to connect only after it has resolved the address.
    const MonotonicTime connect_deadline = candidate_->get_send_time() + options_.connect_timeout;
    if (connect_deadline > loop_.get_time()) deadline = std::min(deadline, connect_deadline);
  }
  if (active_) {
    deadline = std::min({deadline, active_->get_silence_deadline(get_silence_timeout(*active_)),
                         active_->get_send_time() + keepalive_interval_});
  }
  timer_.expire_by(deadline);
}

}  // namespace subspace
