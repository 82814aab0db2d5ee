#include <set>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/shared_arguments.h"
#include "cluster/topology_format.h"
#include "deployment/cluster_directory.h"
#include "deployment/member_selection.h"

namespace subspace {
namespace {

struct UpgradeArguments {
  std::string directory = kDefaultClusterDirectory;
};

// The nodes may still run an earlier release, which reports no name.
Status copy_cluster_name(ClusterDirectory& directory) {
  SUBSPACE_ASSIGN_OR_RETURN(const ClusterMember member,
                            select_cluster_member(directory.make_admin_clients()));
  internal::Topology topology;
  topology.set_cluster_id(member.identity.cluster_id());
  topology.set_cluster_name(member.identity.cluster_name());
  SUBSPACE_RETURN_IF_ERROR(directory.set_cluster_name(get_cluster_name(topology)));
  return directory.record_name_use(true);
}

Status upgrade_directory(const UpgradeArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(auto directory, ClusterDirectory::open(arguments.directory));
  std::set<NodeId> nodes;
  const bool lacks_name = directory.get_manifest().cluster_name().empty();
  const Status naming = lacks_name ? copy_cluster_name(directory) : absl::OkStatus();
  if (!naming.ok()) {
    fmt::print(stderr,
               "Repeat this command while the cluster runs, to write its cluster_name: {}\n",
               std::string(naming.message()));
  }
  for (const internal::NodeManifest& record : directory.get_manifest().nodes()) {
    const NodeId node(record.id());
    if (lacks_name && naming.ok()) nodes.insert(node);
    if (!directory.is_sole_data_node(node)) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const bool has_changed,
                              directory.set_config_key(node, "is_sole_data_node", "true"));
    if (has_changed) nodes.insert(node);
  }
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<NodeId> keyed_nodes, directory.add_operator_key());
  nodes.insert(keyed_nodes.begin(), keyed_nodes.end());
  if (nodes.empty()) {
    fmt::print("No file has changed.\n");
    return absl::OkStatus();
  }
  fmt::print(
      "Wrote node.toml and operator.pub of these nodes: {}.\n"
      "Copy those files to their hosts, and restart the nodes. Then sign new tokens for operators, "
      "moderators and monitors.\n",
      fmt::join(nodes, ", "));
  return absl::OkStatus();
}

}  // namespace

void add_cluster_upgrade_command(CommandLine& cluster) {
  CommandLine command =
      cluster.add_command("upgrade", "Update the cluster directory of an earlier release");
  add_cluster_directory_option(command, command.set_action(upgrade_directory).directory);
}

}  // namespace subspace
