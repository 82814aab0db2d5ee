#pragma once

#include <atomic>
#include <optional>

#include "common/event_loop.h"
#include "common/time.h"

namespace subspace {

// The monotonic clock plus an offset that only rises. It starts at zero, and is raised to every
// log time read from disk and every cluster time received from a peer.
class ClusterClock {
 public:
  explicit ClusterClock(const EventLoop& loop) : loop_(loop), own_origin_(loop.get_time()) {}
  // Reads `main_clock` from another loop of the process, while that clock is not paused.
  ClusterClock(const EventLoop& loop, const ClusterClock& main_clock)
      : loop_(loop), origin_(main_clock.origin_) {}

  ClusterTime get_time() const {
    return ClusterTime(std::chrono::floor<Milliseconds>(get_precise_time()).count());
  }
  // As EventLoop::get_recent_time().
  ClusterTime get_recent_time() const {
    const Duration time = pause_time_.value_or(loop_.get_recent_time()) - origin_.load();
    return ClusterTime(std::chrono::floor<Milliseconds>(time).count());
  }
  Duration get_precise_time() const {
    const MonotonicTime origin = origin_;
    return get_monotonic_time() - origin;
  }

  void raise_to(ClusterTime time) {
    if (time > get_time()) origin_ = get_monotonic_time() - Milliseconds(time.value);
  }

  // A paused clock changes only by raise_to().
  void pause() { pause_time_ = get_monotonic_time(); }
  void resume() {
    if (pause_time_) origin_ = origin_.load() + (loop_.get_time() - *pause_time_);
    pause_time_.reset();
  }

 private:
  MonotonicTime get_monotonic_time() const { return pause_time_ ? *pause_time_ : loop_.get_time(); }

  const EventLoop& loop_;
  std::atomic<MonotonicTime> own_origin_;
  std::atomic<MonotonicTime>& origin_ = own_origin_;
  std::optional<MonotonicTime> pause_time_;
};

}  // namespace subspace
