#pragma once

#include <deque>

#include "bench/flight.h"
#include "bench/plan.h"
#include "history/shard_history.h"
#include "shard/vessels/event_draft.h"

namespace subspace::bench {

// Appends the vessel writes of one bot directly to its shard's history, in virtual time. It has the
// activities, flights and rates of a Bot, but no client and no chat, and it writes to no station.
class VirtualBot {
 public:
  // It has no account, and its id follows those of the plan's accounts.
  static PlayerId get_player_id(const Plan& plan, const BotPlan& bot) {
    return plan.get_player_id(plan.get_account_count() + bot.index);
  }

  // The bots of one shard share `history` and `last_serial`.
  VirtualBot(const Plan& plan, const BotPlan& bot, ShardHistory& history, uint64_t& last_serial);

  // Finishes the activity that is in progress at `time`.
  void play_until(ClusterTime time);
  void remove_all_vessels();

  ClusterTime get_time() const { return now_; }

 private:
  UniverseTime get_stamp() const { return UniverseTime(subspace_.value + now_.value); }
  void advance_clock(Milliseconds jump) { subspace_.value += jump.count(); }
  Milliseconds draw_action_delay();

  void run_activity();
  void fly_ship(Activity activity, ClusterTime end_time);
  void append_update();
  void run_action(Action action);
  void launch_with_debris();
  VesselId launch_vessel(const v1::Launch& launch);
  EventDraft draft_vessel(const v1::NewVessel& vessel, v1::WriteKind kind);
  EventDraft draft_event(VesselId vessel, v1::WriteKind kind) const;
  EventDraft stamp_draft(EventDraft draft, v1::WriteKind kind) const;
  void append_draft(EventDraft draft);
  void remove_oldest_vessel();

  const Plan& plan_;
  const Cohort& cohort_;
  const Site& site_;
  ShardHistory& history_;
  uint64_t& last_serial_;
  Random random_;
  ZipfDistribution station_distribution_;
  PlayerId player_;
  SubspaceId subspace_;
  Flight flight_;
  ClusterTime now_;
  ClusterTime previous_update_time_;
  ClusterTime next_action_time_;
  std::optional<ClusterTime> next_move_time_;
  VesselId ship_;
  std::string payload_;
  // Oldest first.
  std::deque<VesselId> removable_vessels_;
};

}  // namespace subspace::bench
