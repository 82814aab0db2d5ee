// Prints a seeded series of versions of one vessel, for comparison with the Python SDK's decoder.
// Each line is a v1::VesselVersion and its difference from the previous one, in hexadecimal.

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "support/random_updates.h"

int main() {
  using namespace subspace;
  SeededRandom random(1);
  v1::VesselVersion next;
  next.set_vessel_id(random.generate_bits());
  for (int index = 0; index < 5000; ++index) {
    const v1::VesselVersion base = std::exchange(next, generate_update(next, random));
    fmt::print("{} {}\n", absl::BytesToHexString(next.SerializeAsString()),
               absl::BytesToHexString(make_difference(base, next)));
  }
}
