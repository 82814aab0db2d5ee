#pragma once

#include <memory>

#include "common/status.h"
#include "orbit/solar_system.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

// What is fixed when a cluster is created. Background work reads it too.
struct UniverseRules {
  v1::Settings settings;
  SolarSystem solar_system;
};

// Fails, naming the setting and its range, if no cluster can run on `settings`.
StatusOr<std::shared_ptr<const UniverseRules>> make_universe_rules(const v1::Settings& settings);

}  // namespace subspace
