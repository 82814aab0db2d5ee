#include "index/tube.h"

#include <algorithm>

#include "index/prepared_tube.h"
#include "orbit/trajectory.h"

namespace subspace {

std::vector<Tube> make_tubes(const SolarSystem& system, const Motion& motion, double radius_m,
                             TimeInterval interval) {
  std::vector<Tube> tubes;
  for (Motion reference = motion;;) {
    const TrajectoryEnd trajectory_end = predict_trajectory_end(system, reference);
    const TimeInterval around_body{interval.start, std::min(interval.end, trajectory_end.time)};
    if (!around_body.is_empty()) tubes.push_back({reference, radius_m, around_body});
    if (trajectory_end.kind != TrajectoryEnd::Kind::kEscape || trajectory_end.time >= interval.end)
      return tubes;
    reference = continue_around_parent(system, reference, trajectory_end.time);
    interval.start = std::max(interval.start, trajectory_end.time);
  }
}

std::vector<Tube> make_tubes(const SolarSystem& system, const FlightPath& path,
                             TimeInterval interval) {
  if (path.legs.empty()) return make_tubes(system, path.first_motion, 0, interval);
  std::vector<Tube> tubes;
  path.visit_segments(interval, [&](const Motion& motion, TimeInterval part) {
    std::ranges::copy(make_tubes(system, motion, 0, part), std::back_inserter(tubes));
  });
  return tubes;
}

std::optional<UniverseTime> find_first_contact(const SolarSystem& system, const Tube& first,
                                               const Tube& second) {
  if (!share_body_and_time(first, second)) return std::nullopt;
  return find_first_contact(PreparedTube(system, first), PreparedTube(system, second));
}

}  // namespace subspace
