#pragma once

#include <set>
#include <vector>

#include "metadata/control_channel.h"

namespace subspace {

inline constexpr char kDrainedState[] = "drained";
inline constexpr char kFencedState[] = "fenced";

// Combines the node reports in `reports`. A node without one is unreachable.
internal::ClusterStatus summarize_cluster(const internal::Topology& topology,
                                          const ControlResults& reports);

std::set<uint32_t> get_reachable_nodes(const internal::ClusterStatus& status);
uint32_t count_reachable_data_nodes(const internal::ClusterStatus& status);
std::vector<NodeId> list_data_nodes(const internal::Topology& topology);
internal::ControlRequest make_report_request();

}  // namespace subspace
