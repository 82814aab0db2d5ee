#pragma once

#include <vector>

#include "bench/plan.h"

namespace subspace::bench {

// The local bots that one worker runs. Each worker gets an equal part of every cohort, since
// cohorts differ in cost by a factor of ten.
std::vector<const BotPlan*> list_worker_bots(const Plan& plan, size_t worker_index,
                                             size_t worker_count);

}  // namespace subspace::bench
