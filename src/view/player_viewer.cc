#include "view/player_viewer.h"

#include <algorithm>

namespace subspace {
namespace {

// The scene of a warp's end is opened this long before it.
constexpr Milliseconds kPreloadLead = 300ms;
// A view is late rather than incomplete while it waits this long for a version.
constexpr Milliseconds kMaxFetchDelay = 350ms;
// The same for a version that the horizon holds back.
constexpr Milliseconds kMaxHorizonDelay = 900ms;
// In real time, between two readings of the tracked vessels while the view is suspended.
constexpr Milliseconds kSamplingInterval = 400ms;
// Log time advances in steps and without notice, so a viewer that is due polls for it.
constexpr Milliseconds kPollInterval = 5ms;
constexpr Milliseconds kMaxPollInterval = 100ms;
constexpr Milliseconds kMaxSleep = 1min;
// Log time gains at least this much while a frame waits to be sent.
constexpr Milliseconds kLiveLead = 30ms;

// When `clock` reaches `time`, if its rate stays as it is at `now`.
ClusterTime estimate_arrival(const Clock& clock, ClusterTime now, UniverseTime time) {
  const UniverseTime current = clock.get_time(now);
  if (time <= current) return now;
  const int64_t rate = std::max(clock.get_rate(now), 1U);
  return now + (std::min(time - current, kMaxSleep * rate) + Milliseconds(rate - 1)) / rate;
}

}  // namespace

PlayerViewer::PlayerViewer(ViewContext& context, ViewerHost& host)
    : context_(context),
      host_(host),
      clock_(host.get_clock()),
      is_warping_(clock_.is_warping(host.get_log_time())),
      tracker_(context, [this](bool) { schedule_wake(); }),
      wake_timer_(context.loop, [this] { context_.refresh_queue.add_waiter(refresh_waiter_); }),
      refresh_waiter_([this] { on_wake(); }),
      completeness_waiter_([this] { context_.refresh_queue.add_waiter(refresh_waiter_); }) {
  ++context_.statistics.viewer_count;
}

PlayerViewer::~PlayerViewer() { --context_.statistics.viewer_count; }

void PlayerViewer::set_focus(const v1::Focus& focus) {
  focus_ = focus;
  start_landing();
}

void PlayerViewer::on_clock_changed() {
  const ClusterTime now = host_.get_log_time();
  const Clock previous = std::exchange(clock_, host_.get_clock());
  is_warping_ |= clock_.is_warping(now);
  if (previous.get_time(now) != clock_.get_time(now) &&
      clock_.get_rate(now) <= context_.settings.max_view_warp_rate()) {
    start_landing();
  }
  context_.refresh_queue.add_waiter(refresh_waiter_);
}

void PlayerViewer::set_tracked_vessels(std::span<const VesselId> vessels) {
  tracker_.set_vessels(vessels, host_.get_time(), writer_);
  schedule_wake();
}

void PlayerViewer::prepare_landing(const Clock& clock, const v1::Focus& focus, Task on_assembled) {
  prepared_.reset(new PreparedLanding{clock, focus, create_assembly(focus), std::move(on_assembled),
                                      TaskScope(context_.loop)});
  prepared_->assembly->begin_landing();
  context_.refresh_queue.add_waiter(refresh_waiter_);
}

void PlayerViewer::adopt_prepared_landing() {
  const std::unique_ptr<PreparedLanding> prepared = std::move(prepared_);
  const ClusterTime now = host_.get_log_time();
  clock_ = host_.get_clock();
  is_warping_ = clock_.is_warping(now);
  set_focus(prepared->focus);
  if (prepared->clock.get_time(now) == clock_.get_time(now))
    assembly_ = std::move(prepared->assembly);
}

std::unique_ptr<ViewAssembly> PlayerViewer::create_assembly(const v1::Focus& focus) {
  return std::make_unique<ViewAssembly>(
      context_, focus, [this](bool yields_output) { on_due_earlier(yields_output); });
}

void PlayerViewer::start_landing() {
  if (assembly_) preloaded_ = std::move(assembly_);
  is_landing_pending_ = true;
  context_.refresh_queue.add_waiter(refresh_waiter_);
}

bool PlayerViewer::is_ready_to_land(const ViewAssembly& assembly) const {
  return assembly.is_assembled() && (!assembly.has_focus() || context_.feeds.is_complete());
}

bool PlayerViewer::can_stage_landing() const {
  return !assembly_ || (is_ready_to_land(*assembly_) && tracker_.is_exact());
}

void PlayerViewer::append_output(UniverseTime time, std::string& frame) {
  update_view();
  if (is_landing_pending_) stage_landing(time);
  context_.statistics.delivery_count += writer_.append_output(time, frame);
  is_frame_requested_ = false;
  schedule_wake();
}

void PlayerViewer::update_view() {
  const ClusterTime now = host_.get_log_time();
  if (is_warping_ && !clock_.is_warping(now)) {
    is_warping_ = false;
    start_landing();
  }
  const UniverseTime time = clock_.get_time(now);
  const bool is_suspended = clock_.get_rate(now) > context_.settings.max_view_warp_rate();
  tracker_.set_sampling_interval(is_suspended ? kSamplingInterval * int64_t{clock_.rate} : 0ms);
  tracker_.refresh(time);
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
    preloaded_.reset();
    writer_.set_status(v1::VIEW_STATUS_SUSPENDED);
    writer_.set_cut_distance(std::nullopt);
  }
  assembly_.reset();
  if (preloaded_ && preloaded_->get_time() != clock_.stop_time) preloaded_.reset();
  if (host_.get_log_time() + kPreloadLead < clock_.get_warp_end()) return;
  if (!preloaded_) preloaded_ = create_assembly(focus_);
  preloaded_->refresh(clock_.stop_time);
}

