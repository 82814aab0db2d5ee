#pragma once

#include "shard/clocks/player_clocks.h"

namespace subspace {

// Starts a request: makes the checks that need the actor's account, and then applies the request
// or sends it to the shard of its vessel or channel.
class RequestDispatcher {
 public:
  RequestDispatcher(const ShardContext& context, PlayerTables& players, PlayerClocks& clocks,
                    Mailboxes& mailboxes)
      : context_(context), players_(players), clocks_(clocks), mailboxes_(mailboxes) {}

  // `pending` belongs to the current login of `session`. Unless it is refused, this sets its
  // awaited_answer_count, and its reply if that is known already.
  Refusal start_request(PendingRequest& pending, SessionState& session);
  // Undoes what start_request() reserved for a vessel request, where `reply` requires it.
  void settle_request(const PendingRequest& pending, const SessionState& session,
                      const v1::Reply& reply);

 private:
  Refusal send_vessel_request(const PendingRequest& pending, SessionState& session);
  Refusal send_chat_request(const PendingRequest& pending);
  ShardId get_vessel_shard(const RequestCommand& command) const;

  const ShardContext& context_;
  PlayerTables& players_;
  PlayerClocks& clocks_;
  Mailboxes& mailboxes_;
};

}  // namespace subspace
