#pragma once

#include "admin/metric_set.h"
#include "server/credentials.h"

namespace subspace {

// The disk's space, the certificates' expiry times and the log's losses.
void add_host_metrics(const NodeConfig& config, const Credentials& credentials, MetricSet& metrics);

}  // namespace subspace
