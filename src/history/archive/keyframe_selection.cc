#include "history/archive/keyframe_selection.h"

#include <utility>

#include "history/archive/deviation.h"
#include "history/heads/trajectory_end_checks.h"
#include "orbit/written_state.h"

namespace subspace {
namespace {

bool can_substitute(const SolarSystem& system, const HistoryOptions& options,
                    const Motion& keyframe, const Motion& exact, TimeInterval interval) {
  if (interval.is_empty()) return true;
  const Deviation limit{options.position_tolerance_m, options.velocity_tolerance_m_s};
  if (interval.start == exact.epoch &&
      prove_brief_deviation(system, keyframe, exact, interval.end, limit)) {
    return true;
  }
  // Nearby orbits crash or escape at different times, which no tolerance covers.
  return bound_deviation(system, exact, keyframe, interval, limit) &&
         !has_trajectory_end_before(system, exact, interval.end) &&
         !has_trajectory_end_before(system, keyframe, interval.end);
}

// A plan update may be dropped before a leg of it or of the last keyframe starts. Its successor
// must not be a plain update, which has the attributes of the version before it.
bool is_replaced_plan(const Version& version, const Version& successor,
                      const KeyframeState& state) {
  return version.write_kind == v1::WRITE_KIND_PLAN_UPDATE && version.has_legs() &&
         successor.write_kind == v1::WRITE_KIND_PLAN_UPDATE &&
         successor.stamp <= std::min(state.first_leg_time, version.get_path().legs.front().epoch);
}

}  // namespace

bool select_keyframe(const SolarSystem& system, const HistoryOptions& options,
                     const Version& version, const Version& successor, KeyframeState& state) {
  const bool has_thrust = is_thrusting(version.motion);
  const bool was_thrusting = std::exchange(state.was_thrusting, has_thrust);
  const bool thrust_continues =
      is_thrusting(successor.motion) && successor.stamp - version.motion.epoch <= kThrustDuration;
  // Both the last state under thrust and the coasting state that follows it.
  const bool ends_burn = has_thrust ? !thrust_continues : was_thrusting;

  const bool is_keyframe = options.is_exact_for_ever() ||
                           (version.is_event() && !is_replaced_plan(version, successor, state)) ||
                           ends_burn || !state.last_keyframe ||
                           !can_substitute(system, options, *state.last_keyframe, version.motion,
                                           {version.stamp, successor.stamp});
  if (is_keyframe) {
    state.last_keyframe = version.motion;
    state.first_leg_time = version.get_path().get_next_leg_time(version.motion.epoch);
  }
  return is_keyframe;
}

}  // namespace subspace
