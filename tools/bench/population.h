#pragma once

#include "bench/plan.h"
#include "client/blocking_client.h"

namespace subspace::bench {

// Creates the plan's accounts, events and vessels through pipelined operator requests.
StatusOr<ImportedIds> populate_universe(const Plan& plan, BlockingClient& operator_client);

}  // namespace subspace::bench
