#pragma once

#include <memory>

#include "common/status.h"
#include "orbit/solar_system.h"
#include "subspace/v1/settings.pb.h"

namespace subspace {

struct UniverseRules {
  // They follow the topology, so only the event loop may read them.
  v1::Settings settings;
  // Background work reads it too.
  SolarSystem solar_system;
};

// Fails, naming the setting and its range, if no cluster can run on `settings`.
StatusOr<std::shared_ptr<UniverseRules>> make_universe_rules(const v1::Settings& settings);

// The part of make_universe_rules() that checks Settings.suspended_offers.
Status check_suspended_offers(const google::protobuf::RepeatedPtrField<v1::SuspendedOffer>& offers);

}  // namespace subspace
