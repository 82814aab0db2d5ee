#include "aging/virtual_bot.h"

#include <algorithm>
#include <numeric>

#include "bench/group_moves.h"
#include "bench/update_tag.h"
#include "bench/vessels.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kFirstVirtualBotStream = uint64_t{20} << 32;
// A bot removes as many vessels as it launches, so their number is a random walk. In 30 days that
// would triple the live vessels, whose cost is not that of history.
constexpr size_t kMaxRemovableVessels = 16;

}  // namespace

VirtualBot::VirtualBot(const Plan& plan, const BotPlan& bot, ShardHistory& history,
                       uint64_t& last_serial)
    : plan_(plan),
      cohort_(plan.scenario.cohorts[bot.cohort_index]),
      site_(plan.sites[bot.site_index]),
      history_(history),
      last_serial_(last_serial),
      random_(plan.seed, kFirstVirtualBotStream + bot.index),
      station_distribution_(plan.get_hot_site_index(),
                            plan.scenario.universe.station_zipf_exponent),
      player_(get_player_id(plan, bot)),
      subspace_(bot.subspace),
      flight_(make_initial_flight(plan, bot)) {
  next_action_time_ = now_ + draw_action_delay();
  if (bot.first_move_s) next_move_time_ = now_ + to_milliseconds(*bot.first_move_s);
  const v1::Launch launch = draw_ship_launch(plan.scenario.universe, flight_.get_motion(), random_);
  payload_ = launch.vessel().state().payload();
  ship_ = launch_vessel(launch);
}

void VirtualBot::play_until(ClusterTime time) {
  while (now_ < time) {
    run_activity();
    for (; next_action_time_ <= now_; next_action_time_ = next_action_time_ + draw_action_delay()) {
      run_action(static_cast<Action>(random_.draw_weighted_index(cohort_.actions_per_hour.values)));
    }
    if (next_move_time_ && *next_move_time_ <= now_) {
      advance_clock(kPeriodicJump);
      next_move_time_ = *next_move_time_ + to_milliseconds(3600 / cohort_.moves_per_hour);
    }
  }
}

void VirtualBot::remove_all_vessels() {
  removable_vessels_.push_back(ship_);
  while (!removable_vessels_.empty()) remove_oldest_vessel();
}

Milliseconds VirtualBot::draw_action_delay() {
  const auto& rates = cohort_.actions_per_hour.values;
  const double total_rate = std::max(std::reduce(rates.begin(), rates.end()), 1e-9);
  return to_milliseconds(random_.draw_exponential(3600 / total_rate));
}

void VirtualBot::run_activity() {
  const auto activity = static_cast<Activity>(random_.draw_weighted_index(cohort_.activity.values));
  const Milliseconds duration = to_milliseconds(random_.draw_uniform(cohort_.activity_duration_s));
  const ClusterTime end_time = now_ + std::max(duration, 1ms);
  if (flight_.has_left_site(get_stamp())) {
    flight_.move_to_site(site_, get_stamp());
    append_update();
  }
  if (activity == Activity::kWarping) {
    advance_clock(duration * static_cast<int64_t>(random_.draw_log_uniform(cohort_.warp_rate) - 1));
  } else if (cohort_.updates_per_second[activity] > 0) {
    fly_ship(activity, end_time);
  }
  now_ = end_time;
}

void VirtualBot::fly_ship(Activity activity, ClusterTime end_time) {
  const Milliseconds interval =
      std::max(to_milliseconds(1 / cohort_.updates_per_second[activity]), 1ms);
  const double acceleration_m_s2 = get_acceleration(activity);
  for (now_ = now_ + Milliseconds(random_.draw_index(interval.count())); now_ < end_time;
       now_ = now_ + interval) {
    if (acceleration_m_s2 > 0) {
      flight_.apply_thrust(get_stamp(), acceleration_m_s2, cohort_.burn_turn_rate_rad_s,
                           to_seconds(end_time - now_));
    } else {
      flight_.coast_to(get_stamp());
    }
    append_update();
  }
  now_ = end_time;
  if (acceleration_m_s2 == 0) return;
  flight_.cut_engine(get_stamp());
  append_update();
}

void VirtualBot::append_update() {
  const Milliseconds interval = now_ - std::exchange(previous_update_time_, now_);
  UpdateTag(MonotonicTime(now_ - ClusterTime()), interval,
            SubspaceId(get_stamp().value - now_.value), /*repeated_stamp_count=*/0)
      .write_to(payload_);
  history_.append_update({.vessel = ship_,
                          .motion = flight_.get_motion(),
                          .attitude = flight_.draw_attitude(),
                          .payload = payload_});
}

