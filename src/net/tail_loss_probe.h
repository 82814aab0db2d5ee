#pragma once

#include <algorithm>

#include "common/time.h"

namespace subspace {

// Decides when a client repeats its newest datagram. A server answers every request promptly, so an
// overdue acknowledgement means that the request or its reply was lost. The timeout follows the
// measured response time, so a slow server gets few repetitions.
class TailLossProbe {
 public:
  // MonotonicTime::max() if no probe is scheduled.
  MonotonicTime get_deadline() const { return deadline_; }

  void on_request_sent(MonotonicTime now, Duration round_trip_time) {
    request_time_ = now;
    deadline_ = now + std::max(response_time_, round_trip_time) * 5 / 4 + kMargin;
  }

  // All frames have been acknowledged.
  void on_acknowledged(MonotonicTime now) {
    if (request_time_ != MonotonicTime::max())
      response_time_ += (now - request_time_ - response_time_) / kSmoothingDivisor;
    cancel_probe();
  }

  void on_probe_sent() { deadline_ = MonotonicTime::max(); }
  void cancel_probe() { request_time_ = deadline_ = MonotonicTime::max(); }

 private:
  // Covers a replication round and its commit.
  static constexpr Duration kMargin = 30ms;
  static constexpr int kSmoothingDivisor = 4;

  MonotonicTime deadline_ = MonotonicTime::max();
  MonotonicTime request_time_ = MonotonicTime::max();
  Duration response_time_{};
};

}  // namespace subspace
