#include "bench/landing_meter.h"

namespace subspace::bench {

bool LandingMeter::is_waiting_since(MonotonicTime time) const {
  return std::min({login_time_, gap_start_, get_warp_end_time()}) <= time;
}

void LandingMeter::on_login_refused() {
  if (std::exchange(login_time_, kNever) == kNever) return;
  session_.get_meter().record_infinite_wait(Wait::kLogin);
}

void LandingMeter::on_view_update(const v1::ViewUpdate& update, MonotonicTime now) {
  Meter& meter = session_.get_meter();
  const Client& client = session_.get_client();
  if (update.status() != status_ || update.has_degradation() != is_degraded_) {
    add_state_durations(now);
    status_ = update.status();
    is_degraded_ = update.has_degradation();
  }
  if (update.status() == v1::VIEW_STATUS_INCOMPLETE) {
    if (!client.is_warping()) gap_start_ = std::min(gap_start_, now);
    return;
  }
  if (login_time_ != kNever) {
    meter.record_wait(Wait::kLogin, now - std::exchange(login_time_, kNever));
    meter.add_count(Counter::kLogins);
  }
  if (update.status() == v1::VIEW_STATUS_SUSPENDED && client.is_warping()) {
    warp_end_ = client.get_clock().get_warp_end();
  } else if (is_view_complete() && warp_end_) {
    gap_start_ = get_warp_end_time();
    meter.record_wait(Wait::kLanding, now - gap_start_);
    meter.add_count(Counter::kWarpEnds);
    warp_end_.reset();
  }
  close_view_gap(now);
}

// A paused node stops serving the view well before the client gives up on it.
void LandingMeter::on_connection_lost(MonotonicTime last_frame_time) {
  add_state_durations(session_.get_time());
  if (is_view_complete()) status_ = v1::VIEW_STATUS_INCOMPLETE;
  is_degraded_ = false;
  gap_start_ =
      std::min(gap_start_, std::max(last_frame_time, session_.get_meter().get_fault_time()));
}

void LandingMeter::sample_open_waits(MonotonicTime request_time, MonotonicTime now) {
  add_state_durations(now);
  const auto sample_wait = [&](Wait wait, MonotonicTime start) {
    const Duration limit = to_duration(kP999LimitFactor * kP99LimitsMs[wait] / 1e3);
    if (start < now - limit) session_.get_meter().record_wait(wait, now - start);
  };
  sample_wait(Wait::kLogin, login_time_);
  sample_wait(Wait::kLanding, std::min(request_time, get_warp_end_time()));
}

void LandingMeter::abandon_waits(MonotonicTime time) {
  Meter& meter = session_.get_meter();
  if (login_time_ <= time) meter.record_infinite_wait(Wait::kLogin);
  if (get_warp_end_time() <= time) {
    meter.record_infinite_wait(Wait::kLanding);
    gap_start_ = get_warp_end_time();
  }
  close_view_gap(session_.get_time());
  add_state_durations(session_.get_time());
  status_ = v1::VIEW_STATUS_NO_FOCUS;
  login_time_ = kNever;
  warp_end_.reset();
}

MonotonicTime LandingMeter::get_warp_end_time() const {
  return warp_end_ ? session_.get_environment().cluster_time.to_monotonic_time(*warp_end_) : kNever;
}

void LandingMeter::add_state_durations(MonotonicTime now) {
  if (now <= state_time_) return;
  const Duration duration = now - std::exchange(state_time_, now);
  if (!session_.is_online() || session_.get_environment().is_stopping) return;
  Meter& meter = session_.get_meter();
  meter.add_state_duration(BotState::kOnline, duration);
  if (!is_view_complete() && status_ != v1::VIEW_STATUS_INCOMPLETE) return;
  meter.add_state_duration(BotState::kViewing, duration);
  if (is_degraded_) meter.add_state_duration(BotState::kViewDegraded, duration);
  if (!is_view_complete()) meter.add_state_duration(BotState::kViewIncomplete, duration);
}

void LandingMeter::close_view_gap(MonotonicTime now) {
  const MonotonicTime start = std::exchange(gap_start_, kNever);
  if (start == kNever || !session_.get_cohort().is_measured) return;
  session_.get_meter().record_gap(&FaultGaps::view_gap, start, now);
}

}  // namespace subspace::bench
