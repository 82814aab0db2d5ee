#pragma once

#include "common/event_loop.h"

namespace subspace {

// Pressure is the share of its headroom that a node has used: 0 while it has plenty, 1 when its
// waits begin to exceed their limits, and this much when they are more than twice as long.
inline constexpr double kOverloadPressure = 2;

// Decides whether a gateway admits a new login. It is a token bucket whose rate falls to zero as
// the pressure rises to 1. A player who leaves returns a token, so a full node keeps its population
// and refuses only growth. At kOverloadPressure it refuses every new login.
class AdmissionControl {
 public:
  AdmissionControl(EventLoop& loop, Callback<double()> get_pressure);

  // Whether optional work, such as moving players, should slow down.
  bool is_under_pressure();
  bool can_admit_login();
  void on_login_admitted();
  void on_player_left();

  // When a refused client should return. Each attempt costs a TLS handshake, so clients get
  // successive times at a bounded rate, however many are waiting.
  Duration reserve_retry_delay();
  // The same for a client whose shard has no quorum. Zero while there are so few of them that their
  // own backoff suffices. New logins never postpone a reconnection.
  Duration reserve_outage_retry_delay(bool is_reconnection);

 private:
  Duration reserve_delay_at_rate(MonotonicTime& last_retry_time, double retries_per_second,
                                 Duration max_delay);

  EventLoop& loop_;
  Callback<double()> get_pressure_;
  double token_count_;
  MonotonicTime refill_time_;
  MonotonicTime last_login_retry_time_;
  MonotonicTime last_reconnection_retry_time_;
};

}  // namespace subspace
