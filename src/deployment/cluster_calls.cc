#include "deployment/cluster_calls.h"

#include <algorithm>
#include <random>
#include <set>
#include <thread>

#include "cluster/placement.h"
#include "deployment/default_layout.h"

namespace subspace {
namespace {

constexpr Duration kElectionTimeout = 30s;
constexpr Duration kTopologyWriteTimeout = 30s;

}  // namespace

StatusOr<internal::NodeIdentity> get_identity(const AdminClient& node) {
  return node.get_message<internal::NodeIdentity>("/v1/node");
}

Status retry_until_available(Duration timeout, const std::function<Status()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (Duration delay = 10ms;; delay = std::min<Duration>(delay * 3 / 2, 250ms)) {
    const Status status = attempt();
    if (!is_transient_failure(status) || std::chrono::steady_clock::now() >= deadline)
      return status;
    std::this_thread::sleep_for(delay);
  }
}

StatusOr<internal::Topology> plan_cluster(const std::vector<AdminClient>& nodes,
                                          const v1::Settings& settings) {
  std::vector<internal::NodeRecord> records;
  for (const AdminClient& node : nodes) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto identity, get_identity(node));
    if (identity.cluster_id() != 0) {
      return absl::AlreadyExistsError(fmt::format("node {} already belongs to cluster {:016x}",
                                                  identity.record().id(), identity.cluster_id()));
    }
    if (identity.has_orphaned_records()) {
      return absl::FailedPreconditionError(
          fmt::format("node {} holds records but no topology. If a restore into it was "
                      "interrupted, restart it with an empty data_directory; otherwise keep the "
                      "records, and copy the topology file of another node of its cluster there",
                      identity.record().id()));
    }
    records.push_back(identity.record());
  }
  std::random_device random;
  const uint64_t cluster_id = std::uniform_int_distribution<uint64_t>(1)(random);
  return make_founding_topology(cluster_id, settings, records);
}

StatusOr<internal::Topology> plan_new_universe(const std::vector<AdminClient>& nodes,
                                               v1::Settings settings) {
  SUBSPACE_ASSIGN_OR_RETURN(internal::Topology topology, plan_cluster(nodes, settings));
  if (settings.has_shard_count()) return topology;
  settings.set_shard_count(choose_shard_count(topology.planned_node_ids_size()));
  return plan_cluster(nodes, settings);
}

Status initialize_cluster(const std::vector<AdminClient>& nodes,
                          const internal::Topology& topology) {
  for (const AdminClient& node : nodes) {
    // The others would also learn the topology from the first, only later.
    const Status status = node.post_message("/v1/cluster/init", topology).status();
    if (&node == &nodes.front()) SUBSPACE_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

std::optional<internal::Topology> find_unfinished_topology(const std::vector<AdminClient>& nodes) {
  std::optional<internal::Topology> topology;
  std::set<uint64_t> cluster_ids;
  for (const AdminClient& node : nodes) {
    const StatusOr<internal::NodeIdentity> identity = get_identity(node);
    if (!identity.ok() || identity->has_orphaned_records() || identity->topology_version() > 1) {
      return std::nullopt;
    }
    if (identity->cluster_id() != 0) cluster_ids.insert(identity->cluster_id());
    const auto unfinished = node.get_message<internal::Topology>("/v1/cluster/init/unfinished");
    if (unfinished.ok()) topology = *unfinished;
  }
  return cluster_ids.size() == 1 ? topology : std::nullopt;
}

std::optional<internal::Topology> find_common_topology(const std::vector<AdminClient>& nodes) {
  std::set<uint64_t> cluster_ids;
  for (const AdminClient& node : nodes) {
    const StatusOr<internal::NodeIdentity> identity = get_identity(node);
    if (!identity.ok() || !identity->is_member()) return std::nullopt;
    cluster_ids.insert(identity->cluster_id());
  }
  if (cluster_ids.size() != 1) return std::nullopt;
  const auto topology = nodes.front().get_message<internal::Topology>("/v1/cluster/topology");
  return topology.ok() ? std::optional(*topology) : std::nullopt;
}

Status resume_initialization(const std::vector<AdminClient>& nodes,
                             const internal::Topology& topology) {
  for (const AdminClient& node : nodes) {
    SUBSPACE_RETURN_IF_ERROR(retry_until_available(kTopologyWriteTimeout, [&] {
      return node.post_message("/v1/cluster/init/resume", topology).status();
    }));
  }
  return absl::OkStatus();
}

StatusOr<internal::ClusterStatus> get_cluster_status(const AdminClient& member) {
  return member.get_message<internal::ClusterStatus>("/v1/cluster/status");
}

StatusOr<internal::AddNodes> make_add_request(const AdminClient& member,
                                              const std::vector<AdminClient>& new_nodes) {
  SUBSPACE_ASSIGN_OR_RETURN(const internal::NodeIdentity cluster, get_identity(member));
  internal::AddNodes request;
  for (const AdminClient& node : new_nodes) {
    SUBSPACE_ASSIGN_OR_RETURN(const internal::NodeIdentity identity, get_identity(node));
    if (identity.has_orphaned_records() ||
        (identity.cluster_id() != 0 && identity.cluster_id() != cluster.cluster_id())) {
      return absl::FailedPreconditionError(
          fmt::format("the node at {} holds the data of another cluster", node.url));
    }
    if (!identity.cluster_name().empty() && identity.cluster_name() != cluster.cluster_name()) {
      return absl::FailedPreconditionError(
          fmt::format("the node at {} has cluster_name \"{}\", but the cluster has \"{}\"",
                      node.url, identity.cluster_name(), cluster.cluster_name()));
    }
    *request.add_nodes() = identity.record();
  }
  return request;
}

StatusOr<uint64_t> change_membership(const AdminClient& member, const std::string& action,
                                     const google::protobuf::Message& request) {
  StatusOr<internal::ControlResult> result;
  SUBSPACE_RETURN_IF_ERROR(retry_until_available(kElectionTimeout, [&] {
    result = member.post_message("/v1/cluster/" + action, request);
    return result.status();
  }));
  return result->topology_version();
}

}  // namespace subspace
