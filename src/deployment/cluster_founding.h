#pragma once

#include <functional>
#include <vector>

#include "deployment/cluster_directory.h"

namespace subspace {

// Sets the cluster_name of `topology`, a result of plan_cluster() for `nodes`, and calls `found`.
//
// An empty node joins whichever cluster has its name, so no two may get the same. If `directory`
// has founded one already, its nodes get a new name, and this fails until they have loaded it.
// `directory` is null, or lists exactly `nodes`.
Status found_named_cluster(ClusterDirectory* directory, const std::vector<AdminClient>& nodes,
                           internal::Topology topology,
                           const std::function<Status(const internal::Topology&)>& found);

}  // namespace subspace
