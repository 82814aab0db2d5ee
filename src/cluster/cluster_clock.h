#pragma once

#include "common/event_loop.h"
#include "common/time.h"

namespace subspace {

// The monotonic clock plus an offset that only rises. It starts at zero, and is raised to every
// log time read from disk and every cluster time received from a peer.
class ClusterClock {
 public:
  explicit ClusterClock(const EventLoop& loop) : loop_(loop), origin_(loop.get_time()) {}

  ClusterTime get_time() const {
    return ClusterTime(std::chrono::floor<Milliseconds>(get_precise_time()).count());
  }
  Duration get_precise_time() const { return loop_.get_time() - origin_; }

  void raise_to(ClusterTime time) {
    if (time > get_time()) origin_ = loop_.get_time() - Milliseconds(time.value);
  }

 private:
  const EventLoop& loop_;
  MonotonicTime origin_;
};

}  // namespace subspace
