#pragma once

#include <memory>
#include <optional>

#include "subspace/v1/clock.pb.h"
#include "view/player/scene_lease.h"
#include "view/player/visible_set.h"

namespace subspace {

enum class RefreshDepth : uint8_t {
  // Events and near updates. What costs as much as the scene is large waits for another refresh:
  // a tick, a change of table, and all work of a landing.
  kPrompt,
  kDue,
  // No lag at all: the versions and the selection are those of the player's time.
  kExact,
};

struct RefreshRequest {
  // It never decreases.
  UniverseTime time;
  ClusterTime log_time;
  // Empty unless the clock runs at 1x.
  std::optional<SubspaceId> subspace;
  RefreshDepth depth = RefreshDepth::kDue;
  // Work that would be due within this time is done now, so that it shares a frame.
  Milliseconds frame_interval{};
};

// The view around one focus as time moves forward. It shows nothing by itself, so a landing can be
// assembled while the player still has another view.
class FocusView {
 public:
  // Covers what a frame reads.
  static constexpr size_t kFrameBytes = 512;

  FocusView(ViewContext& context, const ViewerHost& host, const v1::Focus& focus, ViewOwner& owner);
  FocusView(const FocusView&) = delete;
  FocusView& operator=(const FocusView&) = delete;
  ~FocusView();

  // From now on, is_assembled() requires every write acknowledged before this call.
  // A landing that is still queued keeps its position.
  // It takes turns with the landings of other focuses, or with those from other scenes than a given
  // `origin`.
  void begin_landing(LandingQueue& queue, const Subscription* origin = nullptr);
  // The same for a landing that has begun, which does not queue a second time.
  void renew_barrier();
  bool is_assembled() const { return landing_ && landing_->is_assembled; }
  // Requires is_assembled(). No write acknowledged before the landing has a later log time.
  ClusterTime get_barrier_time() const { return *landing_->barrier_time; }
  void end_landing() { landing_.reset(); }
  // The player has just warped, and so is likely to warp again before a long window ends.
  void prefer_short_scene() { lease_.prefer_short_scene(); }
  // The player keeps another view meanwhile, so this one's first scene yields to all others.
  void mark_for_sync() { lease_.mark_for_sync(); }

  void refresh(const RefreshRequest& request);

  void prefetch_pass() const;
  // From level 1 on, kFrameBytes must have been prefetched.
  void prefetch_offer(int level) const {
    level == 0 ? prefetch_bytes(&focus_row_, kOfferBytes) : visible_.prefetch_early_base(level - 1);
  }
  // As Viewer::offer_update(). The stamp of `update` must be releasable.
  void offer_update(const VesselUpdate& update, uint64_t sequence);

  // The rest describes the last refresh.

  // The time up to which the view has applied all events. It is not after the player's.
  UniverseTime get_time() const { return time_; }
  // Another viewer's landing has moved the table past the player's time.
  bool is_behind_table() const { return lead_ < 0ms; }
  bool has_focus() const { return has_focus_; }
  // False if the view extends beyond its scene, so that vessels may be missing.
  bool is_covered() const { return !has_focus_ || lease_.covers_focus(); }
  // The selection is current, and every version in it is known and may be shown.
  bool is_exact() const { return is_selection_exact_ && !is_behind_table(); }
  // The tick that get_expiry() counts from lacked no write beyond kMaxSettlementLag.
  bool is_settled() const { return is_tick_settled_; }
  std::optional<double> get_cut_distance() const { return filter_.get_cut_distance(); }
  Degradation get_degradation() const { return degradation_; }
  // Its scene is large, or it is degraded. Its work then yields to that of other views.
  bool is_expensive() const { return has_large_scene_ || degradation_ != Degradation::kNone; }
  // From then on, the view would lag more than its quality allows.
  UniverseTime get_expiry() const { return tick_time_ + get_far_lag(degradation_); }
  // When a version that the low watermark holds back makes the view incomplete.
  ClusterTime get_low_watermark_deadline() const;

