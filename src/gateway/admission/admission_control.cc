#include "gateway/admission/admission_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace subspace {
namespace {

// Below this pressure, only the handshakes limit the rate.
constexpr double kMinLimitingPressure = 0.2;
constexpr double kMaxLoginsPerSecond = 300;
// Above the random fluctuation of a steady population, and about 1% of a node's players.
constexpr double kMaxTokenCount = 32;
constexpr Duration kMinRetryDelay = 1s;
// The handshakes of retries take about 15% of a core without pressure, and 2% without headroom.
constexpr double kMaxRetriesPerSecond = 250;
constexpr double kMinRetriesPerSecond = 25;
constexpr Duration kMaxRetryDelay = 40s;
// Clients choose a random node, so the queue of one with few loops would collect them all. A player
// who retries this often costs a third as much as one who is online.
constexpr Duration kMaxReconnectionDelay = 15s;

}  // namespace

AdmissionControl::AdmissionControl(EventLoop& loop, Callback<double()> get_pressure)
    : loop_(loop),
      get_pressure_(std::move(get_pressure)),
      token_count_(kMaxTokenCount),
      refill_time_(loop.get_time()) {}

bool AdmissionControl::is_under_pressure() { return get_pressure_() >= 0.5; }

bool AdmissionControl::can_admit_login() {
  const double pressure = get_pressure_();
  const double headroom = std::max(1 - pressure, 0.0);
  const MonotonicTime now = loop_.get_time();
  const double elapsed_s = (now - std::exchange(refill_time_, now)) / 1.0s;
  // Quadratic, because the pressure follows the logins with a delay of seconds.
  token_count_ += kMaxLoginsPerSecond * headroom * headroom * elapsed_s;
  if (pressure < kMinLimitingPressure || token_count_ > kMaxTokenCount)
    token_count_ = kMaxTokenCount;
  return pressure < kOverloadPressure && token_count_ >= 1;
}

void AdmissionControl::on_login_admitted() { token_count_ -= 1; }

void AdmissionControl::on_player_left() { token_count_ += 1; }

Duration AdmissionControl::reserve_retry_delay() {
  return reserve_delay_at_rate(
      last_login_retry_time_,
      std::max(kMaxRetriesPerSecond * (1 - get_pressure_()), kMinRetriesPerSecond), kMaxRetryDelay);
}

// A reconnection will be admitted whatever the pressure, so that must not postpone it.
Duration AdmissionControl::reserve_outage_retry_delay(bool is_reconnection) {
  const Duration delay = reserve_delay_at_rate(
      is_reconnection ? last_reconnection_retry_time_ : last_login_retry_time_,
      kMaxRetriesPerSecond, is_reconnection ? kMaxReconnectionDelay : kMaxRetryDelay);
  return delay > kMinRetryDelay * 5 / 4 ? delay : 0s;
}

Duration AdmissionControl::reserve_delay_at_rate(MonotonicTime& last_retry_time,
                                                 double retries_per_second, Duration max_delay) {
  const MonotonicTime now = loop_.get_time();
  const Duration interval = Duration(1s) / std::lround(retries_per_second);
  if (last_retry_time + interval > now + max_delay)
    return max_delay - Duration(loop_.generate_random() % (max_delay.count() / 2));
  last_retry_time = std::max(last_retry_time + interval, now + kMinRetryDelay);
  return last_retry_time - now;
}

}  // namespace subspace
