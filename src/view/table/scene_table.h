#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "view/table/cursor_table.h"
#include "view/table/position_table.h"
#include "view/table/viewer_group.h"

namespace subspace {

// The processor's own prefetcher follows a longer array.
inline constexpr size_t kMaxPrefetchBytes = 768;

// The versions and positions of a scene's members, computed once for all viewers of one subspace.
// It also holds the vessels that they need by id: focuses, targets, hosts and docked visitors.
class SceneTable final : public std::enable_shared_from_this<SceneTable>,
                         private CursorTable::Owner {
 public:
  // Covers what a frame reads.
  static constexpr size_t kFrameBytes = 640;

  // Without `scene`, the table only finds a focus, and has no positions. Without `subspace`, it
  // belongs to one warping viewer.
  SceneTable(ViewContext& context, SubscriptionPtr scene, std::optional<SubspaceId> subspace,
             UniverseTime time, Degradation degradation);
  ~SceneTable() override;

  // A table of `scene` that a viewer whose shard is at `log_time` can share, or null.
  static std::shared_ptr<SceneTable> find_table(const Subscription& scene, SubspaceId subspace,
                                                ClusterTime log_time);

  const SubscriptionPtr& get_scene() const { return scene_; }
  std::optional<SubspaceId> get_subspace() const { return subspace_; }
  void set_subspace(std::optional<SubspaceId> subspace) { subspace_ = subspace; }
  bool is_large() const { return cursors_.is_large(); }
  bool is_expensive() const { return is_large() || degradation_ != Degradation::kNone; }
  // A viewer whose log time is further ahead of the slowest one's needs another table.
  Milliseconds get_max_log_time_skew() const {
    return is_expensive() ? lag::kMaxDegradedLogTimeSkew : lag::kMaxLogTimeSkew;
  }
  // Its scene and subspace already had a table when it was created.
  bool is_duplicate() const { return is_duplicate_; }
  ViewerGroup& get_viewers() { return viewers_; }
  CursorTable& get_cursors() { return cursors_; }
  const CursorTable& get_cursors() const { return cursors_; }
  UniverseTime get_time() const { return cursors_.get_time(); }

  // Applies the events up to `time`, which never decreases.
  void advance_time(UniverseTime time);
  // Also applies all updates, and locates every row at the table's time.
  void update_all_rows();
  // The periodic update_all_rows(), after which every viewer runs a relevancy pass.
  void run_tick();
  // A degraded table leaves corrections to its ticks.
  ClusterTime get_correction_deadline() const {
    return degradation_ == Degradation::kNone ? cursors_.get_correction_deadline()
                                              : kEndOfClusterTime;
  }
  void apply_corrections();

  uint32_t get_tick_count() const { return tick_count_; }
  UniverseTime get_last_tick_time() const { return last_tick_time_; }
  UniverseTime get_next_tick_time() const { return next_tick_time_; }
  // As of the last tick.
  Degradation get_degradation() const { return degradation_; }

  // The last tick had every write that was kMaxSettlementLag old, with its contacts. Otherwise
  // another tick is due as soon as it would have them.
  bool is_tick_settled() const { return is_tick_settled_; }
  // The scene has loaded, and the version of every row is known.
  bool is_exact() const { return cursors_.is_exact() && is_loaded(); }
  bool is_loaded() const {
    return !scene_ || (is_scene_loaded_ && context_.feeds.covers_all_shards());
  }

  void prefetch_row(RowIndex row) const {
    prefetch_object(&cursors_.get_rows()[row]);
    if (positions_) prefetch_object(&positions_->get_positions()[row]);
  }

  // Any `anchor_row` is safe.
  void prefetch_pass(RowIndex anchor_row) const;

  // kNoRow if there is none.
  RowIndex find_row(VesselId vessel) const;
  // Keeps `vessel` in the table for the next half minute, wherever it is. Any `row_hint` is safe.
  RowIndex require_vessel(VesselId vessel, RowIndex row_hint = kNoRow);
  void visit_watches(const auto& visit) const {
    for (const auto& [vessel, watch] : watches_) visit(*watch.subscription);
  }

  // Both require a scene.
  const PositionTable& get_positions();
  std::vector<RowIndex> list_visitors(RowIndex host) const;
  // Changes whenever a vessel appears, vanishes, docks, undocks or jumps.
  uint32_t get_jump_count() const {
    return positions_ ? positions_->get_jump_count() : cursors_.get_event_revision();
  }

  // Rises, and notifies the signal, whenever viewers may have work sooner than they know.
  uint32_t get_change_count() const { return change_count_; }
  Signal& get_change_signal() { return change_signal_; }

  // The QualityController ranks tables by this work.
  void record_relevancy_pass(double reach_m, size_t relevant_count);
  void record_deliveries(size_t version_count);

 private:
  struct Watch {
    SubscriptionPtr subscription;
    UniverseTime required_until;
  };

  void on_due_earlier() override { notify_viewers(); }
  void on_version_changed(RowIndex row, const HeldVersion* previous) override;
  bool can_omit_hidden_vessels() const override { return true; }

  void notify_viewers();
  void add_new_members();
  bool are_subscriptions_settled();
  RowIndex add_row(HeldVessel& vessel, UniverseTime first_time);
  RowIndex add_requirement(VesselId vessel);
  void release_unneeded_watches();
  void apply_events();
  bool needs_precision() const;
  void schedule_tick_if_imprecise();
  void locate_row(RowIndex row, bool is_forced_jump);
  void locate_visitors();
  void report_cost();

  // In the order of how often frames read them.
  CursorTable cursors_;
  ViewContext& context_;
  const SubscriptionPtr scene_;
  std::optional<SubspaceId> subspace_;
  UniverseTime next_tick_time_ = kDistantPast;
  UniverseTime last_tick_time_;
  uint32_t tick_count_ = 0;
  uint32_t change_count_ = 0;
  // Estimated CPU time since the last tick.
  Duration cost_{};
  Degradation degradation_;
  bool has_scene_change_;
  bool is_scene_loaded_ = false;
  bool is_tick_settled_ = false;
  bool is_duplicate_ = false;
  bool are_visitors_stale_ = false;
  // The error bound of `positions_` is derived from it.
  const uint32_t initial_view_radius_m_ = context_.settings.view_radius_m();
  // Their visitors have yet to be required.
  std::vector<RowIndex> changed_hosts_;
  ViewerGroup viewers_;
  std::optional<PositionTable> positions_;

  HashMap<VesselId, RowIndex> rows_by_vessel_;
  // For the rows that are not members of the scene.
  HashMap<VesselId, Watch> watches_;
  UniverseTime watch_check_time_;
  size_t added_member_count_ = 0;
  size_t requested_row_count_ = 0;
  std::vector<RowIndex> visitor_rows_;
  QualityController::Account account_;
  Signal change_signal_;
  Waiter scene_waiter_;
};

}  // namespace subspace
