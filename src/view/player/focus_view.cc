#include "view/player/focus_view.h"

#include <algorithm>

#include "common/path_counter.h"
#include "model/vessel_update.h"

namespace subspace {
namespace {

// A vessel of the view may have drifted this far past its boundary since the last pass.
constexpr double kJumpReachFactor = 1.1;
// A landing that waits for the feeds notices this late that its focus has gone.
constexpr Milliseconds kMaxLandingIdleTime = 3s;
// Bounds what a shard that stalls again and again costs in changes of table.
constexpr Milliseconds kMinMergeDelay = 5s;

bool awaits_object_store(const CursorTable& cursors) {
  return std::ranges::any_of(cursors.get_rows(), [](const CursorTable::Row& row) {
    return row.state == CursorTable::RowState::kMissing && row.vessel->has_cold_fetch;
  });
}

}  // namespace

FocusView::FocusView(ViewContext& context, const ViewerHost& host, const v1::Focus& focus,
                     ViewOwner& owner)
    : visible_(owner),
      context_(context),
      table_waiter_([this, &owner] {
        if (!is_refreshing_ && !is_idle()) owner.request_refresh();
      }),
      lease_(context, owner),
      host_(host),
      focus_vessel_(focus.vessel_id()),
      target_vessel_(focus.target_id()),
      barrier_waiter_([&owner] { owner.request_refresh(); }),
      permit_([&owner] { owner.request_refresh(); },
              [this] { return table_ && awaits_object_store(table_->get_cursors()); }) {
  if (focus.has_surface_point()) surface_point_ = make_surface_motion(focus.surface_point());
}

FocusView::~FocusView() {
  if (table_) table_->get_viewers().remove_viewer(host_);
}

void FocusView::begin_landing(LandingQueue& queue, const Subscription* origin) {
  renew_barrier();
  if (permit_.get_queue() == nullptr)
    permit_.enter_queue(queue, origin != nullptr ? origin->id : focus_vessel_.value);
}

void FocusView::renew_barrier() {
  barrier_waiter_.unlink();
  landing_ = std::make_unique<Landing>(Landing{context_.barriers.get_next_barrier_id()});
}

bool FocusView::acquire_permit() {
  if (!landing_ || permit_.get_queue() == nullptr) return true;
  const Subscription* large_scene = lease_.find_large_scene();
  has_large_scene_ = large_scene != nullptr;
  if (has_large_scene_ && permit_.get_queue() != &context_.large_landings)
    permit_.enter_queue(context_.large_landings, large_scene->id);
  return !permit_.is_waiting();
}

// Such a landing costs nothing, or a backlog of them would take the time that could clear it.
bool FocusView::is_awaiting_feeds() const {
  return landing_ && (is_selection_exact_ ? barrier_waiter_.is_linked()
                                          : !is_covered() && lease_.is_awaiting_successor());
}

void FocusView::refresh(const RefreshRequest& request) {
  if (landing_ && (request.depth == RefreshDepth::kPrompt ||
                   (is_awaiting_feeds() && request.time < landing_->idle_until))) {
    return;
  }
  is_refreshing_ = true;
  if (follow_scene(request)) {
    is_selection_exact_ = pending_pass_ == PendingPass::kNone && table_->is_exact() && is_covered();
    if (landing_) check_landing();
    change_count_ = table_->get_change_count();
    if (!table_waiter_.is_linked()) table_->get_change_signal().add_waiter(table_waiter_);
  }
  is_refreshing_ = false;
}

void FocusView::prefetch_pass() const {
  prefetch_object(this);
  visible_.prefetch_all_entries();
  table_->prefetch_pass(anchor_row_);
}

// The successor of an update has its attributes and its pair time, so it reveals nothing else. A
// jump is left to the feed, because the selection has to follow it.
void FocusView::offer_update(const VesselUpdate& update, uint64_t sequence) {
  if (update.vessel != focus_vessel_ || focus_row_ == kNoRow) return;
  const HeldVersion* base = visible_.find_base(focus_row_, sequence);
  if (base == nullptr || base->vessel != update.vessel || base->is_event ||
      !is_continuation(context_.system, base->motion, update.motion, get_min_jump(get_reach()))) {
    return;
  }
  HeldVersionPtr version = context_.cache.get_decoder().make_successor(*base, update);
  version->log_time = host_.get_log_time();
  visible_.add_early_version(focus_row_, std::move(version));
}

bool FocusView::follow_scene(const RefreshRequest& request) {
  // Only a table of the player's own subspace can be followed for a while longer.
  const bool keeps_table = request.depth == RefreshDepth::kPrompt && table_ &&
                           table_->get_subspace() == request.subspace;
  // This repeats only if the pass lost the focus, or acquired a scene that is already loaded.
  do {
    if (!acquire_permit()) return false;
    if (!keeps_table || lease_.get_scene() != table_->get_scene()) {
      lease_.adopt_successor();
      if (!fits_table(request)) change_table(request);
    }
    update_table(request);
    follow_table(request.depth == RefreshDepth::kExact);
    is_table_change_due_ = lease_.poll_successor() || (keeps_table && !fits_table(request));
  } while (lease_.get_scene() != table_->get_scene() || (is_table_change_due_ && !keeps_table));
  return true;
}

Milliseconds FocusView::get_log_time_skew(const RefreshRequest& request) const {
  const ViewerGroup& viewers = table_->get_viewers();
  if (viewers.get_size() == 1) return 0ms;
  return std::max(request.log_time - viewers.get_min_log_time(), 0ms);
}

bool FocusView::fits_table(const RefreshRequest& request) const {
  return table_ && table_->get_scene() == lease_.get_scene() &&
         table_->get_subspace() == request.subspace &&
         get_log_time_skew(request) <= table_->get_max_log_time_skew() && !has_older_table(request);
}

// A stall of one shard divides a table's viewers. They gather again once it is over.
bool FocusView::has_older_table(const RefreshRequest& request) const {
  if (!table_->is_duplicate() || request.time < table_change_time_ + kMinMergeDelay ||
      request.depth != RefreshDepth::kDue || landing_ || !request.subspace)
    return false;
  const std::shared_ptr<SceneTable> table =
      SceneTable::find_table(*table_->get_scene(), *request.subspace, request.log_time);
  return table && table != table_;
}

void FocusView::change_table(const RefreshRequest& request) {
  const SubscriptionPtr& scene = lease_.get_scene();
  std::shared_ptr<SceneTable> table;
  if (scene && request.subspace)
    table = SceneTable::find_table(*scene, *request.subspace, request.log_time);
  if (table) {
    SUBSPACE_COUNT_PATH("scene_table_shared");
  } else if (table_ && table_->get_scene() == scene && table_->get_viewers().get_size() == 1 &&
             table_->get_time() <= request.time) {
    return table_->set_subspace(request.subspace);
  } else {
    table =
        std::make_shared<SceneTable>(context_, scene, request.subspace, request.time, degradation_);
  }
  // The view must not step back behind the events, updates and departures that it has shown.
  table->advance_time(std::max(table->get_time(), time_));
  if (table->get_tick_count() == 0) {
    table->run_tick();
  } else if (!landing_) {
    table->update_all_rows();
  }
  visible_.move_to_table(*table);
  filter_.require_pass();
  if (table_) table_->get_viewers().remove_viewer(host_);
  table->get_viewers().add_viewer(host_);
  table_waiter_.unlink();
  table_ = std::move(table);
  table_change_time_ = request.time;
  tick_count_ = table_->get_tick_count();
  jump_count_ = table_->get_jump_count();
  event_revision_ = table_->get_cursors().get_event_revision();
  visible_.mark_changed_entries();
  pending_pass_ = PendingPass::kOnceExact;
}

// A shared table follows its slowest viewer, so that all of them may be shown what it holds.
void FocusView::update_table(const RefreshRequest& request) {
  const bool is_exact = request.depth == RefreshDepth::kExact;
  const UniverseTime time =
      std::max(table_->get_time(), request.time - (is_exact ? 0ms : get_log_time_skew(request)));
  table_->advance_time(time);
  lead_ = request.time - time;
  time_ = std::min(request.time, time);

  const Milliseconds early =
      request.frame_interval / static_cast<int64_t>(table_->get_viewers().get_size());
  const UniverseTime tick_time = table_->get_next_tick_time();
  const Milliseconds max_early = (tick_time - table_->get_last_tick_time()) / 2;
  const bool has_due_correction = request.log_time + early >= table_->get_correction_deadline();
  const Milliseconds advance = has_due_correction ? std::max(early, lag::kMaxTickAdvance) : early;
  if (request.depth != RefreshDepth::kPrompt && time + std::min(advance, max_early) >= tick_time) {
    table_->run_tick();
  } else if (is_exact) {
    table_->update_all_rows();
  }
  if (request.log_time + early >= table_->get_correction_deadline()) table_->apply_corrections();
}

void FocusView::follow_table(bool is_exact_refresh) {
  const CursorTable& cursors = table_->get_cursors();
  // Far versions go out with the pass that tells whether they are still far.
  if (is_exact_refresh || (tick_count_ != table_->get_tick_count() && !is_behind_table())) {
    prefetch_pass();
    tick_count_ = table_->get_tick_count();
    pending_pass_ = PendingPass::kNow;
    visible_.mark_changed_entries();
    event_revision_ = cursors.get_event_revision();
  }
  // A pass may add rows, and the rows that it makes near may jump when they advance.
  while (true) {
    if (event_revision_ != cursors.get_event_revision())
      visible_.mark_events_after(std::exchange(event_revision_, cursors.get_event_revision()));
    visible_.advance_near_rows();
    if (pending_pass_ == PendingPass::kNone && jump_count_ != table_->get_jump_count()) {
      if (!follow_jumps()) pending_pass_ = PendingPass::kOnceExact;
      jump_count_ = table_->get_jump_count();
      continue;
    }
    // Until it has landed, a view shows nothing of a table that is ahead of the player.
    if (pending_pass_ == PendingPass::kNone || (is_behind_table() && !landing_) ||
        (pending_pass_ == PendingPass::kOnceExact && !table_->is_exact())) {
      return;
    }
    run_relevancy_pass();
    jump_count_ = table_->get_jump_count();
    pending_pass_ = cursors.is_exact() ? PendingPass::kNone : PendingPass::kOnceExact;
  }
}

// This also runs while the table is inexact or ahead, when the result is withheld from the player.
bool FocusView::follow_jumps() {
  if (!has_focus_ || !lease_.covers_focus() || visible_.may_have_lost_rows()) return false;
  const PositionTable& positions = table_->get_positions();
  const std::optional<std::span<const Jump>> jumps = positions.find_jumps_after(jump_count_);
  if (!jumps) return false;
  const Offset centre = get_focus_offset();
  const double limit_m = kJumpReachFactor * filter_.get_outer_distance() + 1;
  for (const auto& [row, origin] : *jumps) {
    if (row == focus_row_ || row == anchor_row_ || row == target_row_) return false;
    const float squared_distance =
        get_squared_distance(positions.get_positions()[row].offset, centre);
    if (std::min(squared_distance, get_squared_distance(origin, centre)) > limit_m * limit_m)
      continue;
    if (!get_cut_distance()) return false;
    const uint32_t index = visible_.find_or_add_entry(row);
    const auto changes = filter_.apply_jump(row, squared_distance, visible_.is_relevant(index));
    if (!changes || get_reach() > lease_.get_covered_reach()) return false;
    SUBSPACE_COUNT_PATH("jump_applied_without_pass");
    for (const auto [changed_row, relevance] : *changes)
      visible_.set_relevance(changed_row == row ? index : visible_.find_or_add_entry(changed_row),
                             relevance);
  }
  return true;
}

Offset FocusView::get_focus_offset() {
  const PositionTable& positions = table_->get_positions();
  return surface_point_ ? positions.locate_landed(*surface_point_).offset
                        : positions.get_positions()[anchor_row_].offset;
}

void FocusView::run_relevancy_pass() {
  ++context_.statistics.relevancy_pass_count;
  if (focus_vessel_ != VesselId()) {
    focus_row_ = table_->require_vessel(focus_vessel_, focus_row_);
    anchor_row_ = require_anchor(focus_row_);
  }
  const std::optional<MotionSample> focus = sample_focus();
  if (!focus && !table_->get_cursors().is_exact()) return;
  has_focus_ = focus.has_value();
  degradation_ = table_->get_degradation();
  has_large_scene_ = table_->is_large();
  tick_time_ = table_->get_last_tick_time();
  is_tick_settled_ = table_->is_tick_settled();
  if (!has_focus_) {
    filter_ = {};
    visible_.set_relevant_rows({}, true);
    return lease_.release_scenes();
  }
  if (target_vessel_ != VesselId()) {
    target_row_ = table_->require_vessel(target_vessel_, target_row_);
    require_anchor(target_row_);
  }
  if (table_->get_scene()) select_vessels();
  lease_.follow_focus(*focus, get_reach(), lag::get_tick_interval(get_far_lag(degradation_)));
}

RowIndex FocusView::require_anchor(RowIndex row) {
  const HeldVersionPtr& version = table_->get_cursors().get_rows()[row].version;
  return version && version->is_docked ? table_->require_vessel(version->get_host()) : row;
}

std::optional<MotionSample> FocusView::sample_focus() const {
  if (surface_point_) return sample_reference(context_.system, *surface_point_, table_->get_time());
  if (anchor_row_ == kNoRow) return std::nullopt;
  const HeldVersionPtr& version = table_->get_cursors().get_rows()[anchor_row_].version;
  if (!version || !version->has_position()) return std::nullopt;
  const MotionSample sample = version->get_sample(context_.system, table_->get_time());
  // No scene can have its centre beyond kMaxDistanceM.
  if (sample.location.is_crashed || norm(sample.location.state.position) > kMaxDistanceM)
    return std::nullopt;
  return sample;
}

void FocusView::select_vessels() {
  absl::InlinedVector<RowIndex, 4> pinned_rows;
  if (anchor_row_ != kNoRow) {
    pinned_rows.push_back(anchor_row_);
    for (const RowIndex row : table_->list_visitors(anchor_row_)) pinned_rows.push_back(row);
  }
  if (target_row_ != kNoRow && std::ranges::count(pinned_rows, target_row_) == 0)
    pinned_rows.push_back(target_row_);
  const PositionTable& positions = table_->get_positions();
  const RelevancyQuery query{get_focus_offset(),
                             static_cast<double>(context_.settings.view_radius_m()),
                             get_view_quality(context_.settings, degradation_), pinned_rows,
                             positions.get_offset_blocks()};
  if (filter_.can_skip_pass(positions.get_positions(), positions.get_moving_count(), query)) {
    return table_->record_relevancy_pass(get_reach(), visible_.get_entry_count());
  }
  const RowRelevances rows = filter_.run_pass(positions.get_positions(), query);
  // Between the rare ticks of a degraded view, every row would become near.
  visible_.set_relevant_rows(
      rows, pending_pass_ == PendingPass::kNow || degradation_ != Degradation::kNone);
  table_->record_relevancy_pass(get_reach(), rows.size());
}

void FocusView::check_landing() {
  landing_->idle_until = time_ + kMaxLandingIdleTime;
  barrier_waiter_.unlink();
  const auto confirm = [this](Subscription& subscription) {
    if (context_.barriers.confirm_subscription(subscription, landing_->barrier_id, barrier_waiter_))
      return true;
    landing_->awaited_subscription = subscription.shared_from_this();
    return false;
  };
  // A scene passes its barrier after it has loaded, and the watches wait to share that barrier.
  const SubscriptionPtr& scene = table_->get_scene();
  bool is_confirmed = scene ? confirm(*scene) : is_selection_exact_;
  if (scene || is_selection_exact_)
    table_->visit_watches([&](Subscription& watch) { is_confirmed &= confirm(watch); });
  if (is_confirmed && !landing_->barrier_time)
    landing_->barrier_time = context_.feeds.get_max_log_time();
  const std::optional<ClusterTime> blocked = table_->get_cursors().get_blocked_pair_time();
  landing_->is_assembled =
      is_confirmed && is_selection_exact_ && (!blocked || blocked > landing_->barrier_time);
  if (landing_->is_assembled) permit_.leave_queue();
}

ClusterTime FocusView::get_low_watermark_deadline() const {
  const auto blocked = table_ ? table_->get_cursors().get_blocked_pair_time() : std::nullopt;
  return blocked ? *blocked + lag::kMaxLowWatermarkDelay : kEndOfClusterTime;
}

UniverseTime FocusView::get_due_time() const {
  if (is_idle()) return permit_.is_waiting() ? kEndOfTime : landing_->idle_until;
  if (is_behind_table()) return time_ - lead_;
  if (!table_ || is_table_change_due_ || change_count_ != table_->get_change_count())
    return kDistantPast;
  return std::min({table_->get_next_tick_time(), table_->get_cursors().get_event_time(),
                   visible_.get_output_time()}) +
         lead_;
}

UniverseTime FocusView::get_deferred_work_time() const {
  if (!table_ || is_table_change_due_) return kDistantPast;
  return table_->get_next_tick_time() + std::max(lead_, 0ms);
}

ClusterTime FocusView::get_correction_deadline() const {
  return table_ && !is_idle() ? table_->get_correction_deadline() : kEndOfClusterTime;
}

}  // namespace subspace
