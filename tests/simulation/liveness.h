#pragma once

#include "simulation/workload.h"

namespace subspace {

// Runs the simulation until `check` returns OK. After `timeout`, adds its status as a failure and
// returns false.
bool wait_until_ok(RunContext& context, Duration timeout, Callback<Status()> check);

// OK if this reply to GetUniverseStatus shows no login, control, intent or unconfirmed message.
Status check_idle_universe(v1::Reply reply);

// Cuts a random link, in one or both directions, and requires all nodes to be ready within 2 s.
void cut_link_permanently(RunContext& context);

// Call it once the cluster has recovered and the workload has stopped. Requires that requests get
// outcomes, that views become complete, and that new requests are answered promptly.
// Then it logs everybody out, and requires an idle universe.
bool check_liveness(RunContext& context, Workload& workload, const NodeSupervisor& supervisor);

}  // namespace subspace
