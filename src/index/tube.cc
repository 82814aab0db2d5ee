#include "index/tube.h"

#include <algorithm>

#include "index/prepared_tube.h"
#include "orbit/trajectory.h"

namespace subspace {

std::vector<Tube> make_tubes(const SolarSystem& system, const Motion& motion, double radius_m,
                             TimeInterval interval) {
  std::vector<Tube> tubes;
  for (Motion reference = motion;;) {
    const Fate fate = predict_fate(system, reference);
    const TimeInterval around_body{interval.start, std::min(interval.end, fate.time)};
    if (!around_body.is_empty()) tubes.push_back({reference, radius_m, around_body});
    if (fate.kind != Fate::Kind::kEscape || fate.time >= interval.end) return tubes;
    reference = continue_around_parent(system, reference, fate.time);
    interval.start = std::max(interval.start, fate.time);
  }
}

std::optional<UniverseTime> find_first_contact(const SolarSystem& system, const Tube& first,
                                               const Tube& second) {
  if (!share_body_and_time(first, second)) return std::nullopt;
  return find_first_contact(PreparedTube(system, first), PreparedTube(system, second));
}

}  // namespace subspace
