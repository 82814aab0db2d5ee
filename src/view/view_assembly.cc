#include "view/view_assembly.h"

namespace subspace {
namespace {

constexpr double kMaxDeferredStepFraction = 0.01;
// Longer than the delay of a survey.
constexpr Milliseconds kContactLead = 1s;
constexpr Milliseconds kWatchRenewalInterval = 30s;

Motion make_surface_motion(const v1::SurfacePoint& point) {
  return {.position_mm = {point.x_mm(), point.y_mm(), point.z_mm()},
          .body = BodyId(point.body_id()),
          .is_landed = true};
}

}  // namespace

ViewAssembly::ViewAssembly(ViewContext& context, const v1::Focus& focus,
                           RefreshSchedule::Owner& owner)
    : schedule_(owner),
      context_(context),
      candidates_(context, schedule_),
      frame_(context.system),
      lease_(context, schedule_),
      members_(context, schedule_, candidates_),
      focus_vessel_(focus.vessel_id()),
      target_vessel_(focus.target_id()),
      horizon_waiter_([this] { schedule_.request_refresh(); }),
      // Every feed reports progress many times per barrier, and none of that moves a vessel.
      barrier_waiter_([this] { schedule_.request_prompt_refresh(kDistantPast, false, {}); }) {
  if (focus.has_surface_point()) focus_motion_ = make_surface_motion(focus.surface_point());
  schedule_.force_survey();
}

void ViewAssembly::begin_landing() {
  landing_ = std::make_unique<Landing>(Landing{context_.barriers.get_next_barrier_id()});
  schedule_.force_survey();
}

void ViewAssembly::apply_events(UniverseTime time) {
  mark_event_candidates(time);
  const bool may_lack_event = members_.may_lack_event(time);
  if (may_lack_event) schedule_.force_refresh();
  if (may_lack_event || candidates_.has_due_candidates()) run_refresh(time);
}

void ViewAssembly::mark_event_candidates(UniverseTime time) {
  const std::vector<UniverseTime>& entries = schedule_.get_entries();
  for (uint32_t index = 0; index < entries.size(); ++index) {
    if (!schedule_.get_event_flags()[index] || entries[index] > time) continue;
    Candidate& candidate = candidates_.get_candidate(index);
    if (!candidate.is_dormant(time) && candidate.may_pass_event(time))
      candidates_.mark_due(candidate);
  }
}

void ViewAssembly::survey_vessels(UniverseTime time) {
  schedule_.force_survey();
  run_refresh(time);
}

void ViewAssembly::run_refresh(UniverseTime time) {
  SUBSPACE_CHECK(time >= get_time());
  const bool is_requested = schedule_.begin_refresh(time);
  advance_prompt_candidates();
  candidates_.mark_unblocked_candidates();
  const bool is_survey = schedule_.begin_survey_if_due();
  if (is_requested || is_survey || are_dependents_stale_ || candidates_.has_due_candidates())
    update_geometry(is_survey);

  summary_ = candidates_.summarize_cursors();
  summary_.is_exact &= is_covered_ && has_all_members_;
  if (landing_) check_landing();
  if (summary_.blocked_pair_time) {
    context_.feeds.await_horizon(*summary_.blocked_pair_time, horizon_waiter_);
  }
  schedule_.end_refresh();
}

void ViewAssembly::prefetch_prompt_candidates() const {
  for (const VesselCursor* cursor : schedule_.get_prompt_cursors())
    prefetch_bytes(cursor, sizeof(Candidate));
}

void ViewAssembly::prefetch_prompt_versions() const {
  for (const VesselCursor* cursor : schedule_.get_prompt_cursors()) {
    cursor->prefetch_versions();
    schedule_.prefetch_entry(cursor->get_schedule_index());
  }
}

void ViewAssembly::prefetch_survey() const {
  prefetch_object(lease_.get_scene().get());
  prefetch_object(focus_anchor_);
  schedule_.prefetch_entries();
}

void ViewAssembly::advance_prompt_candidates() {
  for (VesselCursor* cursor : schedule_.take_prompt_cursors()) {
    auto& candidate = static_cast<Candidate&>(*cursor);
    const bool is_due = candidate.leave_prompt_list();
    if (!candidate.was_dormant) {
      is_due ? advance_candidate(candidate) : candidate.update_schedule();
    } else if (!candidate.is_dormant(get_time())) {
      candidates_.mark_due(candidate);
    } else if (candidate.first_contact <= get_time() + kContactLead) {
      candidate.request_prompt_refresh(candidate.first_contact, false);
    }
  }
}

void ViewAssembly::advance_candidate(Candidate& candidate) {
  const ClusterTime horizon = context_.feeds.get_horizon();
  if (!candidate.needs_advance(get_time(), horizon)) return;
  const HeldVersionPtr previous = candidate.get_version();
  const bool has_changed = candidate.advance(context_.cache, get_time(), horizon);
  candidate.fetch_ahead(context_.cache);

  const HeldVersion* next = candidate.get_version().get();
  const double max_jump_m = kJumpFraction * candidates_.get_proximities().get_reach();
  if (!have_equal_docking(previous.get(), next)) {
    are_dependents_stale_ = true;
    candidates_.get_proximity(candidate).is_host = next != nullptr && next->has_visitors;
  }
  if (has_changed && !candidate.is_listed_due &&
      (!previous || next == nullptr || previous->has_position() != next->has_position() ||
       previous->is_docked != next->is_docked ||
       !is_continuation(context_.system, previous->motion, next->motion, get_time(), max_jump_m))) {
    candidates_.mark_due(candidate);
  }
  if (candidate.is_blocked()) are_dependents_stale_ |= lacks_withheld_visitor(candidate);
  if (candidate.is_listed_due) return;
  candidate.update_schedule(has_changed ? get_time() : kEndOfTime);
  candidates_.note_candidate(candidate);
}

bool ViewAssembly::lacks_withheld_visitor(const Candidate& host) {
  return std::ranges::any_of(host.get_withheld_visitors(), [&](VesselId vessel) {
    const Candidate* visitor = candidates_.find_candidate(vessel);
    return visitor == nullptr || visitor->is_dormant(get_time());
  });
}

void ViewAssembly::update_geometry(bool is_survey) {
  std::vector<Proximity>& rows = candidates_.get_proximities().get_rows();
  prefetch_object(this);
  if (is_survey) {
    prefetch_bytes(rows.data(), rows.size() * sizeof(Proximity));
    candidates_.mark_surveyed_candidates();
    for (Proximity& row : rows) row.is_active = false;
    members_.request_survey();
    ++context_.statistics.survey_count;
  }
  prefetch_object(lease_.get_scene().get());
  are_dependents_stale_ |= get_time() >= watch_renewal_time_;
  locate_focus(is_survey);
  if (!has_focus_) lease_.release_scenes();
  lease_.adopt_successor();
  // A pass repeats only if it acquired a scene that is already loaded.
  do {
    follow_scene();
  } while (lease_.adopt_successor());
  if (is_survey || candidates_.get_proximities().is_near_set_outdated()) select_near_set();

  is_covered_ = !has_focus_ ||
                (lease_.covers_focus() && context_.subscriptions.is_loaded(*lease_.get_scene()));
  lease_.await_changes();
  schedule_.request_survey(
      std::min(lease_.get_due_time(), frame_.get_shift_expiry(candidates_.get_max_shift())));
}

void ViewAssembly::locate_focus(bool is_survey) {
  const Candidate* previous_anchor = focus_anchor_;
  if (focus_vessel_ != VesselId()) {
    if (!are_dependents_stale_) {
      advance_candidate(*focus_candidate_);
      advance_candidate(*focus_anchor_);
    }
    if (are_dependents_stale_) focus_anchor_ = &require_anchor(focus_vessel_);
    const HeldVersionPtr& version = focus_anchor_->get_version();
    // While a new host is being fetched, the focus keeps its last motion.
    if (version && version->has_position()) {
      focus_motion_ = version->motion;
    } else if (focus_anchor_->is_exact()) {
      focus_motion_.reset();
    }
  }
  const double previous_shift_m = frame_.get_shift();
  const bool is_reset =
      frame_.move_focus(focus_motion_, get_time(), candidates_.get_proximities().get_reach());
  const bool may_have_jumped = focus_anchor_ != previous_anchor ||
                               (focus_anchor_ != nullptr && focus_anchor_->is_listed_due);
  deferred_shift_m_ += frame_.get_shift() - previous_shift_m;
  if (is_survey || is_reset || may_have_jumped) deferred_shift_m_ = 0;
  if (is_reset || may_have_jumped) members_.note_possible_jump();
  if (is_reset) {
    candidates_.visit_candidates([this](Candidate& candidate) { candidates_.mark_due(candidate); });
  }
  are_dependents_stale_ |= std::exchange(has_focus_, frame_.has_focus()) != frame_.has_focus();
}

void ViewAssembly::follow_scene() {
  const ProximityTable& proximities = candidates_.get_proximities();
  const MotionSample* focus = has_focus_ ? &frame_.get_focus() : nullptr;
  do {
    if (members_.follow_scene(lease_.get_scene(), focus, proximities.get_reach())) {
      // A host has to list the visitors that are no longer members.
      mark_event_candidates(get_time());
      are_dependents_stale_ = true;
    }
    settle_view();
  } while (members_.is_too_narrow(proximities.get_reach()));
  has_all_members_ = members_.is_ready();
  if (has_focus_ && has_all_members_) lease_.follow_focus(*focus, proximities.get_reach());
}

// New bounds can make more distances due. No distance changes twice at one time, so this ends.
void ViewAssembly::settle_view() {
  while (true) {
    candidates_.mark_shifted_candidates(frame_.get_shift() - deferred_shift_m_);
    candidates_.examine_due_candidates(
        [this](Candidate& candidate) { examine_candidate(candidate); });
    if (std::exchange(are_dependents_stale_, false)) {
      require_dependents();
    } else if (std::exchange(is_selection_stale_, false)) {
      select_view();
    } else {
      return;
    }
  }
}

void ViewAssembly::examine_candidate(Candidate& candidate) {
  candidate.was_dormant = candidate.is_dormant(get_time());
  if (candidate.was_dormant) return schedule_dormant_candidate(candidate);
  advance_candidate(candidate);
  const HeldVersionPtr& version = candidate.get_version();
  Separation separation;
  if (has_focus_ && version && version->has_position()) {
    separation = frame_.measure_separation(version->get_sample(context_.system, get_time()));
    ++context_.statistics.propagation_count;
  }
  Proximity& proximity = candidates_.get_proximity(candidate);
  proximity.is_visitor = version && version->is_docked;
  proximity.is_active = version && version->is_recent_update(get_time());
  if (!proximity.is_visitor) set_distance(candidate, separation.get_distance());

  // The vessel and the focus may each use up half of the margin.
  const double margin_m = candidates_.get_proximities().get_margin(separation.get_distance()) / 2;
  candidates_.set_max_shift(candidate, frame_.get_shift() + margin_m);
  schedule_candidate(candidate, separation.get_expiry(margin_m));
  candidates_.note_candidate(candidate);
}

void ViewAssembly::schedule_dormant_candidate(Candidate& candidate) {
  set_distance(candidate, kInfiniteDistance);
  candidates_.set_max_shift(candidate, kInfiniteDistance);
  UniverseTime survey_time = candidate.first_contact;
  // Motion reaches the scene before the view, but a launch or a jump reaches both at once.
  if (candidate.is_scene_member() && candidate.may_have_write_at(candidate.first_contact)) {
    survey_time = candidate.first_contact - kContactLead;
  }
  if (survey_time <= get_time()) {
    survey_time = candidate.first_contact;
    candidate.request_prompt_refresh(candidate.first_contact, false);
  }
  schedule_.get_entries()[candidate.get_schedule_index()] = survey_time;
  schedule_.request_survey(survey_time);
}

void ViewAssembly::set_distance(Candidate& candidate, double distance_m) {
  ProximityTable& proximities = candidates_.get_proximities();
  const Proximity& proximity = candidates_.get_proximity(candidate);
  const bool was_in_range = proximities.is_in_range(proximity);
  is_selection_stale_ |= proximities.set_distance(candidate.get_schedule_index(), distance_m);

  const HeldVersionPtr& version = candidate.get_version();
  if (!version || !version->has_visitors) return;
  are_dependents_stale_ |= was_in_range != proximities.is_in_range(proximity);
  if (are_dependents_stale_ || !was_in_range) return;
  for (const VesselId vessel : version->attributes->visitors) {
    const Candidate& visitor = *candidates_.find_candidate(vessel);
    if (visitor.get_host() != candidate.get_vessel()) continue;
    is_selection_stale_ |= proximities.set_distance(visitor.get_schedule_index(), distance_m);
  }
}

void ViewAssembly::schedule_candidate(Candidate& candidate, UniverseTime survey_time) {
  const bool is_near = candidates_.get_proximities().is_near(candidates_.get_proximity(candidate));
  candidate.set_prompt(is_near);
  // Every survey examines a vessel outside the near set, until it is inside or inactive.
  candidate.update_schedule(is_near ? survey_time : get_time());
}

void ViewAssembly::select_view() {
  ProximityTable& proximities = candidates_.get_proximities();
  const double previous_reach_m = proximities.get_reach();
  for (const uint32_t index : candidates_.select_vessels()) {
    Candidate& candidate = candidates_.get_candidate(index);
    candidate.set_shown(proximities.get_rows()[index].is_in_view);
    candidates_.note_candidate(candidate);
  }
  const double step_m = std::abs(proximities.get_reach() - previous_reach_m);
  frame_.add_shift(step_m);
  // Between surveys, a small step would only reveal motion, and that another step.
  if (deferred_shift_m_ > 0 && step_m <= kMaxDeferredStepFraction * previous_reach_m)
    deferred_shift_m_ += step_m;
  // Updates that were small for the previous reach may be jumps for this one.
  if (proximities.get_reach() >= previous_reach_m / 2) return;
  candidates_.mark_surveyed_candidates();
  deferred_shift_m_ = 0;
}

void ViewAssembly::select_near_set() {
  ProximityTable& proximities = candidates_.get_proximities();
  if (!proximities.select_near_set()) return;
  for (uint32_t index = 0; index < proximities.get_rows().size(); ++index) {
    const Proximity& row = proximities.get_rows()[index];
    if (row.is_active && proximities.is_near(row) != candidates_.get_candidate(index).is_prompt())
      schedule_candidate(candidates_.get_candidate(index), kEndOfTime);
  }
}

void ViewAssembly::require_dependents() {
  std::vector<VesselId> docking_vessels;
  std::vector<const Candidate*> hosts;
  ProximityTable& proximities = candidates_.get_proximities();
  for (uint32_t index = 0; Proximity & row : proximities.get_rows()) {
    row.is_pinned = false;
    if (row.is_visitor) row.distance_m = kInfiniteDistance;
    if (row.is_host && proximities.is_in_range(row))
      hosts.push_back(&candidates_.get_candidate(index));
    ++index;
  }
  for (const Candidate* candidate : candidates_.clear_requirements()) {
    // A new scene omits a docked visitor, but its host lists it only after the horizon has passed.
    if (candidate->staged && !candidate->is_scene_member() &&
        (candidate->is_blocked() || candidate->may_pass_event(get_time()))) {
      docking_vessels.push_back(candidate->get_vessel());
    }
  }
  for (const Candidate* candidate : candidates_.get_unsettled_candidates()) {
    if (candidate->is_blocked() && !candidate->was_dormant)
      std::ranges::copy(candidate->get_withheld_visitors(), std::back_inserter(docking_vessels));
  }
  for (const VesselId vessel : docking_vessels) candidates_.require_vessel(vessel, false);

  if (focus_vessel_ != VesselId()) {
    focus_anchor_ = &require_anchor(focus_vessel_);
    focus_candidate_ = candidates_.find_candidate(focus_vessel_);
    candidates_.get_proximity(*focus_anchor_).is_pinned = true;
  }
  if (target_vessel_ != VesselId() && has_focus_) {
    require_anchor(target_vessel_);
    candidates_.get_proximity(*candidates_.find_candidate(target_vessel_)).is_pinned = true;
  }
  for (const Candidate* host : hosts) {
    if (host->get_version() && !host->is_dormant(get_time())) require_visitors(*host);
  }
  candidates_.prune_candidates();
  watch_renewal_time_ = get_time() + kWatchRenewalInterval;
  is_selection_stale_ = true;
}

Candidate& ViewAssembly::require_anchor(VesselId vessel) {
  Candidate* anchor = &candidates_.require_vessel(vessel, true);
  advance_candidate(*anchor);
  if (const VesselId host = anchor->get_host(); host != VesselId()) {
    anchor = &candidates_.require_vessel(host, true);
    advance_candidate(*anchor);
  }
  return *anchor;
}

void ViewAssembly::require_visitors(const Candidate& host) {
  for (const VesselId vessel : host.get_version()->attributes->visitors) {
    Candidate& visitor = candidates_.require_vessel(vessel, false);
    advance_candidate(visitor);
    if (visitor.get_host() != host.get_vessel()) continue;
    Proximity& proximity = candidates_.get_proximity(visitor);
    proximity.distance_m = candidates_.get_proximity(host).distance_m;
    proximity.is_pinned |= &host == focus_anchor_;
  }
}

void ViewAssembly::check_landing() {
  const auto confirm = [this](const SubscriptionPtr& subscription) {
    return !subscription || context_.barriers.confirm_subscription(
                                *subscription, landing_->barrier_id, barrier_waiter_);
  };
  // A scene passes its barrier after it has loaded, and the watches wait to share that barrier.
  bool is_confirmed = is_covered_;
  if (is_covered_) {
    is_confirmed = confirm(lease_.get_scene());
    for (const auto& [vessel, watch] : candidates_.get_watches()) {
      is_confirmed &= (has_focus_ || summary_.is_exact) && confirm(watch);
    }
  }
  if (is_confirmed && !landing_->barrier_time)
    landing_->barrier_time = context_.feeds.get_max_log_time();
  landing_->is_assembled =
      is_confirmed && summary_.is_exact &&
      (!summary_.blocked_pair_time || summary_.blocked_pair_time > landing_->barrier_time);
}

}  // namespace subspace
