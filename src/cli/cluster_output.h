#pragma once

#include <functional>

#include "cli/shared_arguments.h"

namespace subspace {

// Returns what is still awaited, or an empty string.
using StatusCondition = std::function<std::string(const internal::ClusterStatus&)>;

// Shows progress until `describe_wait` is satisfied, and then prints the cluster's status. Fails
// with kDeadlineExceeded if the description stays the same for `stall_timeout`.
Status wait_and_print_status(const ConnectionArguments& connection, Duration stall_timeout,
                             const StatusCondition& describe_wait);

// Satisfied once every node is ready.
std::string describe_unready_node(const internal::ClusterStatus& status);

void print_cluster_status(const internal::ClusterStatus& status, bool prints_json);

}  // namespace subspace
