#pragma once

#include <functional>
#include <string>

#include "bench/flight.h"
#include "bench/plan.h"
#include "subspace/v1/operator.pb.h"

namespace subspace::bench {

// Unique, and compressible about four times.
std::string draw_definition(const UniverseSpec& universe, Random& random);
v1::NewVessel draw_vessel(const UniverseSpec& universe, v1::VesselKind kind, const Motion& motion,
                          Random& random);
// The standing offer of every station.
v1::Offer make_station_offer();
// The flight whose first state is that of the bot's imported ship.
Flight make_initial_flight(const Plan& plan, const BotPlan& bot);

// Generates the initial vessels: first those of ImportedIds, in the order of its members, then the
// vessels around each site, the background up to vessel_count, and the catalog.
void generate_vessels(const Plan& plan, const std::function<void(v1::ImportedVessel)>& on_vessel);

}  // namespace subspace::bench
