#include "shard/clocks/player_clocks.h"

#include <algorithm>

namespace subspace {

void PlayerClocks::rebuild_index() {
  players_.accounts.visit_records(
      [&](PlayerId player, const Account& account) { schedule_stop(player, account); });
  departure_times_.visit_records(
      [&](SubspaceId subspace, ClusterTime time) { departures_by_time_.emplace(time, subspace); });
}

Refusal PlayerClocks::change_clock(const RequestCommand& command, SessionState& session,
                                   uint64_t correlation_id) {
  const PlayerId player = command.key.player;
  Account& account = players_.accounts.get_mutable(player);
  Clock clock = account.clock;
  if (command.request.has_warp()) {
    SUBSPACE_RETURN_IF_REFUSED(get_rules().start_warp(clock, command.request.warp()));
  } else if (command.request.has_sync()) {
    SUBSPACE_RETURN_IF_REFUSED(
        get_rules().sync_clock(clock, command.request.sync(), command.sync_target));
    if (clock != account.clock) account.min_stamp = clock.get_time(context_.now);
  } else {
    get_rules().stop_warp(clock);
  }
  replace_clock(account, session, clock);
  for (const ShardId shard : session.login->control_shards) {
    mailboxes_.send(shard, PilotClockChange{{player, correlation_id}, clock});
  }
  return std::nullopt;
}

void PlayerClocks::extend_warp(PlayerId player, const Account& account,
                               const SessionState& session) {
  if (!account.clock.is_open_ended) return;
  Clock clock = account.clock;
  get_rules().extend_warp(clock);
  if (clock == account.clock) return;
  // The extended clock agrees with the old one up to now, so no past clock is needed.
  players_.accounts.get_mutable(player).clock = clock;
  notify_gateway(account, session);
  for (const ShardId shard : session.login->control_shards) {
    if (!mailboxes_.check_capacity(shard))
      mailboxes_.send(shard, PilotClockChange{{player}, clock});
  }
}

void PlayerClocks::apply_login(PlayerId player, SessionState& session) {
  Account& account = players_.accounts.get_mutable(player);
  Clock clock = account.clock;
  get_rules().apply_login(clock);
  replace_clock(account, session, clock);
}

void PlayerClocks::apply_logout(PlayerId player, SessionState& session) {
  if (!session.pending_requests.empty()) return;
  const bool must_stop_warp = std::exchange(session.must_stop_warp, false);
  Account* account = players_.accounts.find_mutable(player);
  if (account == nullptr) return;
  Clock clock = account->clock;
  if (must_stop_warp) get_rules().stop_warp(clock);
  get_rules().apply_logout(clock, account->stops_offline);
  replace_clock(*account, session, clock);
  schedule_stop(player, *account);
}

void PlayerClocks::revoke_warp(PlayerId player) {
  if (!players_.accounts.get(player).clock.is_warping(context_.now)) return;
  SessionState& session = players_.sessions.get_mutable(player);
  session.must_stop_warp = true;
  apply_logout(player, session);
}

// The clock runs at 1x until the warp has caught up with it, so the warp ends when and where it was
// to end. If that is never, a last millisecond of it remains, at which stops_offline takes effect.
void PlayerClocks::advance_offline_warp(PlayerId player, UniverseTime time,
                                        ClusterTime advance_time) {
  Account& account = players_.accounts.get_mutable(player);
  // A clock that stops offline is in no subspace, and its stop must not be overdue.
  if (account.stops_offline) advance_time = context_.now;
  Clock& warp = account.clock;
  const Milliseconds gain =
      std::max(get_subspace_time(warp.get_final_subspace(context_.now), advance_time) - time, 0ms);
  const int64_t gain_per_ms = warp.rate - 1;
  const Milliseconds duration = std::max((gain + Milliseconds(gain_per_ms - 1)) / gain_per_ms, 1ms);
  warp.start_time = warp.stop_time - gain - duration;
  warp.start_cluster_time = advance_time + (warp.start_time - time);
  schedule_stop(player, account);
}

void PlayerClocks::schedule_stop(PlayerId player, const Account& account) {
  if (!account.is_online && account.stops_offline && account.clock.is_warping(context_.now)) {
    scheduled_stops_.emplace(account.clock.get_warp_end(), player);
  }
}

void PlayerClocks::stop_offline_clocks() {
  while (!scheduled_stops_.empty() && scheduled_stops_.begin()->first <= context_.now) {
    const auto [warp_end, player] = scheduled_stops_.extract(scheduled_stops_.begin()).value();
    Account* account = players_.accounts.find_mutable(player);
    if (account == nullptr || !account->stops_offline || !players_.is_idle(player)) continue;
    Clock& clock = account->clock;
    if (clock.rate > 1 && clock.get_warp_end() == warp_end) {
      clock = {.start_cluster_time = warp_end, .start_time = clock.stop_time, .rate = 0};
    }
  }
}

UniverseTime PlayerClocks::get_earliest_stamp(const Account& account,
                                              const SessionState* session) const {
  const ClusterTime oldest_time = context_.now - Milliseconds(context_.settings.max_stamp_age_ms());
  const Clock* clock = &account.clock;
  if (session != nullptr) {
    const auto past =
        std::ranges::upper_bound(session->past_clocks, oldest_time, {}, &PastClock::end_time);
    if (past != session->past_clocks.end()) clock = &past->clock;
  }
  return std::max(account.min_stamp, clock->get_time(oldest_time));
}

void PlayerClocks::store_earliest_stamps() {
  for (const PlayerId player :
       players_.accounts.select_keys([](PlayerId, const Account&) { return true; })) {
    Account& account = players_.accounts.get_mutable(player);
    account.min_stamp = get_earliest_stamp(account, players_.sessions.find(player));
  }
}

Refusal PlayerClocks::check_stamp(const Account& account, const SessionState& session,
                                  UniverseTime stamp, Milliseconds upload_time) const {
  if (const UniverseTime time = account.clock.get_time(context_.now); stamp > time) {
    return make_error(v1::INVALID_STAMP, "stamp {} is later than the player's time {}", stamp,
                      time);
  }
  const UniverseTime earliest =
      std::max(account.min_stamp, get_earliest_stamp(account, &session) - upload_time);
  if (stamp < earliest) {
    return make_error(v1::INVALID_STAMP,
                      "stamp {} is earlier than {}, the limit set by the player's last sync and "
                      "max_stamp_age_ms {}",
                      stamp, earliest, context_.settings.max_stamp_age_ms());
  }
  return std::nullopt;
}

void PlayerClocks::replace_clock(Account& account, SessionState& session, const Clock& clock) {
  if (clock == account.clock) return;
  if (session.login) report_departure(account);
  std::erase_if(session.past_clocks, [&](const PastClock& past) {
    return context_.now - past.end_time >= Milliseconds(context_.settings.max_stamp_age_ms());
  });
  session.past_clocks.push_back({std::exchange(account.clock, clock), context_.now});
  notify_gateway(account, session);
}

void PlayerClocks::report_departure(const Account& account) {
  if (account.clock.is_warping(context_.now)) return;
  const SubspaceId subspace = account.clock.get_final_subspace(context_.now);
  if (context_.rules.records_subspace_departures) record_departure(subspace);
  if (context_.listener != nullptr) context_.listener->on_subspace_left(subspace);
}

void PlayerClocks::record_departure(SubspaceId subspace) {
  const Milliseconds retention(context_.settings.subspace_retention_ms());
  while (!departures_by_time_.empty() &&
         context_.now - departures_by_time_.begin()->first >= retention) {
    departure_times_.erase(departures_by_time_.begin()->second);
    departures_by_time_.erase(departures_by_time_.begin());
  }
  const ClusterTime previous_time =
      std::exchange(departure_times_.get_mutable(subspace), context_.now);
  departures_by_time_.erase({previous_time, subspace});
  departures_by_time_.emplace(context_.now, subspace);
}

std::map<SubspaceId, ClusterTime> PlayerClocks::get_departure_times(ClusterTime min_time) const {
  std::map<SubspaceId, ClusterTime> times;
  for (auto entry = departures_by_time_.rbegin();
       entry != departures_by_time_.rend() && entry->first >= min_time; ++entry) {
    times[entry->second] = entry->first;
  }
  return times;
}

void PlayerClocks::notify_gateway(const Account& account, const SessionState& session) const {
  if (context_.listener != nullptr && session.login) {
    context_.listener->on_account_changed(*session.login, account);
  }
}

}  // namespace subspace
