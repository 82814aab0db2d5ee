#include "checker/grant_check.h"

#include <algorithm>

#include "checker/clock_check.h"
#include "checker/clock_formula.h"

namespace subspace::checker {

GrantCheck::GrantCheck(const Run& run, const Connection& connection, Findings& findings)
    : run_(run),
      connection_(connection),
      player_(run.players.at(connection.player_id)),
      findings_(findings) {
  for (const SentRequest* sent : player_.clock_requests) {
    if (sent->acknowledged_at < connection.login_sent_at) record_grant(*sent);
  }
}

void GrantCheck::on_frame(MonotonicTime received_at, const RecordedFrame& frame) {
  if (frame.clock && is_grant_in_force(received_at)) {
    findings_.add_count("lasting_grants");
    if (get_final_subspace(*frame.clock) != grant_->reply.clock().subspace_id()) {
      findings_.report(kClockRules, "{} ended in subspace {}, but at {} the clock was {{{}}}",
                       describe(*grant_), grant_->reply.clock().subspace_id(),
                       describe(received_at), frame.clock->ShortDebugString());
    }
  }
  for (const v1::Reply& reply : frame.replies) {
    if (!reply.has_clock()) continue;
    const SentRequest* sent = connection_.find_request(reply.request_id());
    if (sent != nullptr && std::ranges::count(player_.clock_requests, sent) > 0)
      record_grant(*sent);
  }
}

void GrantCheck::record_grant(const SentRequest& sent) {
  if (grant_ == nullptr || sent.sent_at > grant_->sent_at) grant_ = &sent;
}

bool GrantCheck::is_grant_in_force(MonotonicTime real_time) const {
  if (grant_ == nullptr || grant_->reply.clock().clock().is_open_ended() ||
      !run_.options.is_record_complete ||
      run_.interruptible_player_ids.contains(connection_.player_id) ||
      can_be_moved_by_operator(run_, connection_.player_id, real_time)) {
    return false;
  }
  return std::ranges::none_of(player_.clock_requests, [&](const SentRequest* other) {
    return other != grant_ && !other->is_refused && other->sent_at <= real_time &&
           other->acknowledged_at >= grant_->sent_at;
  });
}

}  // namespace subspace::checker
