#pragma once

#include <optional>

#include "bench/session.h"

namespace subspace::bench {

// Measures how long one bot is without a complete view: after a login, after a warp, and during
// a fault. The landing of a sync is timed by its reply instead. It also sums the durations of
// each BotState.
class LandingMeter {
 public:
  explicit LandingMeter(Session& session) : session_(session) {}

  bool is_view_complete() const { return status_ == v1::VIEW_STATUS_COMPLETE; }
  bool is_login_pending() const { return login_time_ != kNever; }
  // True if a complete view was due by `time` and has not arrived.
  bool is_waiting_since(MonotonicTime time) const;

  void on_login_start(MonotonicTime scheduled_time) { login_time_ = scheduled_time; }
  void on_login_refused();
  void on_view_update(const v1::ViewUpdate& update, MonotonicTime now);
  void on_connection_lost(MonotonicTime last_frame_time);
  // Call it once a second. A wait that is far beyond its limit gives a sample each time, so that it
  // shows in every window that it spans. `request_time` is that of an unanswered sync, or kNever.
  void sample_open_waits(MonotonicTime request_time, MonotonicTime now);
  // Counts each wait that was due by `time` as infinite, and forgets the others.
  void abandon_waits(MonotonicTime time);

 private:
  MonotonicTime get_warp_end_time() const;
  void close_view_gap(MonotonicTime now);
  void add_state_durations(MonotonicTime now);

  Session& session_;
  v1::ViewStatus status_ = v1::VIEW_STATUS_NO_FOCUS;
  bool is_degraded_ = false;
  // State durations have been added up to this time.
  MonotonicTime state_time_ = session_.get_time();
  MonotonicTime login_time_ = kNever;
  MonotonicTime gap_start_ = kNever;
  // Of the warp for which the view is suspended.
  std::optional<ClusterTime> warp_end_;
};

}  // namespace subspace::bench
