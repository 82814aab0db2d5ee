#include "view/view_assembly.h"

namespace subspace {
namespace {

// A new version that moves the focus by more than this fraction of the view's reach changes the
// view at once.
constexpr double kJumpFraction = 0.005;

HeldVersionPtr make_surface_version(const v1::SurfacePoint& point) {
  return std::make_shared<const HeldVersion>(
      HeldVersion{.motion = {.position_mm = {point.x_mm(), point.y_mm(), point.z_mm()},
                             .body = BodyId(point.body_id()),
                             .is_landed = true}});
}

}  // namespace

ViewAssembly::ViewAssembly(ViewContext& context, const v1::Focus& focus,
                           RefreshSchedule::EarlierCallback on_due_earlier)
    : context_(context),
      focus_vessel_(focus.vessel_id()),
      target_vessel_(focus.target_id()),
      schedule_(context.loop.generate_random(), std::move(on_due_earlier)),
      lease_(context, schedule_),
      candidates_(context, schedule_),
      focus_version_(focus.has_surface_point() ? make_surface_version(focus.surface_point())
                                               : nullptr),
      bounds_{.radius_m = static_cast<double>(context.settings.view_radius_m())},
      horizon_waiter_([this] { schedule_.request_refresh(); }),
      barrier_waiter_([this] { schedule_.request_refresh(); }) {}

void ViewAssembly::begin_landing() {
  landing_ = Landing{.barrier_id = context_.barriers.get_next_barrier_id()};
  schedule_.set_due_time(kDistantPast);
}

void ViewAssembly::apply_events(UniverseTime time) {
  for (auto& [vessel, candidate] : candidates_.get_candidates()) {
    if (!candidate->is_dormant(time) && candidate->cursor.may_pass_event(time)) {
      candidate->motion_due_time = kDistantPast;
      candidates_.note_candidate(*candidate, time);
      schedule_.set_due_time(kDistantPast);
    }
  }
  refresh(time);
}

void ViewAssembly::survey_vessels(UniverseTime time) {
  full_survey_time_ = selection_time_ = kDistantPast;
  run_refresh(time);
}

void ViewAssembly::stage_changes(ViewWriter& writer, bool allows_pair_changes) {
  candidates_.stage_changes(writer, allows_pair_changes, bounds_.cut_distance_m);
}

void ViewAssembly::run_refresh(UniverseTime time) {
  SUBSPACE_CHECK(time >= time_);
  time_ = time;
  locate_focus();
  if (!has_focus()) lease_.release_scenes();
  lease_.adopt_successor();
  // A pass repeats only if it acquired a scene that is already loaded.
  do {
    if (candidates_.follow_scene(lease_.get_scene()) ||
        schedule_.get_survey_time(lease_.get_due_time()) <= time) {
      selection_time_ = kDistantPast;
    }
    evaluate_due_candidates();
    if (selection_time_ > time) break;
    // New bounds can make more distances due. Each is measured at most once, so this ends.
    while (selection_time_ <= time) {
      select_view();
      evaluate_due_candidates();
    }
    if (has_focus()) lease_.follow_focus(*focus_sample_, bounds_.get_reach());
  } while (lease_.adopt_successor());

  summary_ = candidates_.summarize_cursors(time);
  summary_.is_exact &= is_covered();
  if (landing_) check_landing();
  lease_.await_changes();
  if (summary_.blocked_pair_time) {
    context_.feeds.await_horizon(*summary_.blocked_pair_time, horizon_waiter_);
  }
  schedule_.set_due_time(std::min({candidates_.get_due_time(), full_survey_time_, selection_time_,
                                   schedule_.get_survey_time(lease_.get_due_time())}));
}

void ViewAssembly::locate_focus() {
  const HeldVersionPtr previous = focus_version_;
  if (focus_vessel_ != VesselId()) {
    const Candidate& anchor = require_anchor(focus_vessel_);
    const HeldVersionPtr& version = anchor.cursor.get_version();
    // While a new host is being fetched, the focus keeps its last motion.
    if (version && version->has_position()) {
      focus_version_ = version;
    } else if (anchor.cursor.is_exact()) {
      focus_version_ = nullptr;
    }
  }

  const bool had_focus = has_focus();
  focus_sample_.reset();
  if (focus_version_) focus_sample_ = focus_version_->get_sample(context_.system, time_);
  // No scene can have its centre beyond kMaxDistanceM.
  if (has_focus() && (focus_sample_->location.is_crashed ||
                      norm(focus_sample_->location.state.position) > kMaxDistanceM)) {
    focus_sample_.reset();
  }

  bool has_jumped = had_focus != has_focus();
  if (had_focus && has_focus() && previous->motion != focus_version_->motion) {
    const Separation step(context_.system, previous->get_sample(context_.system, time_),
                          *focus_sample_);
    has_jumped = step.get_distance() > kJumpFraction * bounds_.get_reach();
    full_survey_time_ = std::min(full_survey_time_, schedule_.get_survey_time(time_));
  }
  if (has_jumped) full_survey_time_ = kDistantPast;
}

Candidate& ViewAssembly::require_anchor(VesselId vessel) {
  Candidate* anchor = &candidates_.require_vessel(vessel, time_, true);
  advance_cursor(*anchor);
  if (const VesselId host = anchor->get_host(); host != VesselId()) {
    anchor = &candidates_.require_vessel(host, time_, true);
    advance_cursor(*anchor);
  }
  return *anchor;
}

void ViewAssembly::advance_cursor(Candidate& candidate) {
  VesselCursor& cursor = candidate.cursor;
  const ClusterTime horizon = context_.feeds.get_horizon();
  if (!cursor.is_due(time_, horizon) && !cursor.is_outdated(time_)) return;
  const HeldVersionPtr previous = cursor.get_version();
  const bool has_changed = cursor.advance(context_.cache, time_, horizon);
  cursor.prefetch_versions(context_.cache);
  if (has_changed) {
    candidate.motion_due_time = kDistantPast;
    // Updates change the near set even if no vessel enters or leaves.
    if (++unranked_version_count_ > context_.settings.near_set_size() ||
        bounds_.near_distance_m != kInfiniteDistance) {
      selection_time_ = std::min(selection_time_, schedule_.get_survey_time(time_));
    }
    if (!have_equal_attributes(previous, cursor.get_version())) selection_time_ = kDistantPast;
  }
  if (cursor.get_blocked_pair_time()) selection_time_ = kDistantPast;
  candidates_.note_candidate(candidate, time_);
}

void ViewAssembly::evaluate_due_candidates() {
  const auto evaluate = [this](Candidate& candidate) {
    if (candidate.is_dormant(time_)) return candidates_.note_candidate(candidate, time_);
    evaluate_candidate(candidate);
  };
  if (full_survey_time_ > time_) return candidates_.visit_due_candidates(time_, evaluate);
  full_survey_time_ = kEndOfTime;
  selection_time_ = kDistantPast;
  for (auto& [vessel, candidate] : candidates_.get_candidates()) evaluate(*candidate);
}

void ViewAssembly::evaluate_candidate(Candidate& candidate) {
  advance_cursor(candidate);
  const HeldVersionPtr& version = candidate.cursor.get_version();
  candidate.separation = {};
  if (has_focus() && version && version->has_position()) {
    candidate.separation = {context_.system, *focus_sample_,
                            version->get_sample(context_.system, time_)};
    ++context_.statistics.propagation_count;
  }
  if (candidate.get_host() == VesselId()) {
    const double distance_m = candidate.separation.get_distance();
    const double previous_m = std::exchange(candidate.distance_m, distance_m);
    if ((previous_m <= bounds_.radius_m) != (distance_m <= bounds_.radius_m) ||
        (!candidate.is_pinned && candidate.is_in_view != (distance_m < bounds_.get_reach()))) {
      selection_time_ = kDistantPast;
    }
  }
  schedule_candidate(candidate);
}

void ViewAssembly::schedule_candidate(Candidate& candidate) {
  const UniverseTime expiry =
      candidate.separation.get_expiry(bounds_.get_margin(candidate.separation.get_distance()));
  candidate.motion_due_time = schedule_.get_survey_time(expiry);
  candidate.cursor.set_prompt(bounds_.is_near(candidate, time_));
  candidates_.note_candidate(candidate, time_);
}

void ViewAssembly::select_view() {
  require_dependents();
  candidates_.prune_candidates();
  bounds_ = select_vessels(candidates_.get_candidates(), context_.settings, time_);
  for (auto& [vessel, candidate] : candidates_.get_candidates()) {
    if (candidate->motion_due_time == kDistantPast) {
      candidates_.note_candidate(*candidate, time_);
    } else {
      schedule_candidate(*candidate);
    }
  }
  selection_time_ = kEndOfTime;
  unranked_version_count_ = 0;
}

void ViewAssembly::require_dependents() {
  std::vector<Candidate*> hosts;
  std::vector<VesselId> withheld_visitors;
  for (auto& [vessel, candidate] : candidates_.get_candidates()) {
    candidate->is_required = candidate->is_pinned = false;
    // A new scene omits a docked visitor, but its host lists it only after the horizon has passed.
    const VesselCursor& cursor = candidate->cursor;
    if (candidate->staged && !candidate->is_scene_member() &&
        (cursor.get_blocked_pair_time() || cursor.may_pass_event(time_))) {
      candidates_.require_vessel(vessel, time_, false);
    }
    if (cursor.get_blocked_pair_time()) cursor.append_withheld_visitors(withheld_visitors);
  }
  for (const VesselId vessel : withheld_visitors) candidates_.require_vessel(vessel, time_, false);
  const Candidate* focus_anchor = nullptr;
  if (focus_vessel_ != VesselId()) {
    Candidate& anchor = require_anchor(focus_vessel_);
    anchor.is_pinned = true;
    focus_anchor = &anchor;
  }
  if (target_vessel_ != VesselId() && has_focus()) {
    require_anchor(target_vessel_);
    candidates_.find_candidate(target_vessel_)->is_pinned = true;
  }

  for (auto& [vessel, candidate] : candidates_.get_candidates()) {
    if (candidate->is_dormant(time_) && candidate->get_host() == VesselId()) {
      candidate->separation = {};
      candidate->motion_due_time = kDistantPast;
    }
    candidate->distance_m = candidate->separation.get_distance();
    const HeldVersionPtr& version = candidate->cursor.get_version();
    if (candidate->distance_m <= bounds_.radius_m && version &&
        version->attributes->has_visitors()) {
      hosts.push_back(candidate.get());
    }
  }
  for (const Candidate* host : hosts) require_visitors(*host, host == focus_anchor);
}

void ViewAssembly::require_visitors(const Candidate& host, bool is_pinned) {
  for (const VesselId vessel : host.cursor.get_version()->get_visitors()) {
    Candidate& visitor = candidates_.require_vessel(vessel, time_, false);
    if (visitor.motion_due_time <= time_) evaluate_candidate(visitor);
    if (visitor.get_host() != host.cursor.get_vessel()) continue;
    visitor.distance_m = host.distance_m;
    visitor.is_pinned |= is_pinned;
  }
}

bool ViewAssembly::is_covered() const {
  return !has_focus() ||
         (lease_.covers_focus() && context_.subscriptions.is_loaded(*lease_.get_scene()));
}

void ViewAssembly::check_landing() {
  const auto confirm = [this](const SubscriptionPtr& subscription) {
    return !subscription || context_.barriers.confirm_subscription(
                                *subscription, landing_->barrier_id, barrier_waiter_);
  };

  bool is_confirmed = confirm(lease_.get_scene());
  for (const auto& [vessel, candidate] : candidates_.get_candidates())
    is_confirmed &= confirm(candidate->watch);

  // Before its scene has loaded, a view of a surface point has nothing to confirm.
  if (is_confirmed && is_covered() && !landing_->barrier_time)
    landing_->barrier_time = context_.feeds.get_max_log_time();
  landing_->is_assembled =
      is_confirmed && summary_.is_exact &&
      (!summary_.blocked_pair_time || summary_.blocked_pair_time > landing_->barrier_time);
}

}  // namespace subspace
