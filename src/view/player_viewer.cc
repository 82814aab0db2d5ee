#include "view/player_viewer.h"

#include <algorithm>

namespace subspace {
namespace {

// The scene of a warp's end is opened this long before it.
constexpr Milliseconds kPreloadLead = 300ms;
// A landing any later than this after the warp's end has another cause.
constexpr Milliseconds kMaxPreloadAge = 2s;
// A view is late rather than incomplete while it waits this long for a version.
constexpr Milliseconds kMaxFetchDelay = 350ms;
// The same for a version that waits for a whole crowd, after it may have waited for a survey.
constexpr Milliseconds kMaxCrowdDelay = 50ms;
// The same for a version that the horizon holds back.
constexpr Milliseconds kMaxHorizonDelay = 900ms;
// In real time, between two readings of the tracked vessels while the view is suspended.
constexpr Milliseconds kSamplingInterval = 400ms;
// Log time advances in steps and without notice, so a viewer that is due polls for it.
constexpr Milliseconds kPollInterval = 5ms;
constexpr Milliseconds kMaxPollInterval = 100ms;
constexpr Milliseconds kMaxSleep = 10min;
// When a frame is sent, log time is at least this far past the cluster time of its request.
constexpr Milliseconds kLiveLead = 15ms;
// Of output that a wake-up has staged: an event, a fetched version or the result of a survey.
constexpr Milliseconds kAssumedOutputAge = 25ms;
constexpr Milliseconds kFrameJitter = 40ms;
// Covers the members that every frame reads.
constexpr size_t kFrameBytes = 448;

// When `clock` reaches `time`, if its rate stays as it is at `now`.
ClusterTime estimate_arrival(const Clock& clock, ClusterTime now, UniverseTime time) {
  if (time == kEndOfTime) return WakeQueue::kNever;
  const UniverseTime current = clock.get_time(now);
  if (time <= current) return now;
  if (clock.rate == 1) return now + std::min(time - current, kMaxSleep);
  const int64_t rate = std::max(clock.get_rate(now), 1U);
  return now + (std::min(time - current, kMaxSleep * rate) + Milliseconds(rate - 1)) / rate;
}

}  // namespace

PlayerViewer::PlayerViewer(ViewContext& context, ViewerHost& host)
    : context_(context),
      host_(host),
      clock_(host.get_clock()),
      is_warping_(clock_.is_warping(host.get_log_time())),
      alarm_(context.wake_queue, [this] { on_wake(); }),
      tracker_(context, *this),
      completeness_waiter_([this] { alarm_.wake_now(); }) {
  ++context_.statistics.viewer_count;
}

PlayerViewer::~PlayerViewer() { --context_.statistics.viewer_count; }

void PlayerViewer::set_focus(const v1::Focus& focus) {
  if (prepared_) prepared_->needs_new_barrier = true;
  focus_ = focus;
  has_centre_ = focus.centre_case() != v1::Focus::CENTRE_NOT_SET;
  preloaded_.reset();
  start_landing();
}

void PlayerViewer::on_clock_changed() {
  const ClusterTime now = host_.get_log_time();
  const Clock previous = std::exchange(clock_, host_.get_clock());
  is_warping_ |= clock_.is_warping(now);
  if (prepared_) prepared_->needs_new_barrier |= clock_.rate > 1;
  if (previous.get_time(now) != clock_.get_time(now) &&
      clock_.get_rate(now) <= context_.settings.max_view_warp_rate()) {
    start_landing();
  }
  alarm_.wake_now();
}

void PlayerViewer::set_tracked_vessels(std::span<const VesselId> vessels) {
  tracker_.set_vessels(vessels, host_.get_time(), writer_);
  schedule_wake();
}

void PlayerViewer::prepare_landing(const Clock& clock, const v1::Focus& focus, Task on_assembled) {
  prepared_.reset(new PreparedLanding{clock, focus, create_assembly(focus), std::move(on_assembled),
                                      TaskScope(context_.loop)});
  prepared_->needs_new_barrier = clock_.is_warping(host_.get_log_time());
  prepared_->assembly->begin_landing();
  alarm_.wake_now();
}

void PlayerViewer::adopt_prepared_landing() {
  const std::unique_ptr<PreparedLanding> prepared = std::move(prepared_);
  const ClusterTime now = host_.get_log_time();
  clock_ = host_.get_clock();
  is_warping_ = clock_.is_warping(now);
  set_focus(prepared->focus);
  if (prepared->clock.get_time(now) != clock_.get_time(now)) return;
  assembly_ = std::move(prepared->assembly);
  if (prepared->needs_new_barrier) assembly_->begin_landing();
}

std::unique_ptr<ViewAssembly> PlayerViewer::create_assembly(const v1::Focus& focus) {
  RefreshSchedule::Owner& owner = *this;
  return std::make_unique<ViewAssembly>(context_, focus, owner);
}

void PlayerViewer::start_landing() {
  if (assembly_) previous_ = std::move(assembly_);
  is_landing_pending_ = true;
  alarm_.wake_now();
}

bool PlayerViewer::is_ready_to_land(const ViewAssembly& assembly) const {
  return assembly.is_assembled() && (!assembly.has_focus() || context_.feeds.is_complete());
}

// Until the player's shard has reached the barrier, an acknowledged write of their own subspace
// may still be in their future.
bool PlayerViewer::can_stage_landing() const {
  return !assembly_ || (is_ready_to_land(*assembly_) && tracker_.is_exact() &&
                        host_.get_log_time() >= assembly_->get_barrier_time());
}

void PlayerViewer::prefetch_output(int level) const {
  if (level == 0) return prefetch_bytes(this, kFrameBytes);
  if (level == 1 || !assembly_)
    return prefetch_bytes(assembly_.get(), ViewAssembly::kPrefetchBytes);
  if (level == 2) {
    assembly_->prefetch_prompt_candidates();
    if (should_survey(host_.get_log_time())) prefetch_object(assembly_.get());
  } else {
    assembly_->prefetch_prompt_versions();
    if (should_survey(host_.get_log_time())) assembly_->prefetch_survey();
  }
}

// A survey shares a frame unless another one is likely to precede its deadline.
bool PlayerViewer::should_survey(ClusterTime now) const {
  const UniverseTime time = clock_.get_time(now);
  return assembly_->get_schedule().has_survey_by(time,
                                                 time + (now - frame_log_time_) + kFrameJitter);
}

void PlayerViewer::prefetch_host(int level) const {
  if (is_frame_requested_) return;
  level == 0 ? prefetch_bytes(&host_, 4 * sizeof(void*)) : host_.prefetch_output_request();
}

void PlayerViewer::append_output(UniverseTime time, std::string& frame) {
  const ClusterTime now = host_.get_log_time();
  if (assembly_ && should_survey(now)) assembly_->get_schedule().force_survey();
  update_view();
  if (is_landing_pending_) stage_landing(time);
  if (context_.frame_sampler.should_sample()) sample_delivery_waits();
  context_.statistics.delivery_count += writer_.append_output(time, frame);
  is_frame_requested_ = false;
  schedule_wake();
  frame_log_time_ = now;
}

void PlayerViewer::sample_delivery_waits() {
  if (!assembly_ || is_warping_) return;
  const UniverseTime time = clock_.get_time(context_.clock.get_time());
  writer_.visit_updates([&](const HeldVersion& version) {
    if (!assembly_->is_near(version.vessel)) return;
    context_.delivery_waits.add_sample(version, time, context_.clock.get_time());
  });
}

void PlayerViewer::update_view() {
  const ClusterTime now = host_.get_log_time();
  if (is_warping_ && !clock_.is_warping(now)) {
    is_warping_ = false;
    start_landing();
  }
  const UniverseTime time = clock_.get_time(now);
  const bool is_suspended = clock_.get_rate(now) > context_.settings.max_view_warp_rate();
  tracker_.refresh(time, is_suspended ? kSamplingInterval * int64_t{clock_.rate} : 0ms);
  if (is_suspended) {
    suspend_view();
  } else if (assembly_ && !is_landing_pending_) {
    return stage_changes(time);
  } else {
    // With no landing pending, the warp has slowed down.
    if (!is_landing_pending_) start_landing();
    assemble_landing(time);
  }
  // Until a landing, the client keeps its old view, which cannot follow a two-vessel write.
  tracker_.stage_changes(writer_, !is_landing_pending_ && tracker_.is_exact());
}

void PlayerViewer::suspend_view() {
  if (writer_.get_status() != v1::VIEW_STATUS_SUSPENDED) {
    if (assembly_) assembly_->stage_empty_view(writer_);
    previous_.reset();
    writer_.set_status(v1::VIEW_STATUS_SUSPENDED);
    writer_.set_cut_distance(std::nullopt);
  }
  assembly_.reset();
  if (preloaded_ && preloaded_->get_schedule().get_time() != clock_.stop_time) preloaded_.reset();
  if (host_.get_log_time() + kPreloadLead < clock_.get_warp_end()) return;
  if (!preloaded_) {
    preloaded_ = create_assembly(focus_);
    preloaded_->prefer_short_scene();
  }
  preloaded_->refresh(clock_.stop_time);
}

void PlayerViewer::assemble_landing(UniverseTime time) {
  writer_.set_status(v1::VIEW_STATUS_INCOMPLETE);
  if (!assembly_) {
    const Milliseconds age = preloaded_ ? time - preloaded_->get_schedule().get_time() : -1ms;
    assembly_ =
        age >= 0ms && age < kMaxPreloadAge ? std::move(preloaded_) : create_assembly(focus_);
    preloaded_ = nullptr;
    assembly_->begin_landing();
  }
  assembly_->refresh(time);
}

// A suspended view has no assembly, and lands empty.
void PlayerViewer::stage_landing(UniverseTime time) {
  if (assembly_) {
    if (!can_stage_landing()) return;
    assembly_->survey_vessels(time);
    tracker_.survey_vessels(time);
    if (!can_stage_landing()) return;
  }
  writer_.begin_landing(focus_);
  is_landing_pending_ = false;
  ++context_.statistics.landing_count;
  if (!assembly_) return;
  assembly_->end_landing();
  previous_.reset();
  preloaded_.reset();
  stage_changes(time);
}

void PlayerViewer::stage_changes(UniverseTime time) {
  assembly_->refresh(time);
  // One version of a two-vessel write is shown only if the other is certain to be shown with it.
  const bool has_pair_change = assembly_->has_pair_change() || tracker_.has_pair_change();
  if (has_pair_change) {
    assembly_->apply_events(time);
    tracker_.survey_vessels(time);
  }
  const bool is_exact =
      assembly_->get_summary().is_exact && (!has_pair_change || tracker_.is_exact());
  assembly_->stage_changes(writer_, is_exact);
  tracker_.stage_changes(writer_, is_exact);
  const Milliseconds max_delay =
      has_pair_change && !assembly_->has_all_members() ? kMaxCrowdDelay : kMaxFetchDelay;
  fetch_deadline_ = is_exact ? kEndOfTime : std::min(fetch_deadline_, time + max_delay);
  writer_.set_status(get_status(time, is_exact));
}

v1::ViewStatus PlayerViewer::get_status(UniverseTime time, bool is_exact) const {
  if (!has_centre_) return v1::VIEW_STATUS_NO_FOCUS;
  if (!context_.feeds.is_complete() && assembly_->has_focus()) return v1::VIEW_STATUS_INCOMPLETE;
  if (!assembly_->is_covered() || time >= fetch_deadline_) return v1::VIEW_STATUS_INCOMPLETE;
  const CursorSummary& summary = assembly_->get_summary();
  if (summary.blocked_pair_time &&
      host_.get_log_time() >= *summary.blocked_pair_time + kMaxHorizonDelay) {
    return v1::VIEW_STATUS_INCOMPLETE;
  }
  // A view that lacks or withholds changes may keep its status for a moment, but not gain it:
  // NO_FOCUS would make the client discard vessels whose departure has not been staged.
  const auto status = assembly_->has_focus() ? v1::VIEW_STATUS_COMPLETE : v1::VIEW_STATUS_NO_FOCUS;
  return is_exact || writer_.get_status() == status ? status : v1::VIEW_STATUS_INCOMPLETE;
}

void PlayerViewer::update_prepared_landing() {
  if (!prepared_ || !prepared_->on_assembled) return;
  prepared_->assembly->refresh(prepared_->clock.get_time(host_.get_log_time()));
  if (is_ready_to_land(*prepared_->assembly)) {
    prepared_->tasks.post(std::move(prepared_->on_assembled));
    prepared_->on_assembled = nullptr;
  }
}

void PlayerViewer::on_due_earlier() {
  // Log time has passed the barrier, so a new wake time would replace the alarm that was set for
  // it.
  if (is_landing_pending_ && can_stage_landing()) return alarm_.wake_now();
  request_frame_if_due();
  if (!is_frame_requested_ || is_landing_pending_ || prepared_) schedule_wake();
}

void PlayerViewer::request_frame(Milliseconds age) {
  is_frame_requested_ = true;
  host_.on_view_output(age);
}

// Such a version is releasable by the time that its frame is sent, so the frame's own refresh is
// the only one that it needs.
void PlayerViewer::request_frame_if_due() {
  if (is_landing_pending_ || !assembly_) return;
  const RefreshSchedule& schedule = assembly_->get_schedule();
  const UniverseTime stamp = schedule.get_output_time();
  if (stamp == kEndOfTime) return;
  const ClusterTime now = context_.clock.get_time();
  if (stamp > clock_.get_time(now + kLiveLead)) return;
  // The wait starts once the version is written and the player's clock has passed it.
  request_frame(std::min(now - schedule.get_output_log_time(), clock_.get_time(now) - stamp));
}

void PlayerViewer::on_wake() {
  prefetch_bytes(this, kFrameBytes);
  if (!completeness_waiter_.is_linked())
    context_.completeness_signal.add_waiter(completeness_waiter_);
  update_prepared_landing();
  if (!is_frame_requested_ && host_.get_log_time() != frame_log_time_) request_frame_if_due();
  // A requested frame refreshes the view anyway.
  if (!is_frame_requested_ || is_landing_pending_ || is_warping_) {
    prefetch_bytes(assembly_.get(), ViewAssembly::kPrefetchBytes);
    update_view();
  }
  // The mere start of a landing is not worth a frame.
  const bool has_output = is_landing_pending_ ? writer_.has_versions() : writer_.has_output();
  if (is_landing_pending_ && can_stage_landing()) {
    host_.on_landing_ready();
  } else if (has_output && !is_frame_requested_) {
    request_frame(kAssumedOutputAge);
  }
  schedule_wake();
}

void PlayerViewer::schedule_wake() {
  const ClusterTime now = host_.get_log_time();
  // While the log is stalled, another frame would be empty.
  if (!is_frame_requested_ && now != frame_log_time_) request_frame_if_due();
  const ClusterTime wake_time = get_wake_time(now);
  if (wake_time <= now) return alarm_.wake_now();
  if (wake_time == WakeQueue::kNever) return;
  // The longer the log has stalled, the less often it is polled.
  const ClusterTime cluster_time = context_.clock.get_time();
  alarm_.set_time(wake_time >= cluster_time
                      ? wake_time + kPollInterval
                      : cluster_time + std::clamp((cluster_time - wake_time) / 4, kPollInterval,
                                                  kMaxPollInterval));
}

ClusterTime PlayerViewer::get_wake_time(ClusterTime now) const {
  ClusterTime earliest = WakeQueue::kNever;
  const auto include = [&](ClusterTime time) { earliest = std::min(time, earliest); };

  if (prepared_ && prepared_->on_assembled) {
    include(estimate_arrival(prepared_->clock, now,
                             prepared_->assembly->get_schedule().get_due_time()));
  }
  const bool needs_refresh = is_landing_pending_ || !is_frame_requested_;
  if (needs_refresh) include(estimate_arrival(clock_, now, tracker_.get_due_time()));
  if (needs_refresh && assembly_) {
    const std::optional<ClusterTime> blocked = assembly_->get_summary().blocked_pair_time;
    if (blocked && *blocked + kMaxHorizonDelay > now) include(*blocked + kMaxHorizonDelay);
    if (assembly_->is_assembled() && assembly_->get_barrier_time() > now)
      include(assembly_->get_barrier_time());
    const RefreshSchedule& schedule = assembly_->get_schedule();
    include(estimate_arrival(clock_, now, schedule.get_due_time()));
    const ClusterTime output_time = estimate_arrival(clock_, now, schedule.get_output_time());
    if (output_time != WakeQueue::kNever && output_time - kLiveLead > now)
      include(output_time - kLiveLead);
    if (fetch_deadline_ > clock_.get_time(now))
      include(estimate_arrival(clock_, now, fetch_deadline_));
  }
  if (is_warping_) {
    const ClusterTime warp_end = clock_.rate > 1 ? clock_.get_warp_end() : now;
    for (const ClusterTime time : {clock_.start_cluster_time, warp_end - kPreloadLead}) {
      if (time > now) include(time);
    }
    include(warp_end);
    const bool is_preloading = preloaded_ && !assembly_ && now + kPreloadLead >= warp_end;
    if (is_preloading && preloaded_->get_schedule().get_due_time() <= clock_.stop_time)
      include(now);
  }
  return earliest;
}

}  // namespace subspace
