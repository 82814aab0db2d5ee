#include <set>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/shared_arguments.h"
#include "deployment/cluster_directory.h"

namespace subspace {
namespace {

struct UpgradeArguments {
  std::string directory = kDefaultClusterDirectory;
};

Status upgrade_directory(const UpgradeArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(auto directory, ClusterDirectory::open(arguments.directory));
  std::set<NodeId> nodes;
  for (const internal::NodeManifest& record : directory.get_manifest().nodes()) {
    const NodeId node(record.id());
    if (!directory.is_sole_data_node(node)) continue;
    SUBSPACE_ASSIGN_OR_RETURN(const bool has_changed,
                              directory.set_config_key(node, "is_sole_data_node", "true"));
    if (has_changed) nodes.insert(node);
  }
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<NodeId> keyed_nodes, directory.add_operator_key());
  nodes.insert(keyed_nodes.begin(), keyed_nodes.end());
  if (nodes.empty()) {
    fmt::print("The directory is up to date.\n");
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
