#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "deployment/admin_client.h"
#include "deployment/member_selection.h"

// Blocking steps over the HTTP APIs of several nodes.

namespace subspace {

inline bool is_transient_failure(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

// Repeats `attempt` while its failure is transient, for at most `timeout`.
Status retry_until_available(Duration timeout, const std::function<Status()>& attempt);

StatusOr<internal::NodeIdentity> get_identity(const AdminClient& node);

// The topology that would found a cluster from `nodes`. Fails with kAlreadyExists if one of them
// belongs to a cluster.
StatusOr<internal::Topology> plan_cluster(const std::vector<AdminClient>& nodes,
                                          const v1::Settings& settings);
// The same for a universe that is not restored, whose shard_count has a default by cluster size.
StatusOr<internal::Topology> plan_new_universe(const std::vector<AdminClient>& nodes,
                                               v1::Settings settings);
Status initialize_cluster(const std::vector<AdminClient>& nodes,
                          const internal::Topology& topology);
// The topology of an interrupted initialize_cluster(). Empty if there was none, or if one of
// `nodes` does not answer or holds other data.
std::optional<internal::Topology> find_unfinished_topology(const std::vector<AdminClient>& nodes);
// The topology of the cluster that all `nodes` are members of. Empty if there is none, or if one of
// them does not answer.
std::optional<internal::Topology> find_common_topology(const std::vector<AdminClient>& nodes);
// `topology` comes from find_unfinished_topology().
Status resume_initialization(const std::vector<AdminClient>& nodes,
                             const internal::Topology& topology);

StatusOr<internal::ClusterStatus> get_cluster_status(const AdminClient& member);

// Fails if one of the running `new_nodes` belongs to another cluster than `member`.
StatusOr<internal::AddNodes> make_add_request(const AdminClient& member,
                                              const std::vector<AdminClient>& new_nodes);

// Posts `request` to /v1/cluster/<action>, retrying through an election of the metadata group.
// Returns the topology version that has the change.
StatusOr<uint64_t> change_membership(const AdminClient& member, const std::string& action,
                                     const google::protobuf::Message& request);

}  // namespace subspace
