// The C++ SDK's planner as a filter, for comparison with the Python SDK's. Each input line is
// "<epoch> <v1::Motion in text format>", and each output line a v1::FlightPlan in which the orbit
// after the first entry is made circular.

#include <iostream>

#include "client/requests.h"
#include "model/version.h"
#include "orbit/patched_conics.h"

int main() {
  using namespace subspace;
  const SolarSystem& system = SolarSystem::get_built_in();
  UniverseTime epoch;
  for (std::string text; std::getline(std::cin >> epoch.value, text);) {
    const Motion motion = decode_motion(parse_message<v1::Motion>(text), epoch);
    std::vector<Motion> legs = plan_flight(system, motion, {}, 1).value();
    if (const auto burn = legs.empty() ? std::nullopt : find_circularization_burn(system, legs[0]))
      legs = plan_flight(system, motion, {&*burn, 1}, 2).value();
    fmt::print("{}\n", encode_legs(legs).ShortDebugString());
  }
}
