#pragma once

#include <functional>

#include "bench/plan.h"
#include "common/slot.h"

// A lose_quorum fault must stop the players of some shards, and no others. These two functions let
// the report tell them apart.

namespace subspace::bench {

// If the scenario has such a fault, appends an empty, unmeasured copy of each cohort. The copies
// have the label "in_outage".
void add_outage_cohorts(Plan& plan);

// Moves each bot whose first account or ship is in a stopped slot to the copy of its cohort.
// Requires that add_outage_cohorts() has added them.
void move_bots_to_outage_cohorts(const ImportedIds& ids,
                                 const std::function<bool(Slot)>& is_stopped, Plan& plan);

}  // namespace subspace::bench
