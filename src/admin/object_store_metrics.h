#pragma once

#include "admin/metric_set.h"

namespace subspace {

class ColdTier;

void add_object_store_metrics(MetricSet& metrics, const ColdTier& tier);

}  // namespace subspace
