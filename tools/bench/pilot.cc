#include "bench/pilot.h"

#include "bench/vessels.h"

namespace subspace::bench {
namespace {

constexpr double kMainEngineAccelerationMS2 = 5;
constexpr double kCloseFlyingAccelerationMS2 = 0.3;
constexpr Duration kControlRetryDelay = 250ms;
constexpr size_t kMaxDeferredTasks = 64;

}  // namespace

Pilot::Pilot(Session& session)
    : session_(session),
      flight_(make_initial_flight(session.get_plan(), session.get_bot())),
      site_index_(session.get_bot().site_index),
      mix_(&session.get_cohort().activity) {}

v1::Focus Pilot::get_focus() const {
  return make_focus(is_focus_on_station_ ? session_.get_environment().ids.stations[site_index_]
                                         : session_.get_ship());
}

const Motion& Pilot::get_focus_motion() const {
  return is_focus_on_station_ ? session_.get_plan().sites[site_index_].get_motion()
                              : flight_.get_motion();
}

void Pilot::start_flying() {
  has_control_ = false;
  take_control();
}

void Pilot::on_account_change() {
  is_ship_elsewhere_ = true;
  is_focus_on_station_ = true;
}

void Pilot::take_control() {
  v1::TakeControl request;
  request.set_vessel_id(session_.get_ship().value);
  session_.send_request(request, session_.get_time(), [this](const v1::Reply& reply) {
    if (reply.has_error()) {
      return session_.schedule_task(session_.get_time() + kControlRetryDelay,
                                    [this](MonotonicTime) { take_control(); });
    }
    has_control_ = true;
    resume_activities();
  });
}

void Pilot::stop_activity(MonotonicTime time) {
  if (is_burning() && session_.is_online()) {
    flight_.cut_engine(session_.get_client().get_stamp());
    send_update(time);
    record_burn_end(time);
  }
  session_.close_write_gap();
  activity_ = Activity::kIdle;
  ++activity_number_;
}

void Pilot::record_burn_end(MonotonicTime time) {
  const Motion& motion = flight_.get_motion();
  if (motion.is_landed || !has_control_ || time - activity_start_time_ < kMinRecordedBurn) return;
  const VesselId station = session_.get_environment().ids.stations[site_index_];
  session_.get_meter().get_recorded_writes().add_write(
      RecordedWrite::Kind::kBurnEnd, {session_.get_ship(), station, motion.epoch, time});
}

void Pilot::on_landing() {
  if (is_changing_clock_) resume_activities();
}

void Pilot::resume_activities() {
  const Client& client = session_.get_client();
  is_changing_clock_ = client.is_warping() || client.is_clock_change_pending();
  const MonotonicTime now = session_.get_time();
  for (auto& task : std::exchange(deferred_tasks_, {})) run_when_ready(now, std::move(task));
  start_next_activity(now);
}

// All activities have the same duration distribution, so their shares of time are those of the mix.
void Pilot::start_next_activity(MonotonicTime time) {
  if (is_changing_clock_ || !session_.is_online()) return;
  stop_activity(time);
  const Cohort& cohort = session_.get_cohort();
  Random& random = session_.get_random();
  const auto activity = static_cast<Activity>(random.draw_weighted_index(mix_->values));
  double duration_s = random.draw_uniform(cohort.activity_duration_s);
  // Bots that log in together must not change activities together.
  if (std::exchange(is_first_activity_, false)) duration_s *= random.draw_uniform({0.05, 1});

  const Site& site = session_.get_plan().sites[site_index_];
  const UniverseTime stamp = session_.get_client().get_stamp();
  if (std::exchange(is_ship_elsewhere_, false) || &site != &flight_.get_site() ||
      flight_.has_left_site(stamp)) {
    flight_.move_to_site(site, stamp);
    send_update(time);
  }
  if (activity == Activity::kWarping) {
    const auto rate = static_cast<uint32_t>(random.draw_log_uniform(cohort.warp_rate));
    return start_warp(rate, to_milliseconds(duration_s * rate), 0ms, time);
  }
  activity_ = activity;
  activity_start_time_ = time;
  activity_end_time_ = time + to_duration(duration_s);
  const double rate = cohort.updates_per_second[activity];
  schedule_update(rate > 0 ? time + to_duration(random.draw_fraction() / rate) : kNever);
}

void Pilot::schedule_update(MonotonicTime time) {
  session_.schedule_task(std::min(time, activity_end_time_),
                         [this, number = activity_number_](MonotonicTime scheduled_time) {
                           if (number == activity_number_) advance_flight(scheduled_time);
                         });
}

void Pilot::advance_flight(MonotonicTime time) {
  if (time >= activity_end_time_) return start_next_activity(time);
  prefetch_bytes(&flight_.get_site(), sizeof(Site));
  prefetch_bytes(&session_.get_client().get_settings(), sizeof(v1::Settings));
  const UniverseTime stamp = session_.get_client().get_stamp();
  if (is_burning()) {
    const bool is_close = activity_ == Activity::kCloseFlying;
    flight_.apply_thrust(stamp, is_close ? kCloseFlyingAccelerationMS2 : kMainEngineAccelerationMS2,
                         session_.get_cohort().burn_turn_rate_rad_s,
                         (activity_end_time_ - time) / kSecond);
  } else {
    flight_.coast_to(stamp);
  }
  send_update(time);
  schedule_update(time + to_duration(1 / session_.get_cohort().updates_per_second[activity_]));
}

void Pilot::send_update(MonotonicTime time) {
  if (session_.get_environment().is_stopping) return;
  if (!has_control_) return session_.get_meter().add_count(Counter::kSkippedUpdates);
  session_.get_client().send_in_place(
      session_.prepare_update(session_.get_ship(), flight_.get_motion(), flight_.draw_attitude(),
                              time),
      [this, time](const v1::Reply& reply) { session_.record_update_reply(reply, time); });
}

void Pilot::toggle_focus(MonotonicTime time) {
  is_focus_on_station_ = !is_focus_on_station_;
  v1::SetFocus request;
  *request.mutable_focus() = get_focus();
  session_.send_request(std::move(request), time);
}

void Pilot::run_when_ready(MonotonicTime time, Callback<void(MonotonicTime)> task) {
  if (session_.is_online() && has_control_ && !is_changing_clock_) return task(time);
  if (deferred_tasks_.size() < kMaxDeferredTasks) deferred_tasks_.push_back(std::move(task));
}

void Pilot::schedule_when_ready(MonotonicTime time, Callback<void(MonotonicTime)> task) {
  session_.schedule_task(time, [this, task = std::move(task)](MonotonicTime due_time) mutable {
    run_when_ready(due_time, std::move(task));
  });
}

void Pilot::start_warp(uint32_t rate, Milliseconds jump, Milliseconds start_delay,
                       MonotonicTime time) {
  stop_activity(time);
  is_changing_clock_ = true;
  v1::Warp warp;
  warp.set_rate(rate);
  warp.set_stop_time((session_.get_client().get_stamp() + start_delay + jump).value);
  warp.set_start_delay_ms(start_delay.count());
  session_.send_request(warp, time, [this](const v1::Reply&) { resume_activities(); });
}

void Pilot::start_sync(v1::Sync sync, MonotonicTime time, std::optional<uint32_t> site_index) {
  stop_activity(time);
  is_changing_clock_ = true;
  if (site_index) {
    *sync.mutable_focus() = make_focus(session_.get_environment().ids.stations[*site_index]);
  }
  session_.send_request(std::move(sync), time, [this, site_index](const v1::Reply& reply) {
    if (site_index && !reply.has_error()) {
      site_index_ = *site_index;
      is_focus_on_station_ = true;
    }
    resume_activities();
  });
}

}  // namespace subspace::bench
