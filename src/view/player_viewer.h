#pragma once

#include <memory>
#include <optional>

#include "view/tracker.h"
#include "view/view_assembly.h"
#include "view/viewer.h"

namespace subspace {

// Runs one player's view along their clock: landings, suspension during fast warps, the status, and
// when to wake. What is in the view is the ViewAssembly's concern.
class PlayerViewer final : public Viewer, private RefreshSchedule::Owner {
 public:
  PlayerViewer(ViewContext& context, ViewerHost& host);
  ~PlayerViewer() override;

  void set_focus(const v1::Focus& focus) override;
  const v1::Focus& get_focus() const override { return focus_; }
  void on_clock_changed() override;
  void set_tracked_vessels(std::span<const VesselId> vessels) override;
  void prepare_landing(const Clock& clock, const v1::Focus& focus, Task on_assembled) override;
  void cancel_prepared_landing() override { prepared_.reset(); }
  void adopt_prepared_landing() override;
  bool is_landing_pending() const override { return is_landing_pending_; }
  size_t get_scene_size() const override { return assembly_ ? assembly_->get_scene_size() : 0; }
  void append_output(UniverseTime time, std::string& frame) override;
  void prefetch_output(int level) const override;

 private:
  struct PreparedLanding {
    Clock clock;
    v1::Focus focus;
    std::unique_ptr<ViewAssembly> assembly;
    // Null once it has been posted.
    Task on_assembled;
    TaskScope tasks;
    // Set if the landing will also answer a warp end or focus change that followed its barrier.
    bool needs_new_barrier = false;
  };

  std::unique_ptr<ViewAssembly> create_assembly(const v1::Focus& focus);
  void start_landing();
  bool is_ready_to_land(const ViewAssembly& assembly) const;
  bool can_stage_landing() const;

  bool should_survey(ClusterTime now) const;
  void update_view();
  void suspend_view();
  void assemble_landing(UniverseTime time);
  void stage_landing(UniverseTime time);
  void stage_changes(UniverseTime time);
  v1::ViewStatus get_status(UniverseTime time, bool is_exact) const;
  void update_prepared_landing();
  void sample_delivery_waits();

  void on_due_earlier() override;
  void prefetch_host(int level) const override;
  UniverseTime get_player_time() const override { return host_.get_time(); }
  void request_frame(Milliseconds age);
  void request_frame_if_due();
  void on_wake();
  void schedule_wake();
  ClusterTime get_wake_time(ClusterTime now) const;

  // In the order of how often frames read them.
  ViewContext& context_;
  ViewerHost& host_;
  // Null while suspended, and from the start of a landing until the next update.
  std::unique_ptr<ViewAssembly> assembly_;
  std::unique_ptr<PreparedLanding> prepared_;
  bool is_landing_pending_ = true;
  bool is_frame_requested_ = false;
  bool has_centre_ = false;
  // The host's clock, and whether it was warping, when they were last looked at.
  Clock clock_;
  bool is_warping_;
  // The host's log time at the last frame.
  ClusterTime frame_log_time_;
  // The view is reported incomplete from this time on, unless the missing versions arrive.
  UniverseTime fetch_deadline_ = kEndOfTime;
  ViewWriter writer_;
  WakeQueue::Alarm alarm_;
  Tracker tracker_;

  v1::Focus focus_;
  // The view before the pending landing, which may share its scenes and versions.
  std::unique_ptr<ViewAssembly> previous_;
  // The view at the end of the current warp, opened shortly before it.
  std::unique_ptr<ViewAssembly> preloaded_;
  Waiter completeness_waiter_;
};

}  // namespace subspace
