#include "history/tubes/tube_fitting.h"

#include <algorithm>
#include <limits>

#include "history/heads/trajectory_end_checks.h"
#include "history/reads/vessel_filter.h"
#include "index/tube_format.h"
#include "orbit/propagation.h"
#include "orbit/written_state.h"

namespace subspace {
namespace {

// Wider tubes are fewer, but cause more false matches. This is about the radius of a scene, and
// lets one tube hold a long coast together with the burn that ends it.
constexpr double kMaxRadiusM = 25000;
constexpr double kMaxRoundingErrorM = 2000;
// The vessels of a crowded site are metres apart, and a scene there has to load each whose tube
// meets it. So a vessel that stays landed keeps a narrow tube, whatever it does before and after.
constexpr Milliseconds kMinParkedDuration = 10min;
constexpr double kMaxParkedRadiusM = 10;
// A power of two.
constexpr Milliseconds kSampleInterval = 2048ms;
constexpr Milliseconds kMaxSampledGap = 1s;

bool is_parked(const Tube& tube) {
  return tube.reference.is_landed && tube.interval.end - tube.interval.start >= kMinParkedDuration;
}

bool has_tubes(const Version& version) {
  return !version.is_removal() && !version.attributes->is_docked();
}

// The updates of a burn share one solution of Kepler's equation for each kSampleInterval. Its time
// follows from the stamp, so the result is the same whether or not `sample` held it.
std::optional<double> bound_distance_by_sample(const SolarSystem& system, const Motion& reference,
                                               const Tube& segment, CoastSample& sample) {
  const Motion& motion = segment.reference;
  const UniverseTime time(motion.epoch.value & -kSampleInterval.count());
  if (motion.is_landed || reference.is_landed || motion.body != reference.body ||
      segment.interval.start < motion.epoch ||
      segment.interval.end - motion.epoch > kMaxSampledGap ||
      time - reference.epoch <= (is_thrusting(reference) ? kThrustDuration : 0ms)) {
    return std::nullopt;
  }
  if (sample.time != time) sample = {time, propagate_without_thrust(system, reference, time)};
  return bound_brief_distance(system, sample, motion, segment.interval.end);
}

bool try_extend_tube(const SolarSystem& system, Tube& tube, const Tube& segment,
                     CoastSample& sample) {
  if (tube.interval.end != segment.interval.start) return false;
  const double max_radius_m =
      is_parked(tube) || is_parked(segment) ? kMaxParkedRadiusM : kMaxRadiusM;
  if (is_parked(segment) && tube.radius_m > max_radius_m) return false;
  std::optional<double> distance_m =
      bound_distance_by_sample(system, tube.reference, segment, sample);
  if (!distance_m || *distance_m > max_radius_m) {
    const std::optional<Deviation> deviation =
        bound_deviation(system, segment.reference, tube.reference, segment.interval,
                        {max_radius_m, std::numeric_limits<double>::infinity()});
    if (!deviation) return false;
    distance_m = deviation->position_m;
  }
  tube.radius_m = std::max(tube.radius_m, std::ceil(*distance_m + segment.radius_m));
  tube.interval.end = segment.interval.end;
  return true;
}

// Rounds all components but the largest of the velocity, which then restores the orbit's energy.
// The period is thus unchanged, and the error does not grow with each orbit.
Motion round_motion(const Body& body, const Motion& exact) {
  Motion motion = exact;
  motion.thrust_um_s2 = {};
  for (auto* vector : {&motion.position_mm, &motion.velocity_um_s}) {
    for (int64_t& component : *vector) {
      component = (component + kCoarseComponentUnit / 2) & -kCoarseComponentUnit;
    }
  }
  if (motion.is_landed) return motion;
  const auto compute_double_energy = [&](const Motion& state) {
    const auto [position, velocity] = make_conic(body, state).get_initial_state();
    return dot(velocity, velocity) - 2 * body.mu / norm(position);
  };
  int64_t& largest = *std::ranges::max_element(motion.velocity_um_s, {},
                                               [](int64_t value) { return std::abs(value); });
  const auto speed = static_cast<double>(largest);
  const double square =
      speed * speed + (compute_double_energy(exact) - compute_double_energy(motion)) * 1e12;
  if (square > 0) largest = std::llround(std::copysign(std::sqrt(square), speed));
  return motion;
}

// Returns a slightly wider tube that contains `tube` and takes a third less space.
Tube round_tube(const SolarSystem& system, const Tube& tube) {
  if (is_parked(tube)) return tube;
  const Motion rounded = round_motion(system.get_body(tube.reference.body), tube.reference);
  const std::optional<Deviation> deviation =
      bound_deviation(system, tube.reference, rounded, tube.interval,
                      {kMaxRoundingErrorM, std::numeric_limits<double>::infinity()});
  if (!deviation) return tube;
  return {rounded, std::ceil(tube.radius_m + deviation->position_m), tube.interval};
}

void close_open_tube(const SolarSystem& system, VesselId vessel, TubeState& state,
                     std::vector<IndexEntry>& closed_tubes) {
  if (state.open_tube) closed_tubes.push_back({vessel, round_tube(system, *state.open_tube)});
  state.open_tube.reset();
  state.reference_sample = {};
}

}  // namespace

bool advance_tubes(const SolarSystem& system, const Version& head, const Version& successor,
                   TubeState& state, std::vector<IndexEntry>& closed_tubes) {
  if (head.motion == successor.motion && has_tubes(head) && has_tubes(successor) &&
      std::ranges::equal(head.get_path().legs, successor.get_path().legs)) {
    return false;
  }
  end_head_motion(system, head, successor.stamp, state, closed_tubes);
  if (successor.is_removal()) close_open_tube(system, head.vessel, state, closed_tubes);
  return true;
}

bool end_head_motion(const SolarSystem& system, const Version& head, UniverseTime stamp,
                     TubeState& state, std::vector<IndexEntry>& closed_tubes) {
  bool has_new_tube = false;
  const auto cover_segment = [&](const Tube& segment) {
    if (state.open_tube &&
        try_extend_tube(system, *state.open_tube, segment, state.reference_sample))
      return;
    has_new_tube = true;
    close_open_tube(system, head.vessel, state, closed_tubes);
    state.open_tube = segment;
  };

  const TimeInterval interval{state.head_start, stamp};
  if (has_tubes(head) && !interval.is_empty()) {
    if (!head.has_legs() && !has_trajectory_end_before(system, head.motion, interval.end)) {
      cover_segment({head.motion, 0, interval});  // the common case, without an allocation
    } else {
      for (const Tube& tube : make_tubes(system, head.get_path(), interval)) cover_segment(tube);
    }
  }
  state.head_start = stamp;
  return has_new_tube;
}

CurrentTubes make_current_tubes(const SolarSystem& system, const Version& head,
                                const TubeState& state) {
  std::vector<Tube> tubes;
  if (has_tubes(head)) tubes = make_tubes(system, head.get_path(), {state.head_start, kEndOfTime});
  if (state.open_tube) tubes.push_back(*state.open_tube);
  return {std::move(tubes), make_kind_mask(head.attributes->get_kind())};
}

}  // namespace subspace
