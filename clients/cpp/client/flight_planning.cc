#include "client/flight_planning.h"

#include "model/version.h"
#include "orbit/patched_conics.h"

namespace subspace {

std::optional<v1::Request> attach_flight_plans(const SolarSystem& system, uint32_t max_leg_count,
                                               const v1::Request& request) {
  std::optional<v1::Request> result;
  // `select_write` returns the counterpart of `write` in the copy.
  const auto attach_plan = [&](const auto& write, int64_t stamp, auto select_write) {
    const Motion motion = decode_motion(write.state().motion(), UniverseTime(stamp));
    if (write.has_flight_plan() || motion.is_landed || motion.thrust_um_s2 != Motion().thrust_um_s2)
      return;
    // The server states what is wrong with an invalid state.
    const StatusOr<std::vector<Motion>> legs = plan_flight(system, motion, {}, max_leg_count);
    if (!legs.ok() || legs->empty()) return;
    if (!result) result = request;
    *select_write()->mutable_flight_plan() = encode_legs(*legs);
  };
  if (request.has_update()) {
    attach_plan(request.update(), request.update().stamp(),
                [&] { return result->mutable_update(); });
  } else if (request.has_launch()) {
    attach_plan(request.launch().vessel(), request.launch().stamp(),
                [&] { return result->mutable_launch()->mutable_vessel(); });
  } else if (request.has_separate()) {
    const v1::Separate& separate = request.separate();
    attach_plan(separate, separate.stamp(), [&] { return result->mutable_separate(); });
    attach_plan(separate.part(), separate.stamp(),
                [&] { return result->mutable_separate()->mutable_part(); });
  }
  return result;
}

}  // namespace subspace
