#pragma once

#include <optional>
#include <vector>

#include "orbit/flight_path.h"
#include "orbit/solar_system.h"

namespace subspace {

// The points within `radius_m` of propagate(reference, t), for each t in `interval`. A tube stays
// around reference.body and ignores impact and escape; make_tubes() accounts for those.
struct Tube {
  friend bool operator==(const Tube&, const Tube&) = default;

  Motion reference;
  double radius_m = 0;
  TimeInterval interval;
};

// Tubes whose surfaces come this close may be reported as meeting.
inline constexpr double kContactToleranceM = 1;

inline bool share_body_and_time(const Tube& first, const Tube& second) {
  return first.reference.body == second.reference.body && first.interval.overlaps(second.interval);
}

// The tubes that follow `motion` during `interval`: one for each central body, up to any impact.
std::vector<Tube> make_tubes(const SolarSystem& system, const Motion& motion, double radius_m,
                             TimeInterval interval);
std::vector<Tube> make_tubes(const SolarSystem& system, const FlightPath& path,
                             TimeInterval interval);

// Returns a time no later than the first millisecond at which the tubes overlap, or nothing if
// they never do. At the returned time they are within kContactToleranceM, plus the full thrust
// displacement of a reference whose thrust has not ended. The work is bounded: if the common
// interval spans many orbits, the result may be merely the time up to which contact is excluded.
std::optional<UniverseTime> find_first_contact(const SolarSystem& system, const Tube& first,
                                               const Tube& second);

}  // namespace subspace
