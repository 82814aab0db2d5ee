#include "checker/stated_clock.h"

#include "checker/clock_formula.h"

namespace subspace::checker {

void StatedClock::on_frame(const RecordedFrame& frame) {
  const int64_t time = frame.universe_time;
  const int64_t cluster_time = to_cluster_time(frame.clock ? *frame.clock : clock_, time);
  if (frame.welcome) time_ = time;
  elapsed_ms_ = time - time_;
  elapsed_cluster_ms_ =
      std::max<int64_t>(cluster_time - std::exchange(cluster_time_, cluster_time), 0);
  if (!has_warped_within(kMaxLag)) recent_rate_ = 1;
  if (std::exchange(has_landed_, frame.has_view && frame.view.is_landing)) finished_warps_.clear();
  // Between two frames, both the old and the new clock may have been in force.
  record_warp(time, cluster_time);
  if (frame.clock) {
    clock_ = *frame.clock;
    last_change_time_ = time;
    last_change_cluster_time_ = cluster_time;
    const int64_t start_subspace = clock_.start_time() - clock_.start_cluster_time();
    if (!finished_warps_.empty() && get_final_subspace(finished_warps_.back()) != start_subspace &&
        get_final_subspace(finished_warps_.back()) != get_final_subspace(clock_)) {
      finished_warps_.clear();
    }
    record_warp(time, cluster_time);
  }
  has_changed_recently_ = cluster_time - last_change_cluster_time_ <= kMaxLag.count();
  time_ = time;
}

void StatedClock::record_warp(int64_t time, int64_t cluster_time) {
  if (clock_.rate() <= 1 || time <= clock_.start_time() || time_ >= clock_.stop_time()) return;
  recent_rate_ = std::max(recent_rate_, clock_.rate());
  last_warp_cluster_time_ = cluster_time;
  if (time >= clock_.stop_time()) finished_warps_.push_back(clock_);
}

}  // namespace subspace::checker
