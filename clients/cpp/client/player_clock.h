#pragma once

#include <limits>
#include <optional>

#include "model/clock.h"

namespace subspace {

// What a client knows about its player's time.
class PlayerClock {
 public:
  void accept_time(UniverseTime stated_time, MonotonicTime now);
  void accept_clock(const Clock& clock) { clock_ = clock; }
  // Stops extrapolating until the next stated time, because the cluster may be down.
  void freeze() { receive_time_.reset(); }

  UniverseTime get_stated_time() const { return stated_time_; }
  const Clock& get_clock() const { return clock_; }
  bool is_warping() const { return clock_.rate > 1 && stated_time_ < clock_.stop_time; }
  SubspaceId get_subspace() const { return clock_.get_final_subspace(clock_.start_cluster_time); }

  UniverseTime estimate_time(MonotonicTime now) const;
  UniverseTime issue_stamp(MonotonicTime now);
  // How long a write with `stamp` must wait. It is positive only if the stamp was issued just
  // before the client noticed that time was standing still.
  Duration get_stamp_delay(UniverseTime stamp, MonotonicTime now) const;

 private:
  Milliseconds get_elapsed_time(MonotonicTime now) const;
  UniverseTime get_lower_bound(MonotonicTime now) const;

  Clock clock_;
  UniverseTime stated_time_;
  std::optional<MonotonicTime> receive_time_;
  UniverseTime newest_stamp_{std::numeric_limits<int64_t>::min()};
  // The highest lower bound that earlier frames of this connection gave.
  UniverseTime reached_time_;
};

}  // namespace subspace
