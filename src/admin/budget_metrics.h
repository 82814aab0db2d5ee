#pragma once

#include "admin/metric_set.h"
#include "node/node.h"

namespace subspace {

// The node's memory budgets, and what the accounts' budgets have throttled on it.
void add_budget_metrics(MetricSet& metrics, Node& node);

}  // namespace subspace
