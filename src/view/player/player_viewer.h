#pragma once

#include <memory>

#include "view/output/view_writer.h"
#include "view/player/focus_view.h"
#include "view/player/tracker.h"
#include "view/viewer.h"

namespace subspace {

// Runs one player's view along their clock: landings, suspension during fast warps, the status, and
// when to wake. What is in the view is the FocusView's concern.
class PlayerViewer final : public Viewer, private ViewOwner, private WakeQueue::Sleeper {
 public:
  PlayerViewer(ViewContext& context, ViewerHost& host, ViewerFeatures features);
  ~PlayerViewer() override;

  void set_focus(const v1::Focus& focus) override;
  const v1::Focus& get_focus() const override { return focus_; }
  void on_clock_changed() override;
  void set_tracked_vessels(std::span<const VesselId> vessels) override;
  void prepare_landing(const Clock& clock, const v1::Focus& focus, Task on_assembled) override;
  void cancel_prepared_landing() override { prepared_.reset(); }
  void adopt_prepared_landing() override;
  bool is_landing_pending() const override {
    return is_landing() || state_ == State::kLandingSuspended;
  }
  size_t get_scene_size() const override {
    return view_ && view_->get_table() ? view_->get_table()->get_cursors().get_rows().size() : 0;
  }
  const Motion* find_scene_centre() const override {
    if (!view_ || !view_->get_table() || !view_->get_table()->get_scene()) return nullptr;
    return &view_->get_table()->get_scene()->tube.reference;
  }
  std::vector<DefinitionReference> list_sent_definitions(
      std::span<const uint64_t> vessel_ids) const override {
    if (state_ != State::kStreaming) return {};
    return view_->get_visible_set().list_sent_definitions(vessel_ids);
  }
  void offer_update(const VesselUpdate& update, uint64_t sequence) override;
  void append_output(UniverseTime time, std::string& frame) override;
  void append_status(UniverseTime time, std::string& frame) override;
  void prefetch_output(int level) const override;
  void prefetch_offer(int level) const override {
    if (level > 0 && state_ == State::kStreaming) view_->prefetch_offer(level - 1);
  }

 private:
  enum class State : uint8_t {
    // `view_` is being assembled. The client keeps its previous view, marked incomplete.
    kLanding,
    // A wake-up has found it assembled, and has asked for its frame.
    kLandingReady,
    // The client has `view_`, and gets its changes.
    kStreaming,
    // The warp is too fast for a view. Shortly before its end, `view_` opens the one at its end.
    kSuspended,
    // The same, but the next frame has to be an empty landing.
    kLandingSuspended,
  };

  struct PreparedLanding {
    Clock clock;
    v1::Focus focus;
    std::unique_ptr<FocusView> view;
    // Null once it has been posted.
    Task on_assembled;
    TaskScope tasks;
    // Set if the landing will also answer a warp end or focus change that followed its barrier.
    bool needs_new_barrier = false;
  };

  // What a frame may carry now.
  struct OutputPlan {
    ViewHeader header;
    // Once the client has these changes, its view is complete until the expiry.
    bool is_current = false;
    ChangeScope view_scope = ChangeScope::kIndependentVersions;
    ChangeScope tracker_scope = ChangeScope::kIndependentVersions;
  };

  bool is_landing() const { return state_ == State::kLanding || state_ == State::kLandingReady; }
  bool is_suspended() const {
    return state_ == State::kSuspended || state_ == State::kLandingSuspended;
  }
  bool is_degraded() const {
    return state_ == State::kStreaming && is_expensive_ &&
           view_->get_degradation() != Degradation::kNone;
  }
  // Whether `clock` has run too fast for a view since update_view() last saw no warp.
  bool has_begun_fast_warp(const Clock& clock, ClusterTime now) const;
  bool is_tracker_exact() const { return !tracker_ || tracker_->is_exact(); }
  // The time of the view's events, which tracked vessels share so that no write is shown by half.
  UniverseTime get_tracking_time() const {
    return state_ == State::kStreaming ? view_->get_time() : host_.get_time();
  }

  std::unique_ptr<FocusView> create_view(const v1::Focus& focus);
  void start_landing();
  void await_landing();
  bool is_ready_to_land(const FocusView& view) const;
  bool can_finish_landing() const;
  bool finish_landing();

  void update_view(RefreshDepth depth, Milliseconds frame_interval);
  void suspend_view();
  // The scene of a warp's end is opened this long before it.
  Milliseconds get_preload_lead() const { return previous_table_ ? lag::kMaxPreloadLead : 300ms; }
  void update_prepared_landing();

  OutputPlan plan_output(UniverseTime time);
  v1::ViewStatus get_status(UniverseTime time, bool is_current) const;
  bool has_output(const OutputPlan& plan, UniverseTime time) const;
  void sample_delivery_waits(const ViewChanges& changes);

  void prefetch_host() const override { prefetch_bytes(&host_, 4 * sizeof(void*)); }
  void on_output_earlier() override;
  void request_refresh() override;
  // How much longer a fully degraded view has to wait for its next output.
  Milliseconds get_output_delay() const;
  void request_frame(Milliseconds age);
  void request_frame_if_due();
  void prefetch_wake(int level) const override;
  void on_wake() override;
  void schedule_wake();
  SchedulingClass get_scheduling_class() const;
  ClusterTime get_wake_time(ClusterTime now) const;

  // In the order of how often frames read them.
  ViewContext& context_;
  ViewerHost& host_;
  // Null only while suspended.
  std::unique_ptr<FocusView> view_;
  // Null unless a sync is pending, or vessels are tracked.
  std::unique_ptr<PreparedLanding> prepared_;
  std::unique_ptr<Tracker> tracker_;
  State state_ = State::kLandingSuspended;
  bool is_frame_requested_ = false;
  bool is_refresh_requested_ = false;
  bool has_landed_ = false;
  // That of `view_` while it streams, so that a write does not load the view.
  bool is_expensive_ = false;
  // The host's clock, and whether it was warping, when they were last looked at.
  Clock clock_;
  bool is_warping_;
  // The host's log time at the last frame, and at the last update.
  ClusterTime frame_log_time_;
  ClusterTime update_log_time_;
  // Until then, the client's view stays complete although changes are withheld.
  UniverseTime complete_until_ = kDistantPast;
  ViewWriter writer_;
  WakeQueue::Alarm alarm_;
  Waiter completeness_waiter_;

  v1::Focus focus_;
  // Keeps the scene and the versions of the view before a landing, which may share them. During
  // a warp, it is null unless it is large and the warp is short.
  std::shared_ptr<SceneTable> previous_table_;
};

}  // namespace subspace
