#include "view/player/player_viewer.h"

#include <algorithm>
#include <cmath>

#include "model/vessel_update.h"

namespace subspace {
namespace {

// A landing any later than this after the warp's end has another cause.
constexpr Milliseconds kMaxPreloadAge = 2s;
// In universe time.
constexpr Milliseconds kMaxShortWarp = 1min;
// In real time, between two readings of the tracked vessels while the view is suspended.
constexpr Milliseconds kSamplingInterval = 400ms;
constexpr Milliseconds kFrameJitter = 40ms;
// Covers the members that every frame reads.
constexpr size_t kFrameBytes = 256;

RefreshRequest make_request(const Clock& clock, ClusterTime now) {
  RefreshRequest request{.time = clock.get_time(now), .log_time = now};
  if (clock.get_rate(now) == 1) request.subspace = get_subspace_at(request.time, now);
  return request;
}

}  // namespace

PlayerViewer::PlayerViewer(ViewContext& context, ViewerHost& host, ViewerFeatures features)
    : context_(context),
      host_(host),
      clock_(host.get_clock()),
      is_warping_(clock_.is_warping(host.get_log_time())),
      writer_(features),
      alarm_(context.wake_queue, *this),
      completeness_waiter_([this] { alarm_.wake_now(get_scheduling_class()); }) {
  ++context_.statistics.viewer_count;
}

PlayerViewer::~PlayerViewer() { --context_.statistics.viewer_count; }

void PlayerViewer::set_focus(const v1::Focus& focus) {
  if (prepared_) prepared_->needs_new_barrier = true;
  // A client that retries after a timeout must not discard the work done so far.
  if (is_landing() && focus.SerializeAsString() == focus_.SerializeAsString())
    return await_landing();
  focus_ = focus;
  if (is_suspended()) view_.reset();
  start_landing();
}

void PlayerViewer::on_clock_changed() {
  const ClusterTime now = host_.get_log_time();
  const Clock previous = std::exchange(clock_, host_.get_clock());
  // A fast warp can be replaced before update_view() has seen it run.
  const bool has_missed_fast_warp = !is_suspended() && has_begun_fast_warp(previous, now);
  is_warping_ |= clock_.is_warping(now);
  if (prepared_) prepared_->needs_new_barrier |= clock_.rate > 1;
  const uint32_t max_rate = context_.settings.max_view_warp_rate();
  if ((has_missed_fast_warp || previous.get_time(now) != clock_.get_time(now)) &&
      clock_.get_rate(now) <= max_rate) {
    start_landing();
  }
  alarm_.wake_now(get_scheduling_class());
}

void PlayerViewer::set_tracked_vessels(std::span<const VesselId> vessels) {
  ViewOwner& owner = *this;
  tracker_ = vessels.empty() ? nullptr
                             : std::make_unique<Tracker>(context_, owner, vessels,
                                                         get_tracking_time(), tracker_.get());
  request_refresh();
}

void PlayerViewer::prepare_landing(const Clock& clock, const v1::Focus& focus, Task on_assembled) {
  const ClusterTime now = host_.get_log_time();
  const bool is_repeated = prepared_ && prepared_->clock.get_time(now) == clock.get_time(now) &&
                           prepared_->focus.SerializeAsString() == focus.SerializeAsString();
  std::unique_ptr<FocusView> view = is_repeated ? std::move(prepared_->view) : create_view(focus);
  if (is_repeated) {
    view->renew_barrier();
  } else {
    view->mark_for_sync();
    view->begin_landing(context_.sync_landings);
  }
  prepared_.reset(new PreparedLanding{clock, focus, std::move(view), std::move(on_assembled),
                                      TaskScope(context_.loop)});
  prepared_->needs_new_barrier = clock_.is_warping(now);
  alarm_.wake_now(SchedulingClass::kLanding);
}

void PlayerViewer::adopt_prepared_landing() {
  const std::unique_ptr<PreparedLanding> prepared = std::move(prepared_);
  const ClusterTime now = host_.get_log_time();
  clock_ = host_.get_clock();
  is_warping_ = clock_.is_warping(now);
  focus_ = prepared->focus;
  if (is_suspended()) view_.reset();
  start_landing();
  if (prepared->clock.get_time(now) != clock_.get_time(now)) return;
  view_ = std::move(prepared->view);
  if (prepared->needs_new_barrier) await_landing();
}

std::unique_ptr<FocusView> PlayerViewer::create_view(const v1::Focus& focus) {
  ViewOwner& owner = *this;
  return std::make_unique<FocusView>(context_, host_, focus, owner);
}

void PlayerViewer::start_landing() {
  const Milliseconds age = is_suspended() && view_ ? host_.get_time() - view_->get_time() : -1ms;
  if (age < 0ms || age >= kMaxPreloadAge) {
    if (view_ && view_->get_table()) previous_table_ = view_->get_table();
    view_ = create_view(focus_);
  }
  await_landing();
}

void PlayerViewer::await_landing() {
  if (previous_table_ && previous_table_->is_expensive()) {
    // A crowd that moves is not known to be one until its new scene has loaded.
    view_->begin_landing(context_.large_landings, previous_table_->get_scene().get());
  } else {
    view_->begin_landing(has_landed_ ? context_.landings : context_.login_landings);
  }
  state_ = State::kLanding;
  alarm_.wake_now(SchedulingClass::kLanding);
}

bool PlayerViewer::is_ready_to_land(const FocusView& view) const {
  return view.is_assembled() && view.is_settled() &&
         (!view.has_focus() || context_.feeds.is_current());
}

// Until the player's shard has reached the barrier, an acknowledged write of their own subspace
// may still be in their future.
bool PlayerViewer::can_finish_landing() const {
  return state_ == State::kLandingSuspended ||
         (is_landing() && is_ready_to_land(*view_) && !view_->is_behind_table() &&
          is_tracker_exact() && host_.get_log_time() >= view_->get_barrier_time());
}

// Only a wake-up starts this work, so that it runs in the landing's class and not with a reply.
bool PlayerViewer::finish_landing() {
  if (state_ == State::kLandingReady) {
    state_ = State::kLanding;
    update_view(RefreshDepth::kExact, 0ms);
  } else if (state_ != State::kLandingSuspended) {
    return false;
  }
  if (!can_finish_landing()) return false;
  if (is_landing()) view_->end_landing();
  previous_table_.reset();
  state_ = is_landing() ? State::kStreaming : State::kSuspended;
  has_landed_ = true;
  ++context_.statistics.landing_count;
  return true;
}

void PlayerViewer::update_view(RefreshDepth depth, Milliseconds frame_interval) {
  const ClusterTime now = update_log_time_ = host_.get_log_time();
  const bool is_too_fast = clock_.get_rate(now) > context_.settings.max_view_warp_rate();
  const bool has_warp_ended = is_warping_ && !clock_.is_warping(now);
  is_warping_ &= !has_warp_ended;
  if (has_warp_ended || (is_suspended() && !is_too_fast)) start_landing();
  if (is_too_fast) {
    suspend_view();
  } else {
    RefreshRequest request = make_request(clock_, now);
    request.depth = depth;
    request.frame_interval = frame_interval;
    view_->refresh(request);
    is_expensive_ = view_->is_expensive();
  }
  if (tracker_) {
    tracker_->refresh(get_tracking_time(), now,
                      is_too_fast ? kSamplingInterval * int64_t{clock_.rate} : 0ms);
  }
  is_refresh_requested_ = false;
}

void PlayerViewer::suspend_view() {
  if (!is_suspended()) {
    state_ = is_landing() ? State::kLandingSuspended : State::kSuspended;
    if (view_ && view_->get_table()) previous_table_ = view_->get_table();
    view_.reset();
  }
  // After a short warp the player is probably still in the crowd, whose scene is slow to load.
  if (previous_table_ && !(previous_table_->is_large() &&
                           clock_.stop_time - previous_table_->get_time() < kMaxShortWarp))
    previous_table_.reset();
  const ClusterTime now = host_.get_log_time();
  const bool is_ending = now + get_preload_lead() >= clock_.get_warp_end();
  if (view_ && (!is_ending || view_->get_time() != clock_.stop_time)) view_.reset();
  if (!is_ending) return;
  if (!view_) {
    view_ = create_view(focus_);
    if (!previous_table_) view_->prefer_short_scene();
  }
  view_->refresh({.time = clock_.stop_time, .log_time = now});
}

void PlayerViewer::update_prepared_landing() {
  if (!prepared_ || !prepared_->on_assembled) return;
  prepared_->view->refresh(make_request(prepared_->clock, host_.get_log_time()));
  // A sync is refused rather than landed in an incomplete view.
  if (is_ready_to_land(*prepared_->view) && !context_.feeds.has_hidden_vessels())
    prepared_->tasks.post(std::exchange(prepared_->on_assembled, nullptr));
}

void PlayerViewer::prefetch_output(int level) const {
  if (level == 0) return prefetch_bytes(this, kFrameBytes);
  if (state_ != State::kStreaming) return;
  if (level == 1) return prefetch_bytes(view_.get(), FocusView::kFrameBytes);
  const VisibleSet& visible = view_->get_visible_set();
  if (level == 2) {
    prefetch_bytes(view_->get_table().get(), SceneTable::kFrameBytes);
    return visible.prefetch_entries();
  }
  if (level == 3) return visible.prefetch_rows();
  level == 4 ? visible.prefetch_versions() : visible.prefetch_payloads();
}

// A wake-up usually runs a relevancy pass.
void PlayerViewer::prefetch_wake(int level) const {
  if (level == 1) prefetch_host();
  if (level == 2) prefetch_object(&host_.get_clock());
  if (level < 3) return prefetch_output(level);
  if (state_ == State::kStreaming && !is_frame_requested_) view_->prefetch_pass();
}

// A landing must not step back behind this version, so its barrier has to follow the update. That
// of a prepared landing may not. In a large scene, near vessels cause the frames anyway.
void PlayerViewer::offer_update(const VesselUpdate& update, uint64_t sequence) {
  if (state_ != State::kStreaming || prepared_ || is_expensive_ ||
      update.motion.epoch > host_.get_time())
    return;
  view_->offer_update(update, sequence);
}

// Acknowledgements come through here, so a landing or a degraded view leaves its long work to a
// wake-up.
void PlayerViewer::append_output(UniverseTime time, std::string& frame) {
  const ClusterTime now = host_.get_log_time();
  context_.feeds.check_completeness(now);
  if (get_output_delay() > 0ms) {
    // This frame has replaced the one that was requested.
    if (is_frame_requested_) request_frame(0ms);
    return;
  }
  update_view(is_degraded() || is_landing() ? RefreshDepth::kPrompt : RefreshDepth::kDue,
              std::min(now - frame_log_time_, lag::kMaxFarLag) + kFrameJitter);
  const bool writes_landing = finish_landing();
  const OutputPlan plan = plan_output(time);

  ViewChanges changes;
  if (state_ == State::kStreaming)
    view_->get_visible_set().take_changes(plan.view_scope, time, changes);
  if (plan.is_current) complete_until_ = view_->get_expiry();
  if (context_.frame_sampler.should_sample()) sample_delivery_waits(changes);
  uint64_t& delivery_count = context_.statistics.delivery_count;
  if (writes_landing || !changes.empty() || writer_.is_worth_sending(plan.header)) {
    delivery_count += writer_.append_update(
        context_, plan.header, writes_landing ? &focus_ : nullptr, changes, time, frame);
  }
  if (tracker_)
    delivery_count +=
        tracker_->append_changes(plan.tracker_scope, time, writer_.get_player(), frame);

  is_frame_requested_ = false;
  schedule_wake();
  frame_log_time_ = now;
}

void PlayerViewer::append_status(UniverseTime time, std::string& frame) {
  ViewHeader header = writer_.get_sent_header();
  const bool is_complete = header.status == v1::VIEW_STATUS_COMPLETE;
  if (!is_complete && (header.status != v1::VIEW_STATUS_NO_FOCUS ||
                       focus_.centre_case() == v1::Focus::CENTRE_NOT_SET)) {
    return;
  }
  const ClusterTime now = host_.get_log_time();
  context_.feeds.check_completeness(now);
  if (state_ == State::kStreaming && time < complete_until_ && !has_begun_fast_warp(clock_, now) &&
      (!is_complete || context_.feeds.is_complete())) {
    return;
  }
  header.status = v1::VIEW_STATUS_INCOMPLETE;
  if (is_suspended()) header = {.status = v1::VIEW_STATUS_SUSPENDED};
  writer_.append_update(context_, header, nullptr, {}, time, frame);
  if (state_ == State::kStreaming) request_frame(0ms);
}

bool PlayerViewer::has_begun_fast_warp(const Clock& clock, ClusterTime now) const {
  return is_warping_ && clock.rate > context_.settings.max_view_warp_rate() &&
         clock.start_cluster_time <= now;
}

// One version of a two-vessel write is shown only if the other is certain to be shown with it.
PlayerViewer::OutputPlan PlayerViewer::plan_output(UniverseTime time) {
  OutputPlan plan{.header = writer_.get_sent_header()};
  if (state_ != State::kStreaming) {
    plan.header.status = v1::VIEW_STATUS_INCOMPLETE;
    if (is_suspended()) plan.header = {.status = v1::VIEW_STATUS_SUSPENDED};
    // Until a landing, the client keeps its old view, which cannot follow a two-vessel write.
    if (state_ == State::kSuspended && is_tracker_exact()) plan.tracker_scope = ChangeScope::kAll;
    return plan;
  }
  const bool is_exact = view_->is_exact() && time < view_->get_expiry() &&
                        (is_tracker_exact() || !view_->get_visible_set().has_pair_change());
  if (is_exact) {
    plan.view_scope = ChangeScope::kAll;
    if (is_tracker_exact()) plan.tracker_scope = ChangeScope::kAll;
    plan.header.degradation = view_->get_degradation();
    plan.header.cut_distance_m.reset();
    if (const auto distance_m = view_->get_cut_distance())
      plan.header.cut_distance_m = static_cast<uint32_t>(std::lround(*distance_m));
  }
  plan.is_current = is_exact && view_->is_settled();
  if (!plan.is_current) complete_until_ = std::min(complete_until_, time + lag::kMaxFetchDelay);
  plan.header.status = get_status(time, plan.is_current);
  return plan;
}

v1::ViewStatus PlayerViewer::get_status(UniverseTime time, bool is_current) const {
  if (!view_->has_focus() && focus_.centre_case() == v1::Focus::CENTRE_NOT_SET)
    return v1::VIEW_STATUS_NO_FOCUS;
  // A focus that seems absent may be hidden.
  if ((view_->has_focus() ? !context_.feeds.is_complete() : context_.feeds.has_hidden_vessels()) ||
      !view_->is_covered() || update_log_time_ >= view_->get_low_watermark_deadline()) {
    return v1::VIEW_STATUS_INCOMPLETE;
  }
  // A view that withholds changes may keep its status for a moment, but not gain it: NO_FOCUS would
  // make the client discard vessels whose departure has not been sent.
  const auto status = view_->has_focus() ? v1::VIEW_STATUS_COMPLETE : v1::VIEW_STATUS_NO_FOCUS;
  return is_current || (writer_.get_sent_header().status == status && time < complete_until_)
             ? status
             : v1::VIEW_STATUS_INCOMPLETE;
}

// The mere start of a landing is not worth a frame.
bool PlayerViewer::has_output(const OutputPlan& plan, UniverseTime time) const {
  if (tracker_ && tracker_->has_changes(plan.tracker_scope)) return true;
  if (is_landing_pending()) return false;
  return writer_.is_worth_sending(plan.header) ||
         (state_ == State::kStreaming &&
          view_->get_visible_set().has_changes(plan.view_scope, time));
}

void PlayerViewer::sample_delivery_waits(const ViewChanges& changes) {
  if (is_warping_) return;
  const ClusterTime now = context_.clock.get_time();
  for (const auto& [sent, next, is_near] : changes) {
    if (is_near && sent && next != nullptr && !next->is_event)
      context_.delivery_waits.add_sample(*next, clock_.get_time(now), now);
  }
}

}  // namespace subspace
