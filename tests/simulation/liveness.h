#pragma once

#include "simulation/workload.h"

namespace subspace {

// Runs the simulation until `check` returns OK. After `timeout`, adds its status as a failure and
// returns false.
bool wait_until_ok(RunContext& context, Duration timeout, Callback<Status()> check);

// Call it once all faults are healed and the workload has stopped. Requires that all nodes become
// ready, requests get outcomes, views become complete and current, and every player can write.
// Then it logs everybody out, and requires that no login, control, intent or message is left.
bool check_liveness(RunContext& context, Workload& workload);

}  // namespace subspace