void PlayerViewer::assemble_landing(UniverseTime time) {
  writer_.set_status(v1::VIEW_STATUS_INCOMPLETE);
  if (!assembly_) {
    assembly_ = create_assembly(focus_);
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
  fetch_deadline_ = is_exact ? kEndOfTime : std::min(fetch_deadline_, time + kMaxFetchDelay);
  writer_.set_status(get_status(time));
}

v1::ViewStatus PlayerViewer::get_status(UniverseTime time) const {
  if (focus_.centre_case() == v1::Focus::CENTRE_NOT_SET) return v1::VIEW_STATUS_NO_FOCUS;
  if (!context_.feeds.is_complete() && assembly_->has_focus()) return v1::VIEW_STATUS_INCOMPLETE;
  if (!assembly_->is_covered() || time >= fetch_deadline_) return v1::VIEW_STATUS_INCOMPLETE;
  const CursorSummary& summary = assembly_->get_summary();
  if (summary.blocked_pair_time &&
      host_.get_log_time() >= *summary.blocked_pair_time + kMaxHorizonDelay) {
    return v1::VIEW_STATUS_INCOMPLETE;
  }
  // A view that lacks versions may keep its status for a moment, but not gain it.
  const auto status = assembly_->has_focus() ? v1::VIEW_STATUS_COMPLETE : v1::VIEW_STATUS_NO_FOCUS;
  return summary.is_exact || writer_.get_status() == status ? status : v1::VIEW_STATUS_INCOMPLETE;
}

void PlayerViewer::update_prepared_landing() {
  if (!prepared_ || !prepared_->on_assembled) return;
  prepared_->assembly->refresh(prepared_->clock.get_time(host_.get_log_time()));
  if (is_ready_to_land(*prepared_->assembly)) {
    prepared_->tasks.post(std::move(prepared_->on_assembled));
    prepared_->on_assembled = nullptr;
  }
}

// A live version is releasable by the time that its frame is sent, so the frame's own refresh is
// the only one that it needs.
void PlayerViewer::on_due_earlier(bool yields_output) {
  if (!yields_output || is_landing_pending_ || prepared_ || !assembly_) return schedule_wake();
  if (is_frame_requested_) return;
  if (assembly_->get_due_time() > clock_.get_time(host_.get_log_time() + kLiveLead))
    return schedule_wake();
  is_frame_requested_ = true;
  host_.on_view_output(OutputPriority::kOrdinary);
}

void PlayerViewer::on_wake() {
  if (!completeness_waiter_.is_linked())
    context_.completeness_signal.add_waiter(completeness_waiter_);
  update_prepared_landing();
  update_view();
  // The mere start of a landing is not worth a frame.
  const bool has_output = is_landing_pending_ ? writer_.has_versions() : writer_.has_output();
  if (is_landing_pending_ && can_stage_landing()) {
    host_.on_view_output(OutputPriority::kUrgent);
  } else if (has_output && !std::exchange(is_frame_requested_, true)) {
    host_.on_view_output(OutputPriority::kOrdinary);
  }
  schedule_wake();
}

void PlayerViewer::schedule_wake() {
  const std::optional<ClusterTime> wake_time = get_wake_time();
  if (!wake_time) return;
  if (*wake_time <= host_.get_log_time()) return context_.refresh_queue.add_waiter(refresh_waiter_);
  if (wake_timer_.is_running() && wake_time_ <= wake_time) return;
  wake_time_ = wake_time;
  // The longer the log has stalled, the less often it is polled.
  const Milliseconds delay = *wake_time - context_.clock.get_time();
  wake_timer_.start(delay >= 0ms ? std::min(delay, kMaxSleep) + kPollInterval
                                 : std::clamp(-delay / 4, kPollInterval, kMaxPollInterval));
}

std::optional<ClusterTime> PlayerViewer::get_wake_time() const {
  const ClusterTime now = host_.get_log_time();
  std::optional<ClusterTime> earliest;
  const auto include = [&](ClusterTime time) {
    earliest = std::min(time, earliest.value_or(time));
  };

  if (prepared_ && prepared_->on_assembled) {
    include(estimate_arrival(prepared_->clock, now, prepared_->assembly->get_due_time()));
  }
  // A requested frame refreshes the view anyway.
  const bool needs_refresh = is_landing_pending_ || !is_frame_requested_;
  if (needs_refresh) include(estimate_arrival(clock_, now, tracker_.get_due_time()));
  if (needs_refresh && assembly_) {
    const std::optional<ClusterTime> blocked = assembly_->get_summary().blocked_pair_time;
    if (blocked && *blocked + kMaxHorizonDelay > now) include(*blocked + kMaxHorizonDelay);
    include(estimate_arrival(clock_, now, assembly_->get_due_time()));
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
    if (is_preloading && preloaded_->get_due_time() <= clock_.stop_time) include(now);
  }
  return earliest;
}

}  // namespace subspace