void VirtualBot::run_action(Action action) {
  const UniverseSpec& universe = plan_.scenario.universe;
  if (action == Action::kLaunch) {
    launch_with_debris();
  } else if (action == Action::kRemove && !removable_vessels_.empty()) {
    remove_oldest_vessel();
  } else if (action == Action::kChangeDefinition) {
    const std::string definition = draw_definition(universe, random_);
    EventDraft draft = draft_event(ship_, v1::WRITE_KIND_CHANGE_DEFINITION);
    draft.set_definition(definition);
    append_draft(std::move(draft));
  } else if (action == Action::kDock || action == Action::kTrade) {
    const Site& station = plan_.sites[station_distribution_.draw_index(random_)];
    const v1::Launch launch = draw_visitor_launch(universe, station.make_motion_at(get_stamp()),
                                                  cohort_.trades_per_visit, random_);
    removable_vessels_.push_front(launch_vessel(launch));
    now_ = now_ + 1s;
    remove_oldest_vessel();
  }
}

void VirtualBot::launch_with_debris() {
  const UniverseSpec& universe = plan_.scenario.universe;
  const Motion motion = draw_launch_motion(site_, get_stamp(), random_);
  const VesselId parent = launch_vessel(draw_ship_launch(universe, motion, random_));
  for (uint32_t index = 0; index < cohort_.debris_per_launch; ++index) {
    const v1::Separate request = draw_separation(universe, cohort_, parent, motion, random_);
    EventDraft draft = draft_event(parent, v1::WRITE_KIND_SEPARATE);
    draft.set_state(request.state());
    EventDraft debris = draft_vessel(request.part(), v1::WRITE_KIND_SEPARATE);
    pair_drafts(draft, debris);
    removable_vessels_.push_back(debris.version.vessel);
    append_draft(std::move(draft));
    append_draft(std::move(debris));
  }
  removable_vessels_.push_back(parent);
  while (removable_vessels_.size() > kMaxRemovableVessels) remove_oldest_vessel();
}

VesselId VirtualBot::launch_vessel(const v1::Launch& launch) {
  EventDraft draft = draft_vessel(launch.vessel(), v1::WRITE_KIND_LAUNCH);
  const VesselId id = draft.version.vessel;
  append_draft(std::move(draft));
  return id;
}

// As in a shard, serials follow the cluster time, so the cluster never repeats one.
EventDraft VirtualBot::draft_vessel(const v1::NewVessel& vessel, v1::WriteKind kind) {
  last_serial_ = std::max<uint64_t>(last_serial_ + 1, now_.value * 64);
  EventDraft draft =
      stamp_draft({.version = {.vessel = make_vessel_id(get_slot(player_), last_serial_)}}, kind);
  draft.attributes.set_name(vessel.name());
  draft.attributes.set_kind(vessel.kind());
  draft.attributes.set_owner_id(player_.value);
  draft.attributes.set_launcher_id(player_.value);
  draft.set_state(vessel.state());
  draft.set_definition(vessel.definition());
  return draft;
}

EventDraft VirtualBot::draft_event(VesselId vessel, v1::WriteKind kind) const {
  const VersionPtr head = history_.find_head(vessel);
  return stamp_draft({.version = *head, .attributes = head->attributes->decode()}, kind);
}

EventDraft VirtualBot::stamp_draft(EventDraft draft, v1::WriteKind kind) const {
  Version& version = draft.version;
  ++version.sequence;
  version.stamp = get_stamp();
  version.write_kind = kind;
  version.actor = player_;
  version.cluster_time = now_;
  version.partner = {};
  version.partner_sequence = 0;
  draft.attributes.set_owner_subspace_id(subspace_.value);
  return draft;
}

void VirtualBot::append_draft(EventDraft draft) {
  if (draft.new_definition != nullptr) {
    history_.store_definition(draft.attributes.definition_hash(), *draft.new_definition);
  }
  history_.append(std::move(draft).make_version());
}

void VirtualBot::remove_oldest_vessel() {
  append_draft(draft_event(removable_vessels_.front(), v1::WRITE_KIND_REMOVE));
  removable_vessels_.pop_front();
}

}  // namespace subspace::bench
