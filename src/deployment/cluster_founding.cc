#include "deployment/cluster_founding.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "deployment/cluster_calls.h"

namespace subspace {
namespace {

Status load_name(const AdminClient& node, const std::string& name) {
  SUBSPACE_ASSIGN_OR_RETURN(internal::NodeIdentity identity, get_identity(node));
  if (identity.cluster_name() == name) return absl::OkStatus();
  SUBSPACE_RETURN_IF_ERROR(node.send_request("POST", "/v1/node/reload").status());
  SUBSPACE_ASSIGN_OR_RETURN(identity, get_identity(node));
  if (identity.cluster_name() == name) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("node {} has cluster_name \"{}\", but the new cluster's is \"{}\"; copy each "
                  "node's node.toml "
                  "from the cluster directory to its host, and repeat the command",
                  identity.record().id(), identity.cluster_name(), name));
}

StatusOr<std::string> read_common_name(const std::vector<AdminClient>& nodes) {
  std::set<std::string> names;
  for (const AdminClient& node : nodes) {
    SUBSPACE_ASSIGN_OR_RETURN(const internal::NodeIdentity identity, get_identity(node));
    if (!identity.cluster_name().empty()) names.insert(identity.cluster_name());
  }
  if (names.size() <= 1) return names.empty() ? "" : *names.begin();
  return absl::FailedPreconditionError(fmt::format(
      "all nodes must have the same cluster_name, but they have {}", fmt::join(names, " and ")));
}

// A node that does not answer may have joined.
bool is_known_empty(const AdminClient& node) {
  const StatusOr<internal::NodeIdentity> identity = get_identity(node);
  return identity.ok() && identity->cluster_id() == 0;
}

}  // namespace

Status found_named_cluster(ClusterDirectory* directory, const std::vector<AdminClient>& nodes,
                           internal::Topology topology,
                           const std::function<Status(const internal::Topology&)>& found) {
  if (directory == nullptr || directory->get_manifest().cluster_name().empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(*topology.mutable_cluster_name(), read_common_name(nodes));
    return found(topology);
  }
  if (directory->get_manifest().is_cluster_name_used()) {
    SUBSPACE_RETURN_IF_ERROR(directory->set_cluster_name(generate_cluster_name()));
  }
  topology.set_cluster_name(directory->get_manifest().cluster_name());
  for (const AdminClient& node : nodes)
    SUBSPACE_RETURN_IF_ERROR(load_name(node, topology.cluster_name()));
  SUBSPACE_RETURN_IF_ERROR(directory->record_name_use(true));
  const Status status = found(topology);
  // A refusal may come before the first node has changed.
  if (absl::IsInvalidArgument(status) || absl::IsFailedPrecondition(status) ||
      absl::IsDataLoss(status)) {
    if (std::ranges::all_of(nodes, is_known_empty)) directory->record_name_use(false).IgnoreError();
  }
  return status;
}

}  // namespace subspace
