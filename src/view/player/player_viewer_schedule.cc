// When a PlayerViewer wakes, and when it asks for a frame.

#include <algorithm>

#include "view/player/player_viewer.h"

namespace subspace {
namespace {

// Log time advances in steps and without notice, so a viewer that is due polls for it.
constexpr Milliseconds kPollInterval = 5ms;
constexpr Milliseconds kMaxPollInterval = 100ms;
constexpr Milliseconds kMaxSleep = 10min;
// A busy table changes with every feed update, which must not wake its idle viewers as often.
constexpr Milliseconds kMinRefreshInterval = 20ms;
// When a frame is sent, log time is at least this far past the cluster time of its request.
constexpr Milliseconds kLiveLead = 15ms;
// Of output that a wake-up has found: an event, a fetched version or the result of a tick.
constexpr Milliseconds kAssumedOutputAge = 25ms;

// When `clock` reaches `time`, if its rate stays as it is at `now`.
ClusterTime estimate_arrival(const Clock& clock, ClusterTime now, UniverseTime time) {
  if (time == kEndOfTime) return kEndOfClusterTime;
  const UniverseTime current = clock.get_time(now);
  if (time <= current) return now;
  if (clock.rate == 1) return now + std::min(time - current, kMaxSleep);
  const int64_t rate = std::max(clock.get_rate(now), 1U);
  return now + (std::min(time - current, kMaxSleep * rate) + Milliseconds(rate - 1)) / rate;
}

}  // namespace

void PlayerViewer::on_output_earlier() {
  if (state_ != State::kStreaming) return;
  request_frame_if_due();
  if (!is_frame_requested_) schedule_wake();
}

void PlayerViewer::request_refresh() {
  if (state_ != State::kStreaming || prepared_) return alarm_.wake_now(get_scheduling_class());
  // A requested frame refreshes the view anyway.
  if (std::exchange(is_refresh_requested_, true) || (is_frame_requested_ && !is_degraded())) return;
  schedule_wake();
}

// The output of a tick has to keep the stated lag. Tracked vessels and an outage do not wait.
Milliseconds PlayerViewer::get_output_delay() const {
  if (!is_degraded() || view_->get_degradation() != Degradation::kSmallView || is_warping_ ||
      tracker_)
    return 0ms;
  Milliseconds delay =
      frame_log_time_ + context_.quality.get_min_output_interval() - host_.get_log_time();
  if (writer_.get_sent_header().status != v1::VIEW_STATUS_INCOMPLETE) {
    if (!context_.feeds.is_complete()) return 0ms;
    delay = std::min(delay, complete_until_ - lag::kMaxFrameDelay - host_.get_time());
  }
  return std::max(delay, 0ms);
}

void PlayerViewer::request_frame(Milliseconds age) {
  is_frame_requested_ = true;
  // Late output would otherwise get more frames, from a loop that cannot send the usual ones.
  if (context_.quality.is_overloaded()) age = std::min(age, 0ms);
  const bool is_expensive = state_ == State::kStreaming && is_expensive_;
  host_.on_view_output({age,
                        is_expensive ? SchedulingClass::kFarUpdate : SchedulingClass::kNearUpdate,
                        get_output_delay()});
}

// Such a version is releasable by the time that its frame is sent, so the frame's own refresh is
// the only one that it needs.
void PlayerViewer::request_frame_if_due() {
  if (state_ != State::kStreaming) return;
  const VisibleSet& visible = view_->get_visible_set();
  const UniverseTime stamp = visible.get_output_time();
  if (stamp == kEndOfTime) return;
  const ClusterTime now = context_.clock.get_recent_time();
  if (stamp > clock_.get_time(now + kLiveLead)) return;
  // The wait starts once the version is written and the player's clock has passed it.
  request_frame(std::min(now - visible.get_output_log_time(), clock_.get_time(now) - stamp));
}

void PlayerViewer::on_wake() {
  if (!completeness_waiter_.is_linked())
    context_.completeness_signal.add_waiter(completeness_waiter_);
  update_prepared_landing();
  if (!is_frame_requested_ && host_.get_log_time() != frame_log_time_) request_frame_if_due();
  if (is_frame_requested_ && !is_landing_pending() && !is_warping_ && !is_degraded())
    return schedule_wake();

  update_view(RefreshDepth::kDue, 0ms);
  if (can_finish_landing()) {
    if (is_landing()) state_ = State::kLandingReady;
    host_.on_landing_ready();
    alarm_.end_slice();
  } else if (!is_frame_requested_) {
    const UniverseTime time = host_.get_time();
    const OutputPlan plan = plan_output(time);
    if (has_output(plan, time)) {
      request_frame(kAssumedOutputAge);
    } else if (plan.is_current) {
      complete_until_ = view_->get_expiry();
    }
  }
  schedule_wake();
}

SchedulingClass PlayerViewer::get_scheduling_class() const {
  const FocusView* view = prepared_ ? prepared_->view.get() : view_.get();
  if (view != nullptr && view->is_expensive()) return SchedulingClass::kFarUpdate;
  return state_ == State::kStreaming && !prepared_ ? SchedulingClass::kNearUpdate
                                                   : SchedulingClass::kLanding;
}

void PlayerViewer::schedule_wake() {
  const ClusterTime now = host_.get_log_time();
  // While the log is stalled, another frame would be empty.
  if (!is_frame_requested_ && now != frame_log_time_) request_frame_if_due();
  ClusterTime wake_time = get_wake_time(now);
  if (wake_time == kEndOfClusterTime) return;
  const ClusterTime cluster_time = context_.clock.get_recent_time();
  if (wake_time > now) {
    // The longer the log has stalled, the less often it is polled.
    wake_time = std::max(wake_time, cluster_time) +
                std::clamp((cluster_time - wake_time) / 4, kPollInterval, kMaxPollInterval);
  } else if (is_refresh_requested_ && !is_warping_) {
    wake_time = std::max(update_log_time_ + kMinRefreshInterval, now + get_output_delay());
  }
  wake_time <= cluster_time ? alarm_.wake_now(get_scheduling_class())
                            : alarm_.set_time(wake_time, get_scheduling_class());
}

ClusterTime PlayerViewer::get_wake_time(ClusterTime now) const {
  ClusterTime earliest = kEndOfClusterTime;
  const auto include = [&](ClusterTime time) { earliest = std::min(time, earliest); };
  const auto include_future = [&](ClusterTime time) {
    include(time > update_log_time_ ? time : kEndOfClusterTime);
  };
  const auto include_time = [&](UniverseTime time) {
    include(estimate_arrival(clock_, now, time));
  };

  if (prepared_ && prepared_->on_assembled)
    include(estimate_arrival(prepared_->clock, now, prepared_->view->get_due_time()));
  if (is_warping_) {
    const ClusterTime warp_end = clock_.rate > 1 ? clock_.get_warp_end() : now;
    include_future(clock_.start_cluster_time);
    include_future(warp_end - get_preload_lead());
    include(warp_end);
  }
  if (is_frame_requested_ && !is_landing_pending()) {
    if (is_degraded()) include_time(view_->get_deferred_work_time());
    return earliest;
  }

  if (is_refresh_requested_) include(now);
  if (tracker_) {
    // It trails the player as the view does.
    const Milliseconds lead =
        state_ == State::kStreaming ? clock_.get_time(update_log_time_) - view_->get_time() : 0ms;
    include_time(tracker_->get_due_time() + lead);
    include(tracker_->get_correction_deadline());
  }
  if (is_suspended()) return earliest;
  include_time(view_->get_due_time());
  include(view_->get_correction_deadline());
  if (is_landing()) {
    if (state_ == State::kLanding && can_finish_landing()) include(now);
    if (view_->is_assembled()) include_future(view_->get_barrier_time());
    return earliest;
  }
  include_future(view_->get_low_watermark_deadline());
  const ClusterTime output_time =
      estimate_arrival(clock_, now, view_->get_visible_set().get_output_time());
  if (output_time != kEndOfClusterTime && output_time - kLiveLead > now)
    include(output_time - kLiveLead);
  if (complete_until_ > clock_.get_time(update_log_time_)) include_time(complete_until_);
  return earliest;
}

}  // namespace subspace
