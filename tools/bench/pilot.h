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
  // True from the request for a warp or sync until its landing.
  bool is_changing_clock() const { return is_changing_clock_; }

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
  // Alternates between the ship and the site's station.
  void toggle_focus(MonotonicTime time);

  // Runs `task` now, or else after the current clock change or login. It gets its scheduled time.
  void run_when_ready(MonotonicTime time, Callback<void(MonotonicTime)> task);
  void schedule_when_ready(MonotonicTime time, Callback<void(MonotonicTime)> task);
  // These two must be called through run_when_ready().
  void start_warp(uint32_t rate, Milliseconds jump, Milliseconds start_delay, MonotonicTime time);
  // With `site_index`, lands at that site's station and then moves the ship there.
  void start_sync(v1::Sync sync, MonotonicTime time, std::optional<uint32_t> site_index = {});

 private:
  bool is_burning() const {
    return activity_ == Activity::kThrusting || activity_ == Activity::kCloseFlying;
  }
  void record_burn_end(MonotonicTime time);
  void take_control();
  void resume_activities();
  void schedule_update(MonotonicTime time);
  void advance_flight(MonotonicTime time);
  void send_update(MonotonicTime time);

  Session& session_;
  Flight flight_;
  uint32_t site_index_;
  const ActivityMix* mix_;
  Activity activity_ = Activity::kIdle;
  // Timers of earlier activities find another number here, and do nothing.
  uint32_t activity_number_ = 0;
  MonotonicTime activity_start_time_;
  MonotonicTime activity_end_time_;
  bool is_first_activity_ = true;
  bool is_changing_clock_ = false;
  bool is_focus_on_station_ = false;
  bool has_control_ = false;
  bool is_ship_elsewhere_ = false;
  std::vector<Callback<void(MonotonicTime)>> deferred_tasks_;
};

}  // namespace subspace::bench
