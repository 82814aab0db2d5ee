#include "client/player_clock.h"

#include <algorithm>

namespace subspace {
namespace {

// The local clock may run this much faster than cluster time.
constexpr int kMaxDriftPercent = 2;
// Cluster time is truncated to milliseconds, and differs slightly between successive leaders.
constexpr Milliseconds kSkewMargin = 2ms;
// A running client notices within this time that the player's time may be standing still.
constexpr Milliseconds kMaxStampDelay = 5s;

}  // namespace

void PlayerClock::accept_time(UniverseTime stated_time, MonotonicTime now) {
  if (receive_time_ && stated_time <= stated_time_) return;
  if (!receive_time_ && newest_stamp_ > stated_time + kMaxStampDelay) newest_stamp_ = stated_time;
  reached_time_ = receive_time_ ? std::max(stated_time, get_lower_bound(now)) : stated_time;
  stated_time_ = stated_time;
  receive_time_ = now;
}

UniverseTime PlayerClock::estimate_time(MonotonicTime now) const {
  if (!is_warping()) return stated_time_ + get_elapsed_time(now);
  const Milliseconds progress = stated_time_ - clock_.start_time;
  const ClusterTime stated_cluster_time =
      clock_.start_cluster_time + (progress > 0ms ? progress / int64_t{clock_.rate} : progress);
  return clock_.get_time(stated_cluster_time + get_elapsed_time(now));
}

UniverseTime PlayerClock::issue_stamp(MonotonicTime now) {
  newest_stamp_ = std::max(newest_stamp_, get_lower_bound(now));
  return newest_stamp_;
}

Duration PlayerClock::get_stamp_delay(UniverseTime stamp, MonotonicTime now) const {
  const UniverseTime lower_bound = get_lower_bound(now);
  // A stamp that this clock did not issue is for the server to judge.
  return lower_bound < stamp && stamp <= newest_stamp_ ? stamp - lower_bound : 0ms;
}

Milliseconds PlayerClock::get_elapsed_time(MonotonicTime now) const {
  return std::chrono::floor<Milliseconds>(now - receive_time_.value_or(now));
}

// A warp may end at any moment, but an online player's clock never runs slower than 1x.
UniverseTime PlayerClock::get_lower_bound(MonotonicTime now) const {
  const Milliseconds advance = get_elapsed_time(now) * (100 - kMaxDriftPercent) / 100 - kSkewMargin;
  return std::max(reached_time_, stated_time_ + advance);
}

}  // namespace subspace
