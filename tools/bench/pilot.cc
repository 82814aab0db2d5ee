#include "bench/pilot.h"

#include "bench/vessels.h"

namespace subspace::bench {
namespace {

constexpr Duration kControlRetryDelay = 250ms;
constexpr Duration kRetryDelay = 1s;
constexpr size_t kMaxDeferredTasks = 64;

v1::SetFocus make_focus_request(v1::Focus focus) {
  v1::SetFocus request;
  *request.mutable_focus() = std::move(focus);
  return request;
}

}  // namespace

Pilot::Pilot(Session& session)
    : session_(session),
      flight_(make_initial_flight(session.get_plan(), session.get_bot())),
      site_index_(session.get_bot().site_index),
      mix_(&session.get_cohort().activity) {}

v1::Focus Pilot::get_focus() const {
  return make_focus(focus_site_index_ ? session_.get_environment().ids.stations[*focus_site_index_]
                                      : session_.get_ship());
}

const Motion& Pilot::get_focus_motion() const {
  return focus_site_index_ ? session_.get_plan().sites[*focus_site_index_].get_motion()
                           : flight_.get_motion();
}

void Pilot::start_flying() {
  has_control_ = false;
  take_control();
}

void Pilot::on_account_change() {
  is_ship_elsewhere_ = true;
  focus_site_index_ = site_index_;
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

// Deferred tasks count as scheduled no earlier than `time`.
void Pilot::resume_activities(MonotonicTime time) {
  const Client& client = session_.get_client();
  is_changing_clock_ = client.is_warping() || client.is_clock_change_pending();
  for (DeferredTask& task : std::exchange(deferred_tasks_, {})) {
    run_when_ready(is_changing_clock_ ? task.time : std::max(task.time, time), std::move(task.run));
  }
  start_next_activity(session_.get_time());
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
  next_update_time_ = std::min(time, activity_end_time_);
  // With two words, the task needs no allocation.
  session_.start_timer(next_update_time_, [this, number = activity_number_] {
    prefetch_object(this);
    prefetch_object(&session_);
    if (number == activity_number_ && session_.begin_task(next_update_time_))
      advance_flight(next_update_time_);
  });
}

void Pilot::advance_flight(MonotonicTime time) {
  if (time >= activity_end_time_) return start_next_activity(time);
  prefetch_bytes(&flight_.get_site(), sizeof(Site));
  session_.prefetch_update_state();
  const UniverseTime stamp = session_.get_client().get_stamp();
  if (is_burning()) {
    flight_.apply_thrust(stamp, get_acceleration(activity_),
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
  Client& client = session_.get_client();
  const VesselId ship = session_.get_ship();
  session_.get_network().prefetch_send_state();
  client.send_in_place(
      session_.prepare_update(ship, flight_.get_motion(), flight_.draw_attitude(), time),
      [this, time, ship, stamp = flight_.get_motion().epoch, number = ++update_number_,
       subspace = client.get_subspace()](const v1::Reply& reply) {
        session_.record_update_reply(reply, time);
        if (is_server_failure(reply) || reply.error().code() == v1::INVALID_STAMP)
          schedule_update_retry(number);
        if (reply.write().sequence() == 0) return;
        const MonotonicTime now = session_.get_time();
        session_.get_acknowledged_updates().add_update(
            ship, {reply.write().sequence(), stamp, now, subspace});
        if (!is_ship_focus_scheduled_ || is_changing_clock_ ||
            subspace != session_.get_client().get_subspace()) {
          return;
        }
        is_ship_focus_scheduled_ = false;
        focus_site_index_.reset();
        land_at_focus(now);
      });
}

// The write gap of a bot that idles or warps would otherwise last until its next activity, whatever
// the cluster does.
void Pilot::schedule_update_retry(uint32_t number) {
  if (number != update_number_) return;
  session_.schedule_task(session_.get_time() + kControlRetryDelay,
                         [this, number](MonotonicTime time) {
                           if (number != update_number_ || is_burning() || !session_.is_online())
                             return;
                           Client& client = session_.get_client();
                           if (!has_control_ || client.is_clock_change_pending())
                             return schedule_update_retry(number);
                           flight_.coast_to(client.get_stamp());
                           send_update(time);
                         });
}

void Pilot::toggle_focus(MonotonicTime time) {
  const bool is_distant = session_.get_cohort().has_distant_focus;
  if (focus_site_index_) {
    focus_site_index_.reset();
  } else {
    const ZipfDistribution& stations = session_.get_environment().station_distribution;
    focus_site_index_ = is_distant ? stations.draw_index(session_.get_random()) : site_index_;
  }
  if (is_distant) return land_at_focus(time);
  session_.send_request(make_focus_request(get_focus()), time);
}

void Pilot::land_at_focus(MonotonicTime time) {
  const auto retry_on_failure = [this](const v1::Reply& reply) {
    if (!is_server_failure(reply)) return;
    schedule_when_ready(session_.get_time() + kRetryDelay,
                        std::bind_front(&Pilot::land_at_focus, this));
  };
  session_.send_request(make_focus_request(get_focus()), time, retry_on_failure, Wait::kLanding);
}

void Pilot::switch_craft(uint32_t site_index, MonotonicTime time) {
  Random& random = session_.get_random();
  const Plan& plan = session_.get_plan();
  const Flight flight(plan.sites[site_index], session_.get_client().get_stamp(),
                      Random(random.draw_bits()));
  const auto on_reply = [this, site_index, flight](const v1::Reply& reply) {
    if (reply.has_error()) {
      return schedule_when_ready(session_.get_time() + kRetryDelay,
                                 std::bind_front(&Pilot::switch_craft, this, site_index));
    }
    const VesselId ship(reply.write().vessel_id());
    // A logout has released the ship, and the next login is another account's.
    if (session_.is_online()) board_ship(ship, site_index, flight);
  };
  session_.send_request(draw_ship_launch(plan.scenario.universe, flight.get_motion(), random), time,
                        on_reply);
}

void Pilot::board_ship(VesselId ship, uint32_t site_index, const Flight& flight) {
  const MonotonicTime now = session_.get_time();
  stop_activity(now);
  session_.set_ship(ship);
  session_.get_meter().add_count(Counter::kCraftSwitches);
  site_index_ = site_index;
  flight_ = flight;
  focus_site_index_.reset();
  land_at_focus(now);
  start_next_activity(now);
}

void Pilot::run_when_ready(MonotonicTime time, Callback<void(MonotonicTime)> task) {
  if (session_.is_online() && has_control_ && !is_changing_clock_) return task(time);
  if (deferred_tasks_.size() < kMaxDeferredTasks)
    deferred_tasks_.push_back({time, std::move(task)});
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
  sync_time_ = time;
  session_.send_request(sync, time, std::bind_front(&Pilot::finish_sync, this, sync, site_index));
}

void Pilot::finish_sync(const v1::Sync& sync, std::optional<uint32_t> site_index,
                        const v1::Reply& reply) {
  const MonotonicTime now = session_.get_time();
  const MonotonicTime deadline =
      std::exchange(sync_time_, kNever) + to_duration(kP99LimitsMs[Wait::kLanding] / 1e3);
  if (site_index && !reply.has_error()) {
    site_index_ = *site_index;
    focus_site_index_ = site_index;
    is_ship_focus_scheduled_ = session_.get_cohort().focuses_on_ship;
  }
  // Otherwise a server that turns a crowd away would be spared its load.
  if (is_server_failure(reply)) {
    schedule_when_ready(now + kRetryDelay,
                        [=, this](MonotonicTime time) { start_sync(sync, time, site_index); });
  }
  resume_activities(std::min(now, deadline));
}

}  // namespace subspace::bench
