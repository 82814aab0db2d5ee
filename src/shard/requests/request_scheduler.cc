#include "shard/requests/request_scheduler.h"

#include <algorithm>

#include <xxhash.h>

#include "common/path_counter.h"
#include "shard/requests/replies.h"
#include "shard/requests/request_order.h"

namespace subspace {
namespace {

constexpr Milliseconds kMinRetryWindow = 40ms;
constexpr Milliseconds kMaxRetryWindow = 500ms;

// Pseudorandom, so that writes that aborted each other do not meet again, but equal on all
// replicas. The window grows with the age of the request.
Milliseconds choose_retry_delay(const PendingRequest& pending, ClusterTime now) {
  const std::string seed = encode_record(pending.command.key, now);
  const auto window = std::clamp(now - pending.arrival_time, kMinRetryWindow, kMaxRetryWindow);
  return Milliseconds(1 + XXH3_64bits(seed.data(), seed.size()) % window.count());
}

// Finds nothing only if an operator's forced recovery has discarded entries of this shard.
auto find_in_flight(SessionState& session, uint64_t correlation_id) {
  return std::ranges::find_if(session.pending_requests, [&](const PendingRequest& pending) {
    return pending.correlation_id == correlation_id && pending.is_in_flight();
  });
}

bool has_queued_requests(const SessionState& session) {
  return !std::ranges::all_of(session.pending_requests, &PendingRequest::is_in_flight);
}

v1::Error make_logout_error() {
  return make_error(v1::LOGIN_REPLACED, "the client has logged out");
}

}  // namespace

RequestScheduler::RequestScheduler(const ShardContext& context, PlayerTables& players,
                                   PlayerClocks& clocks, Logins& logins, OutcomeTable& outcomes,
                                   Mailboxes& mailboxes)
    : context_(context),
      players_(players),
      clocks_(clocks),
      logins_(logins),
      outcomes_(outcomes),
      dispatcher_(context, players, clocks, mailboxes) {}

void RequestScheduler::rebuild_index() {
  players_.sessions.visit_records([&](PlayerId player, const SessionState& session) {
    if (has_queued_requests(session)) players_with_queued_requests_.insert(player);
  });
}

void RequestScheduler::submit_request(const Origin& origin, RequestCommand command,
                                      SessionState& session) {
  if (!command.refusal) command.refusal = check_pending_limits(session);
  if (command.refusal) {
    const v1::Reply reply = make_error_reply(*command.refusal);
    record_outcome(command, session, reply);
    context_.send_reply(origin, reply);
    return;
  }
  const PlayerId player = command.key.player;
  const size_t request_bytes = command.request.ByteSizeLong();
  session.pending_requests.push_back(
      {.correlation_id = ++session.last_correlation_id,
       .command = std::move(command),
       .request_bytes = request_bytes,
       .first_login_id = session.login->first_login_id,
       .origins = {origin},
       .arrival_time = context_.now,
       .earliest_stamp = clocks_.get_earliest_stamp(players_.accounts.get(player), &session)});
  start_queued_requests(player, session);
}

void RequestScheduler::repeat_logout(const RequestKey& key, SessionState& session) {
  if (!context_.rules.applies_retried_logouts) return;
  for (PendingRequest& pending : session.pending_requests) {
    if (pending.command.key == key && pending.command.request.has_logout()) {
      pending.first_login_id = session.login->first_login_id;
    }
  }
  if (const std::optional<v1::Reply> outcome = outcomes_.find_outcome(key);
      outcome && !outcome->has_error()) {
    logins_.end_login(key.player, make_logout_error());
  }
}

Refusal RequestScheduler::check_pending_limits(const SessionState& session) const {
  size_t byte_count = 0;
  for (const PendingRequest& pending : session.pending_requests)
    byte_count += pending.request_bytes;
  const size_t max_count = context_.settings.max_pending_requests();
  if (session.pending_requests.size() < max_count && byte_count < kMaxPendingBytesPerPlayer) {
    return std::nullopt;
  }
  return make_error(v1::UNAVAILABLE,
                    "{} requests of {} bytes await other shards; the limits are "
                    "max_pending_requests {} and {} bytes",
                    session.pending_requests.size(), byte_count, max_count,
                    kMaxPendingBytesPerPlayer);
}

void RequestScheduler::record_outcome(const RequestCommand& command, SessionState& session,
                                      const v1::Reply& reply) {
  if (!command.request.has_update()) {
    outcomes_.record_outcome(command.key, reply);
  } else if (UpdateWindow* window = session.find_update_window(command.key.client_id);
             window != nullptr && reply.has_error()) {
    window->record_refusal(command.request.update().update_number(),
                           make_recorded_error(reply.error(), context_.rules));
  }
}

void RequestScheduler::accept_host_reading(const HostReadingCommand& command) {
  SessionState* session = players_.sessions.find_mutable(command.key.player);
  if (session == nullptr) return;
  for (PendingRequest& pending : session->pending_requests) {
    if (pending.command.key == command.key) pending.host_reading = command.reading;
  }
  start_queued_requests(command.key.player, *session);
}

void RequestScheduler::accept_answer(Answer answer) {
  SessionState& session = players_.sessions.get_mutable(answer.address.player);
  const auto pending = find_in_flight(session, answer.address.correlation_id);
  if (pending == session.pending_requests.end()) return;
  if (answer.reply) {
    pending->reply = *std::move(answer.reply);
    dispatcher_.settle_request(*pending, session, pending->reply);
    finish_request(session, pending);
  } else {
    pending->awaited_answer_count = 0;
    pending->retry_time = context_.now + choose_retry_delay(*pending, context_.now);
  }
  start_queued_requests(answer.address.player, session);
}

void RequestScheduler::accept_confirmation(const PilotConfirmation& confirmation) {
  SessionState& session = players_.sessions.get_mutable(confirmation.address.player);
  const auto pending = find_in_flight(session, confirmation.address.correlation_id);
  if (pending == session.pending_requests.end()) return;
  // Any other pending request might be about to gain a control on that shard.
  if (!confirmation.has_controls && session.login && session.pending_requests.size() == 1) {
    session.login->control_shards.erase(confirmation.shard);
  }
  if (--pending->awaited_answer_count > 0) return;
  finish_request(session, pending);
  start_queued_requests(confirmation.address.player, session);
}

void RequestScheduler::poll_queued_requests() {
  for (const PlayerId player : std::exchange(players_with_queued_requests_, {})) {
    start_queued_requests(player, players_.sessions.get_mutable(player));
  }
}

Refusal RequestScheduler::check_queued_request(const PendingRequest& pending,
                                               const SessionState& session) const {
  if (!session.has_login(pending.first_login_id)) {
    return make_error(v1::UNAVAILABLE, "the login ended while the request awaited another shard");
  }
  // The gateway abandons its read with the connection, and the client may never send a retry.
  if (pending.awaits_host_reading() && !session.has_connection(pending.command.login_id)) {
    return make_error(v1::UNAVAILABLE,
                      "the connection ended before the host of visitor_id {} was read",
                      get_named_vessels(pending.command.request).vessel.id);
  }
  // Sooner than the gateway's timeout, so that the client gets a definite outcome.
  const Milliseconds timeout(context_.settings.request_timeout_ms() / 2);
  if (context_.now - pending.arrival_time <= timeout) return std::nullopt;
  SUBSPACE_COUNT_PATH("queued_request_timed_out");
  return make_error(v1::UNAVAILABLE, "the request awaited another shard for over {} ms",
                    timeout.count());
}

void RequestScheduler::start_queued_requests(PlayerId player, SessionState& session) {
  RequestOrder order(context_.rules);
  for (auto pending = session.pending_requests.begin();
       pending != session.pending_requests.end();) {
    Refusal refusal;
    bool is_started = false;
    if (!pending->is_in_flight()) {
      refusal = check_queued_request(*pending, session);
      is_started = !refusal && pending->retry_time <= context_.now &&
                   !pending->awaits_host_reading() && order.can_start(pending->command.request);
    }
    if (is_started) refusal = dispatcher_.start_request(*pending, session);
    if (refusal) pending->reply = make_error_reply(*refusal);
    if (refusal || (is_started && !pending->is_in_flight())) {
      pending = finish_request(session, pending);
    } else {
      order.add_earlier_request(*pending++);
    }
  }
  if (has_queued_requests(session)) {
    players_with_queued_requests_.insert(player);
  } else {
    players_with_queued_requests_.erase(player);
  }
}

RequestScheduler::PendingIterator RequestScheduler::finish_request(SessionState& session,
                                                                   PendingIterator pending) {
  record_outcome(pending->command, session, pending->reply);
  for (const Origin& origin : pending->origins) context_.send_reply(origin, pending->reply);
  const PlayerId player = pending->command.key.player;
  const bool ends_login = pending->command.request.has_logout() && !pending->reply.has_error() &&
                          session.has_login(pending->first_login_id);
  const auto next = session.pending_requests.erase(pending);
  if (ends_login) {
    logins_.end_login(player, make_logout_error());
  } else if (!session.login) {
    clocks_.apply_logout(player, session);
  }
  return next;
}

}  // namespace subspace
