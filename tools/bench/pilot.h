#pragma once

#include <vector>

#include "bench/flight.h"
#include "bench/session.h"

namespace subspace::bench {

// Runs one bot's ship and clock: a sequence of random activities, which warps and syncs interrupt.
class Pilot {
 public:
  explicit Pilot(Session& session);

  const Site& get_site() const { return flight_.get_site(); }
  v1::Focus get_focus() const;
  const Motion& get_focus_motion() const;

  // The scheduled time of the unanswered sync, or kNever.
  MonotonicTime get_sync_time() const { return sync_time_; }
  const ActivityMix& get_activity_mix() const { return *mix_; }

  // Takes control of the ship, and starts flying. Call it once per login.
  void start_flying();
  // The session has another ship. The next activity brings it to the site.
  void on_account_change();
  // Ends the current activity, and with it any burn.
  void stop_activity(MonotonicTime time);
  // Ends a clock change if its warp is over.
  void on_landing();

  void set_activity_mix(const ActivityMix& mix) { mix_ = &mix; }
  void start_next_activity(MonotonicTime time);
  // Alternates between the ship and a station: the site's, unless Cohort::has_distant_focus.
  void toggle_focus(MonotonicTime time);

  // Runs `task` now, or else after the current clock change or login. It gets its scheduled time,
  // which is postponed by a warp, a login, and a sync that is within the landing wait.
  void run_when_ready(MonotonicTime time, Callback<void(MonotonicTime)> task);
  void schedule_when_ready(MonotonicTime time, Callback<void(MonotonicTime)> task);
  // These three must be called through run_when_ready().
  void start_warp(uint32_t rate, Milliseconds jump, Milliseconds start_delay, MonotonicTime time);
  // With `site_index`, lands at that site's station and then moves the ship there.
  void start_sync(v1::Sync sync, MonotonicTime time, std::optional<uint32_t> site_index = {});
  // Launches a ship at that site, focuses on it, and leaves the old one parked.
  void switch_craft(uint32_t site_index, MonotonicTime time);

 private:
  struct DeferredTask {
    MonotonicTime time;
    Callback<void(MonotonicTime)> run;
  };

  bool is_burning() const {
    return activity_ == Activity::kThrusting || activity_ == Activity::kCloseFlying;
  }
  void record_burn_end(MonotonicTime time);
  void take_control();
  void resume_activities(MonotonicTime time);
  void resume_activities() { resume_activities(session_.get_time()); }
  void finish_sync(const v1::Sync& sync, std::optional<uint32_t> site_index,
                   const v1::Reply& reply);
  void board_ship(VesselId ship, uint32_t site_index, const Flight& flight);
  // Times the reply as a landing, and retries after a failure of the server.
  void land_at_focus(MonotonicTime time);
  void schedule_update(MonotonicTime time);
  void advance_flight(MonotonicTime time);
  void send_update(MonotonicTime time);
  // Sends the current state, unless an update has followed the failed one with `number`.
  void schedule_update_retry(uint32_t number);

  Session& session_;
  Flight flight_;
  uint32_t site_index_;
  const ActivityMix* mix_;
  Activity activity_ = Activity::kIdle;
  // Timers of earlier activities find another number here, and do nothing.
  uint32_t activity_number_ = 0;
  // Of the last update.
  uint32_t update_number_ = 0;
  MonotonicTime activity_start_time_;
  MonotonicTime activity_end_time_;
  MonotonicTime next_update_time_;
  bool is_first_activity_ = true;
  bool is_changing_clock_ = false;
  MonotonicTime sync_time_ = kNever;
  // The site whose station is the focus. Empty if the ship is.
  std::optional<uint32_t> focus_site_index_;
  // The focus moves to the ship once an update has brought it to the site.
  bool is_ship_focus_scheduled_ = false;
  bool has_control_ = false;
  bool is_ship_elsewhere_ = false;
  std::vector<DeferredTask> deferred_tasks_;
};

}  // namespace subspace::bench
