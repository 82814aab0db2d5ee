#include "deployment/member_selection.h"

#include <algorithm>
#include <future>
#include <set>
#include <span>
#include <tuple>

#include "metadata/cluster_status.h"

namespace subspace {
namespace {

constexpr Duration kProbeTimeout = 3s;
constexpr size_t kMaxParallelProbeCount = 32;

// For a monitor's token, which reads only the status. It does not say which node answered.
StatusOr<internal::NodeIdentity> derive_identity_from_status(const AdminClient& node) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto status,
                            node.get_message<internal::ClusterStatus>("/v1/cluster/status"));
  internal::NodeIdentity identity;
  identity.set_is_member(true);
  identity.set_topology_version(status.topology_version());
  identity.set_unreachable_shard_count(status.leaderless_group_count());
  identity.set_reachable_data_node_count(count_reachable_data_nodes(status));
  return identity;
}

StatusOr<internal::NodeIdentity> probe_node(const AdminClient& node) {
  AdminClient probe = node;
  probe.timeout = kProbeTimeout;
  const auto identity = probe.get_message<internal::NodeIdentity>("/v1/node");
  return absl::IsPermissionDenied(identity.status()) ? derive_identity_from_status(node) : identity;
}

struct ProbeResults {
  void probe_in_parallel(std::span<const AdminClient> nodes) {
    std::vector<std::future<StatusOr<internal::NodeIdentity>>> answers;
    for (const AdminClient& node : nodes) {
      answers.push_back(std::async(std::launch::async, probe_node, std::cref(node)));
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
      const StatusOr<internal::NodeIdentity> identity = answers[index].get();
      first_failure.Update(identity.status());
      if (absl::IsUnauthenticated(identity.status())) token_refusal.Update(identity.status());
      has_answer |= identity.ok();
      if (!identity.ok() || !identity->is_member()) continue;
      members.push_back({nodes[index], *identity});
      excluded_node_ids.insert(identity->excluded_node_ids().begin(),
                               identity->excluded_node_ids().end());
    }
  }

  // Requires a member.
  const ClusterMember& get_best_member() const {
    return *std::ranges::max_element(members, {}, [&](const ClusterMember& member) {
      const internal::NodeIdentity& identity = member.identity;
      return std::tuple(!excluded_node_ids.contains(identity.record().id()),
                        -int64_t{identity.unreachable_shard_count()},
                        identity.reachable_data_node_count(), identity.topology_version());
    });
  }

  std::vector<ClusterMember> members;
  std::set<uint32_t> excluded_node_ids;
  Status first_failure;
  Status token_refusal;
  bool has_answer = false;
};

}  // namespace

StatusOr<ClusterMember> select_cluster_member(const std::vector<AdminClient>& nodes) {
  ProbeResults results;
  for (std::span remaining(nodes); !remaining.empty();) {
    // In a healthy cluster the first answer suffices, so a hung node after it delays nothing.
    const size_t count =
        results.members.empty() ? 1 : std::min(remaining.size(), kMaxParallelProbeCount);
    results.probe_in_parallel(remaining.first(count));
    remaining = remaining.subspan(count);
    if (!results.members.empty() && results.get_best_member().reaches_all_shards()) break;
  }
  if (!results.members.empty()) return results.get_best_member();
  SUBSPACE_RETURN_IF_ERROR(results.token_refusal);
  if (!results.has_answer) SUBSPACE_RETURN_IF_ERROR(results.first_failure);
  return absl::FailedPreconditionError(
      results.first_failure.ok()
          ? "no reachable node belongs to a cluster; run `subspace cluster init`"
          : "no reachable node belongs to a cluster, and not all are reachable: " +
                std::string(results.first_failure.message()));
}

StatusOr<AdminClient> find_cluster_member(const std::vector<AdminClient>& nodes) {
  SUBSPACE_ASSIGN_OR_RETURN(ClusterMember member, select_cluster_member(nodes));
  return std::move(member.client);
}

}  // namespace subspace
