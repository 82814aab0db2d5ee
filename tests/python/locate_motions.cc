// The server's propagation as a filter, for comparison with the Python SDK's.
// Each input line is "<epoch> <time> <v1::Motion in text format>".

#include <iostream>

#include "client/requests.h"
#include "model/version.h"
#include "orbit/trajectory.h"

int main() {
  using namespace subspace;
  UniverseTime epoch;
  UniverseTime time;
  for (std::string text; std::getline(std::cin >> epoch.value >> time.value, text);) {
    const Motion motion = decode_motion(parse_message<v1::Motion>(text), epoch);
    const auto [body, state, is_crashed] = locate(SolarSystem::get_built_in(), motion, time);
    const auto& [position, velocity] = state;
    fmt::print("[{}, [{}, {}, {}], [{}, {}, {}], {}]\n", body, position.x, position.y, position.z,
               velocity.x, velocity.y, velocity.z, is_crashed);
  }
}
