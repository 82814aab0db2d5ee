#pragma once

#include <optional>
#include <vector>

#include "checker/stream_reader.h"

namespace subspace::checker {

// How far motion, distant updates and tracking may lag, in cluster time.
inline constexpr Milliseconds kMaxLag = 1s;

// Follows the clock that the frames of one connection state.
class StatedClock {
 public:
  void on_frame(const RecordedFrame& frame);

  const v1::Clock& get_clock() const { return clock_; }
  // Whether the player was certainly warping. A follower copies a warp that may have begun earlier.
  bool is_warping_at(int64_t time) const {
    return time >= last_change_time_ && clock_.rate() > 1 && clock_.start_time() < time &&
           time < clock_.stop_time();
  }
  // At least the highest rate of the last kMaxLag.
  uint32_t get_recent_rate() const { return recent_rate_; }
  // Whether the clock may have run faster than 1x within the last `duration`.
  bool has_warped_within(Milliseconds duration) const {
    return last_warp_cluster_time_ && cluster_time_ - *last_warp_cluster_time_ <= duration.count();
  }
  // Whether the time has advanced at over `rate` times cluster time since the previous frame.
  bool has_exceeded_rate(int64_t rate) const {
    return elapsed_ms_ > (elapsed_cluster_ms_ + 1) * rate;
  }
  int64_t get_cluster_time() const { return cluster_time_; }
  // Whether the clock was replaced within the last kMaxLag.
  bool has_changed_recently() const { return has_changed_recently_; }
  // The clocks of the warps that have reached their stop_time after the last landing before this
  // frame, and after the last sync.
  const std::vector<v1::Clock>& get_finished_warps() const { return finished_warps_; }

 private:
  void record_warp(int64_t time, int64_t cluster_time);

  v1::Clock clock_;
  int64_t time_ = 0;
  bool has_landed_ = false;
  bool has_changed_recently_ = false;
  int64_t last_change_time_ = 0;
  int64_t last_change_cluster_time_ = 0;
  uint32_t recent_rate_ = 1;
  int64_t cluster_time_ = 0;
  int64_t elapsed_ms_ = 0;
  int64_t elapsed_cluster_ms_ = 0;
  std::optional<int64_t> last_warp_cluster_time_;
  std::vector<v1::Clock> finished_warps_;
};

}  // namespace subspace::checker
