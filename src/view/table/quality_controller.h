#pragma once

#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include "common/timer.h"
#include "view/table/view_quality.h"
#include "view/view_options.h"

namespace subspace {

// Degrades the most expensive views of a gateway while view work runs late, and restores the
// cheapest first once the loop has time again.
class QualityController {
 public:
  // What the views of one table cost, and the quality that they are granted.
  struct Account : boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Degradation degradation = Degradation::kNone;
    Task on_degradation_changed;
    size_t viewer_count = 0;
    // These are degraded first.
    bool is_crowd = false;
    // Cores per viewer, in the last two reports.
    double last_cost = 0;
    double sustained_cost = 0;
  };

  QualityController(EventLoop& loop, const ViewOptions& options);

  // `cost` is in cores, for all `viewer_count` views together.
  void report_cost(Account& account, double cost, size_t viewer_count);
  // How long after its deadline a frame was sent or a viewer was woken. The work of
  // SchedulingClass::kFarUpdate does not count, because it also waits for its own bursts.
  void report_lateness(Duration lateness) {
    ++task_count_;
    very_late_task_count_ += lateness > kSevereLateness;
    late_task_count_ += lateness > kMaxLateness;
    queued_task_count_ += lateness > kMaxQueueingDelay;
  }

  // Frames are most of what a fully degraded view costs. Its outputs are this far apart while the
  // loop remains saturated, which leaves the time to acknowledgements and to other views.
  Milliseconds get_min_output_interval() const { return min_output_interval_; }
  // Of any account, at the last adjustment.
  Degradation get_highest_degradation() const { return highest_degradation_; }
  // For long enough that views are being degraded.
  bool is_overloaded() const;
  size_t count_degraded_viewers() const;

 private:
  using AccountFilter = absl::FunctionRef<bool(const Account&)>;

  // What the delivery delay leaves of the delivery wait.
  static constexpr Duration kMaxLateness = 25ms;
  // Each step costs a tick and a pass, which a loop that is this late cannot afford.
  static constexpr Duration kSevereLateness = 150ms;
  // An acknowledgement queues about five times.
  static constexpr Duration kMaxQueueingDelay = 7ms;

  void adjust_quality();
  // Takes the last interval's times. True while other threads leave the loop no spare CPU time.
  bool detect_contention(Duration busy_time, Duration elapsed_time);
  void adjust_output_interval(bool has_queues);
  void degrade_views(int step);
  // Changes by `step` the eligible accounts that hold a `share` of all listed viewers. Returns
  // false if none can change.
  bool change_degradation(int step, double share, AccountFilter is_eligible);

  EventLoop& loop_;
  const ViewOptions& options_;
  // Those that are degraded, or expensive enough to be.
  boost::intrusive::list<Account, boost::intrusive::constant_time_size<false>> accounts_;
  size_t task_count_ = 0;
  size_t very_late_task_count_ = 0;
  size_t late_task_count_ = 0;
  size_t queued_task_count_ = 0;
  Degradation highest_degradation_ = Degradation::kNone;
  Milliseconds min_output_interval_{};
  int overloaded_interval_count_ = 0;
  int late_interval_count_ = 0;
  int calm_interval_count_ = 0;
  MonotonicTime interval_start_;
  Duration busy_time_{};
  Duration cpu_time_{};
  double mean_preempted_share_ = 0;
  Timer timer_;
};

}  // namespace subspace
