#pragma once

#include <functional>
#include <string>

#include "bench/flight.h"
#include "bench/plan.h"
#include "subspace/v1/operator.pb.h"

namespace subspace::bench {

// One of the processes that import the vessels of Plan::part.
struct ImportPart {
  size_t index = 0;
  size_t count = 1;
};

// A part of a run imports the stations of its sites and the vessels of its bots, and so has their
// ids. All other vessels are dealt out in turn.
bool is_imported_by(const Plan& plan, ImportPart part, size_t vessel_index);

// Unique. An eighth of its bytes are random, so no compressor gains more than eight times.
std::string draw_definition(const UniverseSpec& universe, Random& random);
v1::NewVessel draw_vessel(const UniverseSpec& universe, v1::VesselKind kind, const Motion& motion,
                          Random& random);
v1::Launch draw_ship_launch(const UniverseSpec& universe, const Motion& motion, Random& random);
// Near `site`, and drifting away from it.
Motion draw_launch_motion(const Site& site, UniverseTime time, Random& random);
// One piece of debris from `parent`, which has `motion`.
v1::Separate draw_separation(const UniverseSpec& universe, const Cohort& cohort, VesselId parent,
                             const Motion& motion, Random& random);
// A vessel without a definition that can pay for `trade_count` station trades.
v1::Launch draw_visitor_launch(const UniverseSpec& universe, const Motion& motion,
                               uint32_t trade_count, Random& random);
// One lot of the standing offer that every station has.
v1::Trade make_station_trade(VesselId visitor, VesselId station);
// One lot of the vendor offer that every station has if some cohort purchases.
v1::Purchase make_station_purchase(VesselId buyer, VesselId station);
// The flight whose first state is that of the bot's imported ship.
Flight make_initial_flight(const Plan& plan, const BotPlan& bot);

// Generates the initial vessels: first those of ImportedIds, in the order of its members, then the
// vessels around each site, the background up to vessel_count, and the catalog. The division into
// parts changes no vessel.
void generate_vessels(const Plan& plan, ImportPart part,
                      const std::function<void(v1::ImportedVessel)>& on_vessel);

}  // namespace subspace::bench
