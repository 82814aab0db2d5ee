#include "checker/clock_check.h"

#include <algorithm>
#include <limits>

#include "checker/clock_formula.h"

namespace subspace::checker {
namespace {

bool is_sync_as_requested(const v1::Sync& sync, const v1::ClockResult& result,
                          int64_t previous_subspace) {
  const bool has_moved = result.subspace_id() != previous_subspace;
  return (!sync.has_subspace_id() || result.subspace_id() == sync.subspace_id()) &&
         (!sync.has_at_or_after_time() || result.time() >= sync.at_or_after_time()) &&
         (!sync.has_max_time() || !has_moved || result.time() <= sync.max_time()) &&
         (!result.is_warping() || (sync.follow() && !result.clock().is_open_ended()));
}

bool is_warp_as_requested(const v1::Warp& warp, const v1::ClockResult& result) {
  const v1::Clock& clock = result.clock();
  // A stop_time may be reached at 1x, within the start delay.
  return !result.is_warping() || (clock.rate() == warp.rate() &&
                                  (!warp.has_stop_time() || clock.stop_time() <= warp.stop_time()));
}

// Whether `event` was certainly in force from the sending of `sent` to its acknowledgement.
bool is_in_force(const Run& run, const SentRequest& event, const SentRequest& sent) {
  const std::string& name = event.content.operator_request().set_event().name();
  return event.acknowledged_at < sent.sent_at &&
         std::ranges::none_of(
             run.events,
             [&](const SentRequest* other) {
               return other != &event && !other->is_refused &&
                      other->content.operator_request().set_event().name() == name &&
                      other->acknowledged_at >= event.sent_at &&
                      other->sent_at <= sent.acknowledged_at;
             });
}

// The latest subspace in which the player can have been before the granted request, unless a later
// request of theirs moved them.
int64_t get_max_start_subspace(const Run& run, const SentRequest& sent) {
  const v1::ClockResult& result = sent.reply.clock();
  if (!sent.content.has_sync() ||
      can_be_moved_by_operator(run, sent.player_id, sent.acknowledged_at)) {
    return result.time() - to_cluster_time(result.clock(), result.time());
  }
  return std::max(sent.offset_when_sent,
                  get_max_subspace(run.players.at(sent.player_id), sent.sent_at - 1ns));
}

void check_against_events(const Run& run, const SentRequest& sent, Findings& findings) {
  const v1::ClockResult& result = sent.reply.clock();
  const int64_t start_offset = get_max_start_subspace(run, sent);
  for (const SentRequest* event : run.events) {
    for (const v1::Subspace& subspace : event->reply.operator_result().subspaces().subspaces()) {
      const int64_t id = subspace.subspace_id();
      const bool passes_ceiling =
          subspace.is_ceiling() && start_offset <= id && result.subspace_id() > id;
      const bool misses_target = sent.content.sync().has_subspace_name() &&
                                 sent.content.sync().subspace_name() == subspace.name() &&
                                 result.subspace_id() != id;
      if ((passes_ceiling || misses_target) && is_in_force(run, *event, sent)) {
        findings.report(kClockRules, "{} ends in subspace {}, despite the event {{{}}}",
                        describe(sent), result.subspace_id(), subspace.ShortDebugString());
      }
    }
  }
}

// Whether `player` may have had a clock that ends in `subspace`, by `real_time`.
bool can_have_requested(const Player& player, int64_t subspace, MonotonicTime real_time) {
  return std::ranges::any_of(player.clock_requests, [&](const SentRequest* sent) {
    if (sent->is_refused || sent->sent_at > real_time) return false;
    const bool is_open_ended = sent->content.has_warp() && !sent->content.warp().has_stop_time();
    return sent->is_unknown() || is_open_ended || sent->reply.clock().subspace_id() == subspace;
  });
}

// An offline clock that stops lowers the subspace. Another client can state that lower one before
// the first has read the reply that raised it.
bool has_unread_grant_beyond(const Player& player, int64_t subspace, MonotonicTime real_time) {
  return std::ranges::any_of(player.clock_requests, [&](const SentRequest* sent) {
    return sent->is_acknowledged() && sent->sent_at <= real_time &&
           real_time < sent->acknowledged_at && sent->reply.clock().subspace_id() > subspace;
  });
}

// Whether a later request had certainly replaced or deleted `event` before `sent` was sent.
bool is_replaced(const Run& run, const SentRequest& event, const SentRequest& sent) {
  const std::string& name = event.content.operator_request().set_event().name();
  return std::ranges::any_of(run.events, [&](const SentRequest* other) {
    return other->content.operator_request().set_event().name() == name &&
           other->sent_at > event.acknowledged_at && other->acknowledged_at < sent.sent_at;
  });
}

// A ceiling that is set after the target's warp began shortens only the follower's.
bool can_end_at_ceiling(const Run& run, const SentRequest& sync, const Player& target) {
  const int64_t subspace_id = sync.reply.clock().subspace_id();
  if (subspace_id > get_max_subspace(target, sync.acknowledged_at)) return false;
  return std::ranges::any_of(run.events, [&](const SentRequest* event) {
    const v1::SetEvent& request = event->content.operator_request().set_event();
    if (!request.is_ceiling() || event->is_refused || event->sent_at > sync.acknowledged_at ||
        is_replaced(run, *event, sync)) {
      return false;
    }
    if (event->is_unknown()) return request.has_time() || request.subspace_id() == subspace_id;
    return std::ranges::count(event->reply.operator_result().subspaces().subspaces(), subspace_id,
                              &v1::Subspace::subspace_id) > 0;
  });
}

void check_granted_request(const Run& run, const SentRequest& sent, Findings& findings) {
  const v1::Request& request = sent.content;
  const v1::ClockResult& result = sent.reply.clock();
  findings.add_count("clock_changes");
  if (result.time() < sent.time_when_sent) {
    findings.report(kMonotonic, "{} was sent at time {} and granted at time {}", describe(sent),
                    sent.time_when_sent, result.time());
  }
  if (result.subspace_id() != get_final_subspace(result.clock()) ||
      (request.has_sync() &&
       !is_sync_as_requested(request.sync(), result, sent.offset_when_sent)) ||
      (request.has_warp() && !is_warp_as_requested(request.warp(), result)) ||
      (request.has_stop_warp() && result.is_warping())) {
    findings.report(kClockRules, "{} was granted as {{{}}}", describe(sent),
                    result.ShortDebugString());
  }
  if (const auto leader = run.players.find(request.sync().player_id());
      result.is_warping() && leader != run.players.end() &&
      !can_end_at_ceiling(run, sent, leader->second) &&
      !can_have_requested(leader->second, result.subspace_id(), sent.acknowledged_at)) {
    findings.report(kClockRules, "{} ends in subspace {}, but no warp of its target does",
                    describe(sent), result.subspace_id());
  }
  check_against_events(run, sent, findings);
}

}  // namespace

bool has_moved_player(const Player& player, const SentRequest& sync) {
  return sync.reply.clock().subspace_id() >
             std::max(sync.offset_when_sent, get_max_subspace(player, sync.sent_at - 1ns)) &&
         std::ranges::none_of(player.clock_requests, [&](const SentRequest* other) {
           return other != &sync && other->sent_at >= sync.sent_at &&
                  other->sent_at <= sync.acknowledged_at;
         });
}

std::optional<int64_t> find_max_advance_time(const Run& run, uint64_t player_id,
                                             MonotonicTime real_time) {
  std::optional<int64_t> max_time;
  for (const SentRequest* sent : run.advances) {
    if (sent->is_refused || sent->sent_at > real_time) continue;
    const v1::OperatorRequest& operation = sent->content.operator_request();
    if (operation.has_advance_idle_accounts()) {
      max_time = std::max(max_time, {operation.advance_idle_accounts().time()});
    } else if (operation.change_account().player_id() == player_id) {
      max_time = std::max(max_time, {operation.change_account().advance_to_time()});
    }
  }
  return max_time;
}

bool can_be_moved_by_operator(const Run& run, uint64_t player_id, MonotonicTime real_time) {
  return run.erased_player_ids.contains(player_id) ||
         find_max_advance_time(run, player_id, real_time).has_value();
}

void check_clocks(const Run& run, uint64_t player_id, const Player& player, Findings& findings) {
  for (const SentRequest* sent : player.clock_requests) {
    if (sent->is_acknowledged()) check_granted_request(run, *sent, findings);
  }
  if (player.clocks.empty()) return;
  int64_t latest = get_final_subspace(player.clocks.front().clock);
  for (const auto& [received_at, clock] : player.clocks) {
    const int64_t subspace = get_final_subspace(clock);
    if (subspace > latest && !can_have_requested(player, subspace, received_at) &&
        !has_unread_grant_beyond(player, subspace, received_at) &&
        !can_be_moved_by_operator(run, player_id, received_at)) {
      findings.report(kClockRules, "no request moved player {} from subspace {} to {} at {}",
                      player_id, latest, subspace, describe(received_at));
    }
    latest = std::max(latest, subspace);
  }
}

int64_t get_max_subspace(const Player& player, MonotonicTime real_time) {
  int64_t bound = std::numeric_limits<int64_t>::min();
  for (const auto& [received_at, clock] : player.clocks) {
    if (received_at <= real_time) bound = std::max(bound, get_final_subspace(clock));
  }
  for (const SentRequest* sent : player.clock_requests) {
    if (sent->is_refused || sent->sent_at > real_time) continue;
    if (sent->is_unknown() || sent->reply.clock().clock().is_open_ended()) {
      return std::numeric_limits<int64_t>::max();
    }
    bound = std::max(bound, sent->reply.clock().subspace_id());
  }
  return bound;
}

TimeCheck::TimeCheck(const Run& run, const Connection& connection, Findings& findings)
    : run_(run),
      player_id_(connection.player_id),
      findings_(findings),
      time_(connection.first_time) {
  // An erased player's next login creates a new account.
  if (run.erased_player_ids.contains(player_id_)) return;
  std::vector<const Connection*> connections = run.players.at(player_id_).connections;
  std::ranges::stable_sort(connections, std::greater(), &Connection::login_sent_at);
  for (const Connection* other : connections) {
    if (other != &connection &&
        (later_connections_.empty() || other->first_time < later_connections_.back()->first_time)) {
      later_connections_.push_back(other);
    }
  }
}

void TimeCheck::on_frame(MonotonicTime received_at, int64_t time, const v1::Clock& clock) {
  if (time < time_) {
    findings_.report(kMonotonic, "player {} was told time {} at {}, after time {}", player_id_,
                     time, describe(received_at), time_);
  }
  time_ = time;
  while (!later_connections_.empty()) {
    const Connection& later = *later_connections_.back();
    if (later.login_sent_at > received_at) {
      if (later.first_time >= time) break;
      findings_.report(kMonotonic, "player {} was told time {} at {}, and {} after a login at {}",
                       player_id_, time, describe(received_at), later.first_time,
                       describe(later.login_sent_at));
    }
    later_connections_.pop_back();
  }
  const int64_t max_cluster_time = run_.get_max_cluster_time(received_at);
  if (!is_clock_value(clock, time) || to_cluster_time(clock, time) > max_cluster_time) {
    findings_.report(kClockRules,
                     "player {} was told time {} at {}, which the clock {{{}}} does not give for "
                     "any cluster time up to {}",
                     player_id_, time, describe(received_at), clock.ShortDebugString(),
                     max_cluster_time);
  }
}

}  // namespace subspace::checker
