#include "orbit/elementary.h"

namespace subspace {
namespace {

// Both functions halve the angle until four terms of their series are exact to double precision.
constexpr double kSeriesLimit = 0.01;

}  // namespace

double compute_atan2(double y, double x) {
  if (x < 0) return (y < 0 ? -std::numbers::pi : std::numbers::pi) - compute_atan2(y, -x);
  if (y == 0) return 0;
  double scale = 1;
  for (; std::abs(y) > kSeriesLimit * x; scale *= 2) x += std::sqrt(x * x + y * y);
  const double tangent = y / x;
  const double square = tangent * tangent;
  return scale * tangent * (1 - square * (1. / 3 - square * (1. / 5 - square * (1. / 7))));
}

double compute_asinh(double x) {
  double scale = 1;
  for (; std::abs(x) > kSeriesLimit; scale *= 2) x /= std::sqrt(2 + 2 * std::sqrt(1 + x * x));
  const double square = x * x;
  return scale * x * (1 - square * (1. / 6 - square * (3. / 40 - square * (15. / 336))));
}

}  // namespace subspace
