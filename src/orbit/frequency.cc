#include "orbit/frequency.h"

#include "orbit/double_double.h"

namespace subspace {
namespace {

constexpr DoubleDouble kPreciseTwoPi{0x1.921fb54442d18p+2, 0x1.1a62633145c07p-52};

DoubleDouble sum_squares(const std::array<int64_t, 3>& components) {
  __uint128_t sum = 0;
  for (const int64_t component : components) sum += static_cast<__int128_t>(component) * component;
  return to_double_double(sum);
}

__uint128_t to_binary_fraction(double turns) {
  return static_cast<__uint128_t>(static_cast<__int128_t>((turns - std::trunc(turns)) * 0x1p127))
         << 1;
}

}  // namespace

Frequency::Frequency(const DoubleDouble& turns_per_second) : period_s_(1 / turns_per_second.high) {
  const DoubleDouble turns_per_ms = turns_per_second / DoubleDouble{1000};
  turns_per_ms_ = to_binary_fraction(turns_per_ms.high) + to_binary_fraction(turns_per_ms.low);
}

Frequency Frequency::from_period(double period_s) {
  return period_s == 0 ? Frequency() : Frequency(DoubleDouble{1} / DoubleDouble{period_s});
}

Frequency Frequency::from_orbit(const Motion& motion, double mu) {
  const DoubleDouble squared_radius_mm = sum_squares(motion.position_mm);
  if (squared_radius_mm.high == 0) return {};
  const DoubleDouble beta =
      DoubleDouble{mu} * DoubleDouble{2000} / compute_sqrt(squared_radius_mm) -
      sum_squares(motion.velocity_um_s) / DoubleDouble{1e12};
  if (beta.high <= 0) return {};
  return Frequency(beta * compute_sqrt(beta) / (kPreciseTwoPi * DoubleDouble{mu}));
}

}  // namespace subspace
