#include "index/closest_approach.h"

#include <algorithm>

namespace subspace {
namespace {

// In radians of the faster orbit. The distance has about four extremes per orbit, so a step that
// holds two of them misses only a very shallow minimum.
constexpr double kStepAngle = 0.2;
constexpr Milliseconds kMinStep = 100ms;
constexpr Milliseconds kMaxStep = 1h;

struct Sample {
  UniverseTime time;
  double distance_m = 0;
  double relative_speed_m_s = 0;
  // Half the derivative of the squared distance.
  double range_rate = 0;
  Milliseconds step{};
};

Sample take_sample(const PreparedTube& first, const PreparedTube& second, UniverseTime time) {
  const StateVector left = first.get_state(time);
  const StateVector right = second.get_state(time);
  const auto get_time_scale_s = [mu = first.get_body().mu](const StateVector& state) {
    const double radius_m = norm(state.position);
    return radius_m / std::sqrt(std::max(dot(state.velocity, state.velocity), mu / radius_m));
  };
  const double step_ms =
      1e3 * kStepAngle * std::min(get_time_scale_s(left), get_time_scale_s(right));
  const Vector3 offset = right.position - left.position;
  const Vector3 velocity = right.velocity - left.velocity;
  return {time, norm(offset), norm(velocity), dot(offset, velocity),
          Milliseconds(static_cast<int64_t>(
              std::clamp<double>(step_ms, kMinStep.count(), kMaxStep.count())))};
}

// False position, with the Illinois correction for an end that does not move.
Sample refine_minimum(const PreparedTube& first, const PreparedTube& second, Sample closing,
                      Sample opening) {
  for (const Sample* last_moved = nullptr; opening.time - closing.time > 1ms;) {
    const int64_t width_ms = (opening.time - closing.time).count();
    const double fraction = closing.range_rate / (closing.range_rate - opening.range_rate);
    const Milliseconds offset(std::clamp<int64_t>(
        std::llround(fraction * static_cast<double>(width_ms)), 1, width_ms - 1));
    const Sample middle = take_sample(first, second, closing.time + offset);
    Sample& moved = middle.range_rate < 0 ? closing : opening;
    if (&moved == last_moved) (&moved == &closing ? opening : closing).range_rate /= 2;
    moved = middle;
    last_moved = &moved;
  }
  return closing.distance_m <= opening.distance_m ? closing : opening;
}

}  // namespace

ClosestApproach find_closest_approach(const PreparedTube& first, const PreparedTube& second,
                                      TimeInterval interval) {
  interval = interval.intersect(first.get_tube().interval).intersect(second.get_tube().interval);
  if (interval.is_empty()) return {};
  const bool is_static =
      first.get_tube().reference.is_landed && second.get_tube().reference.is_landed;
  const UniverseTime last_time = is_static ? interval.start : interval.end - 1ms;
  Sample previous = take_sample(first, second, interval.start);
  Sample closest = previous;
  while (previous.time < last_time) {
    const Sample next =
        take_sample(first, second, std::min(previous.time + previous.step, last_time));
    const Sample minimum = previous.range_rate < 0 && next.range_rate > 0
                               ? refine_minimum(first, second, previous, next)
                               : next;
    if (minimum.distance_m < closest.distance_m) closest = minimum;
    previous = next;
  }
  return {closest.distance_m, closest.time, closest.relative_speed_m_s};
}

}  // namespace subspace