  // The player's times, and the log time, at which refresh() has work.
  UniverseTime get_due_time() const;
  // Only the work that RefreshDepth::kPrompt leaves.
  UniverseTime get_deferred_work_time() const;
  ClusterTime get_correction_deadline() const;

  VisibleSet& get_visible_set() { return visible_; }
  const VisibleSet& get_visible_set() const { return visible_; }
  // Null before the first refresh.
  const std::shared_ptr<SceneTable>& get_table() const { return table_; }

 private:
  // From `focus_row_` to `focus_vessel_`.
  static constexpr size_t kOfferBytes = 40;

  // A pass that only a jump has caused waits until the table is exact.
  enum class PendingPass : uint8_t { kNone, kOnceExact, kNow };

  struct Landing {
    uint64_t barrier_id = 0;
    // Set once the barrier has passed. No write acknowledged before it has a later pair time.
    std::optional<ClusterTime> barrier_time;
    bool is_assembled = false;
    // While it waits for the feeds, the view is not refreshed before this time.
    UniverseTime idle_until = kDistantPast;
    // Stays open although the table may drop it, or `barrier_waiter_` would never be notified.
    SubscriptionPtr awaited_subscription;
  };

  // Returns false while the landing, if there is one, is queued.
  bool acquire_permit();
  bool is_awaiting_feeds() const;
  bool is_idle() const { return landing_ && (permit_.is_waiting() || is_awaiting_feeds()); }
  Milliseconds get_log_time_skew(const RefreshRequest& request) const;
  bool fits_table(const RefreshRequest& request) const;
  // Returns false if the landing has had to queue again.
  bool follow_scene(const RefreshRequest& request);
  bool has_older_table(const RefreshRequest& request) const;
  void change_table(const RefreshRequest& request);
  void update_table(const RefreshRequest& request);
  void follow_table(bool is_exact_refresh);

  // Returns false if only a pass can follow them.
  bool follow_jumps();
  Offset get_focus_offset();
  void run_relevancy_pass();
  // `row`, or that of its host if it is docked.
  RowIndex require_anchor(RowIndex row);
  std::optional<MotionSample> sample_focus() const;
  void select_vessels();
  double get_reach() const {
    return get_cut_distance().value_or(context_.settings.view_radius_m());
  }
  void check_landing();

  // In the order of how often frames read them.
  std::shared_ptr<SceneTable> table_;
  VisibleSet visible_;
  ViewContext& context_;
  UniverseTime time_ = kDistantPast;
  // The player's time minus the table's.
  Milliseconds lead_{};
  // Of the table, when the view last followed it.
  uint32_t tick_count_ = 0;
  uint32_t jump_count_ = 0;
  uint32_t event_revision_ = 0;
  uint32_t change_count_ = 0;
  PendingPass pending_pass_ = PendingPass::kOnceExact;
  bool is_refreshing_ = false;
  bool is_selection_exact_ = false;
  bool has_large_scene_ = false;
  bool is_table_change_due_ = false;
  // The results of the last relevancy pass.
  bool has_focus_ = false;
  bool is_tick_settled_ = false;
  Degradation degradation_ = Degradation::kNone;
  UniverseTime tick_time_ = kDistantPast;
  std::unique_ptr<Landing> landing_;
  Waiter table_waiter_;
  RelevancyFilter filter_;
  SceneLease lease_;

  // The rows of the focus, of the vessel that gives it its position, and of the target.
  RowIndex focus_row_ = kNoRow;
  RowIndex anchor_row_ = kNoRow;
  RowIndex target_row_ = kNoRow;
  UniverseTime table_change_time_;
  const ViewerHost& host_;
  const VesselId focus_vessel_;
  const VesselId target_vessel_;
  std::optional<Motion> surface_point_;
  Waiter barrier_waiter_;
  // Held until the landing is first assembled.
  LandingQueue::Permit permit_;
};

}  // namespace subspace
