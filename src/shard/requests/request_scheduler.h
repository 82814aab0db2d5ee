#pragma once

#include <set>

#include "shard/accounts/logins.h"
#include "shard/requests/outcome_table.h"
#include "shard/requests/request_dispatcher.h"

namespace subspace {

// Takes admitted requests to their outcomes. A request is queued until RequestOrder lets it start,
// and then in flight until its answers have arrived. Only a queued request can time out: it has had
// no effect, so it is safe to refuse.
class RequestScheduler {
 public:
  static constexpr size_t kMaxPendingBytesPerPlayer = size_t{64} << 20;

  RequestScheduler(const ShardContext& context, PlayerTables& players, PlayerClocks& clocks,
                   Logins& logins, OutcomeTable& outcomes, Mailboxes& mailboxes);

  // Call once, after the records are loaded.
  void rebuild_index();

  // `command` is new. If it carries a refusal, that is its outcome.
  void submit_request(const Origin& origin, RequestCommand command, SessionState& session);
  // Call after answering the retry of a Logout. Its client may have begun another login in order to
  // send it, which has to end too.
  void repeat_logout(const RequestKey& key, SessionState& session);

  void accept_host_reading(const HostReadingCommand& command);
  void accept_answer(Answer answer);
  void accept_confirmation(const PilotConfirmation& confirmation);
  // Call with each entry: retries and timeouts depend on log time.
  void poll_queued_requests();

 private:
  using PendingIterator = std::vector<PendingRequest>::iterator;

  Refusal check_pending_limits(const SessionState& session) const;
  Refusal check_queued_request(const PendingRequest& pending, const SessionState& session) const;
  void start_queued_requests(PlayerId player, SessionState& session);
  PendingIterator finish_request(SessionState& session, PendingIterator pending);
  void record_outcome(const RequestCommand& command, SessionState& session, const v1::Reply& reply);

  const ShardContext& context_;
  PlayerTables& players_;
  PlayerClocks& clocks_;
  Logins& logins_;
  OutcomeTable& outcomes_;
  RequestDispatcher dispatcher_;
  std::set<PlayerId> players_with_queued_requests_;
};

}  // namespace subspace
