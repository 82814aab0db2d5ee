#pragma once

#include "common/time.h"
#include "orbit/motion.h"

namespace subspace {

struct DoubleDouble;

// The rate of a periodic motion. A low orbit makes 6e9 turns in a million years, after which a
// double would resolve its phase only to kilometres. Here the rate is a 128-bit binary fraction of
// a turn per millisecond, so integer overflow discards the whole turns exactly.
class Frequency {
 public:
  // A motion that does not repeat: its phase and period are zero.
  Frequency() = default;

  // A negative `period_s` turns backward, and zero does not turn.
  static Frequency from_period(double period_s);
  // The orbital frequency of `motion`, if it is elliptic around gravitational parameter `mu`.
  static Frequency from_orbit(const Motion& motion, double mu);

  double get_period_s() const { return period_s_; }

  // The fraction of a turn after `elapsed`, in [-0.5, 0.5].
  double get_phase(Milliseconds elapsed) const {
    const __uint128_t phase = turns_per_ms_ * static_cast<__uint128_t>(elapsed.count());
    return static_cast<double>(static_cast<int64_t>(phase >> 64)) * 0x1p-64;
  }

 private:
  explicit Frequency(const DoubleDouble& turns_per_second);

  __uint128_t turns_per_ms_ = 0;
  double period_s_ = 0;
};

}  // namespace subspace
