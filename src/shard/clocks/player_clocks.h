#pragma once

#include <map>
#include <set>

#include "shard/accounts/session_state.h"
#include "shard/clocks/clock_rules.h"
#include "shard/mailbox/mailboxes.h"

namespace subspace {

// Changes players' clocks, and tells everybody who holds a copy: the player's gateway and the
// shards on which they pilot vessels.
class PlayerClocks {
 public:
  PlayerClocks(const ShardContext& context, RecordSet& records, PlayerTables& players,
               const EventsByName& events, Mailboxes& mailboxes)
      : context_(context),
        players_(players),
        events_(events),
        mailboxes_(mailboxes),
        departure_times_(records, RecordKind::kDepartureTime) {}

  // Call once, after the records are loaded.
  void rebuild_index();

  // Applies a Warp, StopWarp or Sync of a player with no write in flight. Unless it is refused,
  // each of the login's control_shards confirms it to `correlation_id`.
  Refusal change_clock(const RequestCommand& command, SessionState& session,
                       uint64_t correlation_id);
  void extend_warp(PlayerId player, const Account& account, const SessionState& session);

  void apply_login(PlayerId player, SessionState& session);
  // Does nothing while requests are pending, because other shards may still stamp writes with the
  // current clock. Call it again when the last one has finished.
  void apply_logout(PlayerId player, SessionState& session);
  // Stops any warp of an offline player, when apply_logout() can.
  void revoke_warp(PlayerId player);
  // Moves an idle player's warp forward to `time` at `advance_time`. `time` is before its
  // stop_time.
  void advance_offline_warp(PlayerId player, UniverseTime time, ClusterTime advance_time);
  // Call before the commands of each entry. A clock that stops offline, but was in a warp at the
  // logout, stops at the warp's stop_time.
  void stop_offline_clocks();

  // The lowest stamp that the player may give a new write. It never decreases.
  UniverseTime get_earliest_stamp(const Account& account, const SessionState* session) const;
  // `upload_time` extends max_stamp_age_ms.
  // Call before max_stamp_age_ms rises, which would otherwise lower them past the promised floor.
  void store_earliest_stamps();
  Refusal check_stamp(const Account& account, const SessionState& session, UniverseTime stamp,
                      Milliseconds upload_time = 0ms) const;

  // Tells the listener that the online player of `account` leaves their subspace, if any.
  void report_departure(const Account& account);
  // The last departure from each subspace, if it was at or after `min_time`. It covers at least
  // subspace_retention_ms.
  std::map<SubspaceId, ClusterTime> get_departure_times(ClusterTime min_time) const;

 private:
  ClockRules get_rules() const {
    return {context_.settings, events_, context_.now, context_.rules};
  }
  void record_departure(SubspaceId subspace);
  void schedule_stop(PlayerId player, const Account& account);
  void replace_clock(Account& account, SessionState& session, const Clock& clock);
  void notify_gateway(const Account& account, const SessionState& session) const;

  const ShardContext& context_;
  PlayerTables& players_;
  const EventsByName& events_;
  Mailboxes& mailboxes_;
  // By warp end. An entry may be out of date.
  std::set<std::pair<ClusterTime, PlayerId>> scheduled_stops_;
  // For the gateways' directories. No decision reads them.
  RecordMap<SubspaceId, ClusterTime> departure_times_;
  std::set<std::pair<ClusterTime, SubspaceId>> departures_by_time_;
};

}  // namespace subspace
