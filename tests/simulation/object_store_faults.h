#pragma once

#include "simulation/run_context.h"

namespace subspace {

// Gives half of the seeds an object store, to which data moves within seconds.
RunConfig choose_object_store(RunConfig config);

// Makes the object store healthy, slow, unreliable, down or corrupt in turn, until the fault phase
// ends.
void start_object_store_faults(RunContext& context);

// OK if the bucket's segments are exactly those that the catalogs of all replicas name.
Status check_object_store(RunContext& context);

}  // namespace subspace
