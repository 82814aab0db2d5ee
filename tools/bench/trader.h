#pragma once

#include "bench/pilot.h"

namespace subspace::bench {

// Open-loop load on the hot station: trades at a fixed rate, from a visitor that stays beside it.
class Trader {
 public:
  Trader(Session& session, Pilot& pilot) : session_(session), pilot_(pilot) {}

  // The first call launches the visitor. A rate of zero stops the trades.
  void set_rate(double trades_per_second, MonotonicTime time);

 private:
  void schedule_trade(MonotonicTime time);
  void launch_visitor(MonotonicTime time);
  void send_trade(MonotonicTime time);

  Session& session_;
  Pilot& pilot_;
  Duration interval_{};
  // Timers of earlier rates find another number here, and do nothing.
  uint32_t rate_number_ = 0;
  // Set from the request for the launch on. The visitor is zero until its reply.
  PlayerId visitor_owner_;
  VesselId visitor_;
};

}  // namespace subspace::bench
