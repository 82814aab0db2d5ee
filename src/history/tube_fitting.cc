#include "history/tube_fitting.h"

#include <algorithm>
#include <limits>

#include "history/deviation.h"
#include "history/fate_checks.h"

namespace subspace {
namespace {

// Wider tubes are fewer, but cause more false matches. This is about the radius of a scene, and
// lets one tube hold a long coast together with the burn that ends it.
constexpr double kMaxRadiusM = 25000;

bool has_tubes(const Version& version) {
  return !version.is_removal() && !version.attributes->is_docked();
}

bool try_extend_tube(const SolarSystem& system, Tube& tube, const Tube& segment) {
  if (tube.interval.end != segment.interval.start) return false;
  const std::optional<Deviation> deviation =
      bound_deviation(system, segment.reference, tube.reference, segment.interval,
                      {kMaxRadiusM, std::numeric_limits<double>::infinity()});
  if (!deviation) return false;
  tube.radius_m = std::max(tube.radius_m, deviation->position_m + segment.radius_m);
  tube.interval.end = segment.interval.end;
  return true;
}

}  // namespace

bool advance_tubes(const SolarSystem& system, const Version& head, const Version& successor,
                   TubeState& state, std::vector<IndexEntry>& closed_tubes) {
  if (head.motion == successor.motion && has_tubes(head) && has_tubes(successor)) return false;
  const auto close_open_tube = [&] {
    if (state.open_tube) closed_tubes.push_back({head.vessel, *state.open_tube});
    state.open_tube.reset();
  };
  const auto cover_segment = [&](const Tube& segment) {
    if (state.open_tube && try_extend_tube(system, *state.open_tube, segment)) return;
    close_open_tube();
    state.open_tube = segment;
  };

  const TimeInterval interval{state.head_start, successor.stamp};
  if (has_tubes(head) && !interval.is_empty()) {
    if (!has_fate_before(system, head.motion, interval.end)) {
      cover_segment({head.motion, 0, interval});  // the common case, without an allocation
    } else {
      for (const Tube& tube : make_tubes(system, head.motion, 0, interval)) cover_segment(tube);
    }
  }
  if (successor.is_removal()) close_open_tube();
  state.head_start = successor.stamp;
  return true;
}

std::vector<Tube> make_current_tubes(const SolarSystem& system, const Version& head,
                                     const TubeState& state) {
  std::vector<Tube> tubes;
  if (has_tubes(head)) tubes = make_tubes(system, head.motion, 0, {state.head_start, kEndOfTime});
  if (state.open_tube) tubes.push_back(*state.open_tube);
  return tubes;
}

}  // namespace subspace
