#include "bench/bot.h"

#include <cmath>
#include <numeric>

#include "bench/chat_actions.h"
#include "bench/cluster_access.h"
#include "bench/search_actions.h"
#include "common/prefetch.h"

namespace subspace::bench {
namespace {

constexpr Duration kOfflineDuration = 1s;
constexpr Duration kLogoutPollInterval = 50ms;
constexpr Milliseconds kMinSyncJump = 1min;
constexpr uint32_t kSamplesPerDeliveryCheck = 5;
constexpr size_t kPrefetchedObserverBytes = 96;
constexpr double kFirstRampIntervalFraction = 0.3;

bool has_stall_step(const Cohort& cohort) {
  return std::ranges::count(cohort.steps, StepKind::kStall, &Step::kind) > 0;
}

}  // namespace

Bot::Bot(BotEnvironment& environment, const BotPlan& plan, Meter& meter, Network& network,
         ClientObserver* observer)
    : network_(network, meter, environment.impairments[plan.cohort_index]),
      observer_(observer),
      session_(environment, plan, meter, network_),
      view_meter_(meter, environment.cluster_time) {
  if (session_.get_cohort().pipeline_depth > 0) {
    writer_ = std::make_unique<PipelinedWriter>(session_);
  }
  if (session_.get_cohort().downloads != Downloads::kNone) {
    downloader_ = std::make_unique<DefinitionDownloader>(session_, view_meter_);
  }
}

void Bot::schedule_ramp_login(MonotonicTime ramp_start_time) {
  if (session_.get_cohort().login_at_s) return;
  const Scenario& scenario = session_.get_plan().scenario;
  const double final_rate = scenario.ramp_logins_per_node_second *
                            static_cast<double>(session_.get_plan().server_cpu_count);
  // The interval between logins grows linearly, as the players already online take up the cluster.
  const double index = session_.get_bot().index;
  const double progress = index / static_cast<double>(session_.get_plan().bots.size());
  const double mean_interval_s =
      std::lerp(kFirstRampIntervalFraction, 1, progress / 2) / final_rate;
  schedule_login(ramp_start_time + to_duration(index * mean_interval_s));
}

void Bot::schedule_login(MonotonicTime time) {
  session_.schedule_task(time, std::bind_front(&Bot::log_in, this));
}

void Bot::schedule_scenario(MonotonicTime start_time) {
  const Cohort& cohort = session_.get_cohort();
  if (cohort.login_at_s) {
    schedule_login(start_time +
                   to_duration(session_.get_random().draw_uniform(*cohort.login_at_s)));
  }
  if (const std::optional<double> first_move_s = session_.get_bot().first_move_s) {
    group_moves_.schedule_periodic_moves(start_time + to_duration(*first_move_s));
  }
  for (const Step& step : cohort.steps) schedule_step(step, start_time + to_duration(step.at_s));
}

void Bot::take_samples(MonotonicTime now) {
  Meter& meter = session_.get_meter();
  network_.sample_traffic();
  landing_meter_.sample_open_waits(pilot_.get_sync_time(), now);
  if (pilot_.get_sync_time() < now - 1s) {
    const double rate = session_.get_cohort().get_mean_update_rate(pilot_.get_activity_mix());
    meter.add_count(Counter::kSkippedUpdates, std::llround(rate));
  }
  if (landing_meter_.is_view_complete()) meter.record_view_size(view_meter_.get_view_size());
  if ((++sample_count_ + session_.get_bot().index) % kSamplesPerDeliveryCheck == 0) {
    view_meter_.expire_deliveries(now);
  }
}

void Bot::prefetch_samples(int level) const {
  if (level == 0) return prefetch_object(this);
  network_.prefetch_connection();
  prefetch_object(&session_.get_bot());
}

bool Bot::is_waiting(MonotonicTime end_time) const {
  return session_.has_client() && session_.get_cohort().is_measured &&
         (session_.get_client().get_unanswered_count() > 0 ||
          landing_meter_.is_waiting_since(end_time));
}

void Bot::finish_run(MonotonicTime end_time) {
  landing_meter_.abandon_waits(end_time);
  if (downloader_) downloader_->abandon_downloads(end_time);
  view_meter_.abandon_deliveries(session_.get_time());
  if (session_.has_client()) session_.get_client().close();
  session_.close_write_gap();
}

void Bot::log_in(MonotonicTime time) {
  if (stays_offline_) return;
  // The same key has signed the operator's token, so signing does not fail.
  ClientOptions options =
      session_.get_environment().access.make_bot_options(session_.get_player_id()).value();
  options.observer = this;
  options.frame_parser = this;
  // Only a scenario's plan_flight actions have plans.
  options.plans_flights = false;
  // A client without redirects keeps to its first choice, and those of a site should share scenes.
  if (!options.follows_redirects) {
    const size_t site_rank = session_.get_bot().site_index / session_.get_plan().part.count;
    options.addresses = {options.addresses[site_rank % options.addresses.size()]};
  }
  if (!writer_) options.focus = pilot_.get_focus();
  // A stalled reader must not rescue itself by reconnecting.
  if (has_stall_step(session_.get_cohort())) options.silence_timeout = 24h;
  landing_meter_.on_login_start(time);
  session_.start_client(std::move(options), *this);
}

void Bot::log_out(MonotonicTime time) {
  pilot_.stop_activity(time);
  session_.set_online(false);
  if (downloader_) downloader_->abandon_downloads(time);
  send_logout_when_idle();
}

void Bot::leave_game(MonotonicTime time) {
  stays_offline_ = true;
  if (session_.is_online())
    return pilot_.run_when_ready(time, std::bind_front(&Bot::log_out, this));
  if (session_.has_client() && !is_logging_out_) session_.get_client().close();
}

// The next account of a group's member starts where the group did, and catches up.
void Bot::change_account() {
  session_.select_next_account();
  pilot_.on_account_change();
  vessel_actions_.reset_removable_vessels();
  if (session_.get_cohort().subspace_count > 0)
    group_moves_.schedule_rejoin(session_.get_client().get_subspace());
}

// A logout would leave the outcome of unanswered requests unknown. One that is due right after a
// login would also cut off that login's landing, which then counts as unanswered.
void Bot::send_logout_when_idle() {
  Client& client = session_.get_client();
  is_logging_out_ = !client.is_closed();
  const bool awaits_landing =
      is_logging_out_ && !stays_offline_ && landing_meter_.is_login_pending();
  if (client.get_unanswered_count() == 0 && !awaits_landing) {
    client.send(v1::Logout());
    return;
  }
  session_.schedule_task(session_.get_time() + kLogoutPollInterval,
                         [this](MonotonicTime) { send_logout_when_idle(); });
}

void Bot::start_playing() {
  if (!session_.is_online()) {
    session_.set_online(true);
    if (!writer_) join_channels(session_);
  }
  if (!std::exchange(has_started_, true)) {
    ++session_.get_meter().get_progress().started_count;
    schedule_action(session_.get_time());
    tour_.start_tour();
  }
  if (writer_) return writer_->start_writing();
  pilot_.start_flying();
}

// The actions of all kinds together form one Poisson process.
void Bot::schedule_action(MonotonicTime previous_time) {
  const auto& rates = session_.get_cohort().actions_per_hour.values;
  const double total_rate = std::reduce(rates.begin(), rates.end());
  if (total_rate == 0) return;
  const double delay_s = std::min(session_.get_random().draw_exponential(3600 / total_rate), 1e8);
  session_.schedule_task(previous_time + to_duration(delay_s), [this, &rates](MonotonicTime time) {
    schedule_action(time);
    const auto action = static_cast<Action>(session_.get_random().draw_weighted_index(rates));
    if (action == Action::kChat) return run_action(action, time);
    pilot_.run_when_ready(time, std::bind_front(&Bot::run_action, this, action));
  });
}

void Bot::run_action(Action action, MonotonicTime time) {
  switch (action) {
    case Action::kLaunch:
      return vessel_actions_.launch_vessel(time);
    case Action::kRemove:
      return vessel_actions_.remove_oldest_vessel(time);
    case Action::kDock:
      return vessel_actions_.dock_at_station(time);
    case Action::kTrade:
      return vessel_actions_.trade_at_station(time);
    case Action::kSearch:
      return search_vessels(session_, pilot_.get_site(), time);
    case Action::kPlanFlight:
      return vessel_actions_.launch_planned_vessel(time);
    case Action::kAttachModule:
      return vessel_actions_.attach_module(time);
    case Action::kPurchase:
      return vessel_actions_.purchase_at_station(time);
    case Action::kChangeDefinition:
      return vessel_actions_.change_definition(time);
    case Action::kGetDefinition:
      return vessel_actions_.fetch_definition(time);
    case Action::kChangeFocus:
      return pilot_.toggle_focus(time);
    case Action::kChat:
      return send_chat_message(session_, time);
    case Action::kLogin:
      return log_out(time);
    case Action::kSync: {
      v1::Sync sync;
      sync.set_at_or_after_time((session_.get_client().get_stamp() + kMinSyncJump).value);
      return pilot_.start_sync(std::move(sync), time);
    }
    case Action::kCount:
      return;
  }
}

void Bot::schedule_step(const Step& step, MonotonicTime time) {
  if (step.kind == StepKind::kSplit) group_moves_.schedule_split(step, time);
  if (step.kind == StepKind::kGather) group_moves_.schedule_gather(step, time);
  time += to_duration(session_.get_random().draw_fraction() * step.spread_s);
  if (step.kind == StepKind::kLogout)
    return session_.schedule_task(time, std::bind_front(&Bot::leave_game, this));
  pilot_.schedule_when_ready(time, std::bind_front(&Bot::run_step, this, std::cref(step)));
}

void Bot::run_step(const Step& step, MonotonicTime time) {
  if (step.activity) pilot_.set_activity_mix(*step.activity);
  if (step.kind == StepKind::kSetActivity) {
    pilot_.start_next_activity(time);
  } else if (step.kind == StepKind::kStall) {
    network_.stall_connections();
  } else if (step.kind == StepKind::kSetTradeRate) {
    trader_.set_rate(step.trades_per_second, time);
  } else if (step.kind == StepKind::kSwitchCraft) {
    const Plan& plan = session_.get_plan();
    Random crew_random = plan.make_crew_random(session_.get_bot(), step);
    const std::string& region = step.regions[crew_random.draw_index(step.regions.size())];
    pilot_.switch_craft(plan.list_site_indexes(region).front(), time);
  } else if (step.kind == StepKind::kSync) {
    v1::Sync sync;
    sync.set_subspace_name(step.event);
    std::optional<uint32_t> site_index;
    if (step.moves_to_hot_station) site_index = session_.get_plan().get_hot_site_index();
    pilot_.start_sync(std::move(sync), time, site_index);
  }
}

void Bot::on_welcome(const v1::Welcome& welcome) {
  session_.get_environment().near_set_size = welcome.settings().near_set_size();
  if (welcome.is_resumed()) session_.get_meter().add_count(Counter::kResumedLogins);
  session_.get_environment().exact_retention =
      Milliseconds(welcome.settings().exact_retention_ms());
  if (!is_logging_out_ && (!welcome.is_resumed() || !session_.is_online())) start_playing();
}

void Bot::on_clock_change(const Clock&) {
  session_.get_meter().publish_subspace(session_.get_bot().index,
                                        session_.get_client().get_subspace());
}

void Bot::on_view_update(const v1::ViewUpdate& update) {
  const Client& client = session_.get_client();
  const SubspaceId subspace = client.get_subspace();
  if (!client.is_warping()) {
    const ClusterTime stated_time(client.get_time().value - subspace.value);
    session_.get_environment().cluster_time.add_sample(stated_time, frame_time_);
  }
  const std::span<const VersionPointer> versions = session_.get_environment().decoding.versions;
  view_meter_.measure_update(update, versions,
                             {.now = frame_time_,
                              .time = client.get_time(),
                              .subspace = subspace,
                              .own_ship = session_.get_ship(),
                              .focus_motion = pilot_.get_focus_motion(),
                              .near_set_size = session_.get_environment().near_set_size,
                              .exact_retention = session_.get_environment().exact_retention,
                              .is_warping = client.is_warping(),
                              .clock_offset = session_.get_environment().clock_offset});
  landing_meter_.on_view_update(update, frame_time_);
  if (downloader_) downloader_->on_view_update(versions, frame_time_);
  if ((update.is_landing() || landing_meter_.is_view_complete()) && !client.is_warping())
    pilot_.on_landing();
}

void Bot::on_chat_message(const v1::ChatMessage& message) {
  measure_chat_message(session_, message);
}

void Bot::on_connection_lost(const v1::Error&) {
  session_.get_meter().add_count(Counter::kLostConnections);
  landing_meter_.on_connection_lost(frame_time_);
}

void Bot::on_close(const v1::Error&) {
  const MonotonicTime now = session_.get_time();
  session_.get_meter().publish_subspace(session_.get_bot().index, SubspaceId());
  session_.set_online(false);
  pilot_.stop_activity(now);
  landing_meter_.abandon_waits(now);
  view_meter_.abandon_deliveries(now);
  if (stays_offline_) return;
  if (std::exchange(is_logging_out_, false)) change_account();
  schedule_login(now + kOfflineDuration);
}

void Bot::on_connection_open(uint64_t number, std::string_view address) {
  newest_connection_number_ = number;
  if (observer_ != nullptr) observer_->on_connection_open(number, address);
}

void Bot::on_frame_sent(uint64_t number, const v1::ClientFrame& frame, std::string_view bytes) {
  if (observer_ != nullptr) observer_->on_frame_sent(number, frame, bytes);
}

void Bot::on_frame_received(uint64_t number, const v1::ServerFrame& frame, std::string_view bytes) {
  frame_time_ = session_.get_time();
  session_.get_meter().add_count(Counter::kFrames);
  session_.get_meter().add_count(Counter::kReceivedBytes, bytes.size());
  // A move to another node ends the older connection, and refuses nothing.
  if (frame.has_disconnect() && !is_logging_out_ && number == newest_connection_number_) {
    session_.get_meter().record_refusal(frame.disconnect().code());
    if (frame.disconnect().code() == v1::OVERLOADED) landing_meter_.on_login_refused();
  }
  if (observer_ != nullptr) observer_->on_frame_received(number, frame, bytes);
}

StatusOr<v1::ServerFrame*> Bot::parse_frame(std::string_view bytes,
                                            StackMessage<v1::ServerFrame>& storage) {
  prefetch_state(0);
  prefetch_state(1);
  return view_decoder_.decode_frame(bytes, storage);
}

// The bot has left the cache since its last frame. This overlaps the misses on all its members.
void Bot::prefetch_state(int level) const {
  if (level == 0) return prefetch_object(this);
  prefetch_bytes(observer_, kPrefetchedObserverBytes);
  if (session_.get_client().get_unanswered_count() == 0) return;
  session_.get_client().prefetch_oldest_request();
  session_.get_acknowledged_updates().prefetch_header();
}

void Bot::on_connection_close(uint64_t number, const v1::Error& reason) {
  if (observer_ != nullptr) observer_->on_connection_close(number, reason);
}

}  // namespace subspace::bench
