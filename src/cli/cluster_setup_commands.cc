#include <algorithm>
#include <functional>
#include <set>

#include <google/protobuf/util/message_differencer.h>

#include "cli/cluster_output.h"
#include "cli/commands.h"
#include "cli/text_table.h"
#include "cluster/placement.h"
#include "cluster/topology_format.h"
#include "deployment/cluster_calls.h"
#include "deployment/cluster_directory.h"
#include "deployment/default_layout.h"
#include "deployment/shared_configuration.h"
#include "net/address.h"
#include "node/settings_changes.h"

namespace subspace {
namespace {

struct ConfigureArguments {
  std::string directory = kDefaultClusterDirectory;
  std::vector<std::string> hosts;
  std::string dns_name;
  uint64_t nodes_per_host = 1;
  // Zero selects the default.
  uint64_t data_node_count = 0;
  uint64_t first_port = 7400;
  std::string data_root = "/var/lib/subspace";
  bool is_gateway_only = false;
  bool prints_json = false;
  PlacementArguments placement;
};

struct ShareArguments {
  std::string directory = kDefaultClusterDirectory;
  SharedConfiguration configuration;
};

struct InitArguments {
  ConnectionArguments connection;
  SettingsArguments settings;
  PlacementArguments placement;
};

// A host that has moved keeps its label, so that all its nodes remain one failure domain.
std::string find_machine(const internal::ClusterManifest& manifest, const std::string& host) {
  const auto node = std::ranges::find(manifest.nodes(), host, get_node_host);
  return node != manifest.nodes().end() ? node->machine() : host;
}

// The hosts of one machine may be containers that share its CPU numbers, so each starts after the
// nodes that precede its first one. `plans` follow the nodes of `manifest`.
size_t find_first_cpu_index(const internal::ClusterManifest& manifest,
                            const std::vector<NodePlan>& plans, const std::string& host,
                            const std::string& machine) {
  size_t index = 0;
  for (const internal::NodeManifest& node : manifest.nodes()) {
    if (get_node_host(node) == host) return index;
    index += node.machine() == machine;
  }
  return index + std::ranges::count(plans, machine, &NodePlan::machine);
}

// Later hosts keep the cluster's share of data nodes.
StatusOr<size_t> count_new_data_nodes(const ConfigureArguments& arguments,
                                      const internal::ClusterManifest& manifest) {
  const size_t max_count =
      arguments.is_gateway_only ? 0 : arguments.hosts.size() * arguments.nodes_per_host;
  if (arguments.data_node_count > max_count) {
    return absl::InvalidArgumentError(
        fmt::format("--data-nodes {} exceeds the {} new nodes that may hold replicas",
                    arguments.data_node_count, max_count));
  }
  if (arguments.data_node_count != 0) return arguments.data_node_count;
  if (manifest.nodes().empty()) return choose_data_node_count(max_count);
  const size_t old_count = manifest.nodes_size();
  const size_t old_data_node_count =
      std::ranges::count(manifest.nodes(), false, &internal::NodeManifest::is_gateway_only);
  return (max_count * old_data_node_count + old_count - 1) / old_count;
}

// `manifest` has the nodes that exist already.
StatusOr<std::vector<NodePlan>> plan_nodes(const ConfigureArguments& arguments,
                                           const internal::ClusterManifest& manifest,
                                           NodeId first_id) {
  const std::string& dns_name = arguments.dns_name;
  if (!dns_name.empty() && !is_ip_address(dns_name) && !is_host_name(dns_name)) {
    return absl::InvalidArgumentError(
        fmt::format("--dns-name \"{}\" is not a host name or an IP address", dns_name));
  }
  std::set<std::string> addresses;
  for (const auto& node : manifest.nodes()) addresses.insert(node.client_address());
  SUBSPACE_ASSIGN_OR_RETURN(const size_t data_node_count,
                            count_new_data_nodes(arguments, manifest));
  std::vector<NodePlan> plans;
  for (const std::string& entry : arguments.hosts) {
    const std::string host = entry.substr(0, entry.find('='));
    const std::string machine =
        host == entry ? find_machine(manifest, host) : entry.substr(host.size() + 1);
    if (machine.empty() || (!is_ip_address(host) && !is_host_name(host))) {
      return absl::InvalidArgumentError(fmt::format("\"{}\" is not HOST or HOST=MACHINE", entry));
    }
    const size_t old_count = std::ranges::count_if(addresses, [&](const std::string& address) {
      return parse_address(address).value_or(Address()).host == host;
    });
    // A host with one node may be a container, whose CPU numbers other hosts share.
    const bool shares_host = old_count + arguments.nodes_per_host > 1;
    const size_t cpu_index = find_first_cpu_index(manifest, plans, host, machine) + old_count;
    for (uint64_t index = 0; index < arguments.nodes_per_host; ++index) {
      const auto port = static_cast<uint16_t>(arguments.first_port + index * kPortsPerNode);
      if (!addresses.insert(format_address({host, port})).second) {
        return absl::InvalidArgumentError(
            fmt::format("{} already has a node at port {}; pass another --first-port", host, port));
      }
      // The data nodes are dealt out to the hosts in turn.
      const size_t rank = index * arguments.hosts.size() + plans.size() / arguments.nodes_per_host;
      const size_t id = first_id.value + plans.size();
      plans.push_back({host, port, machine, /*is_gateway_only=*/rank >= data_node_count,
                       std::filesystem::path(arguments.data_root) / fmt::format("node{}", id),
                       shares_host ? std::optional(cpu_index + index) : std::nullopt});
    }
  }
  return plans;
}

StatusOr<ClusterDirectory> create_directory(const ConfigureArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<NodePlan> plans,
                            plan_nodes(arguments, {}, NodeId(1)));
  std::vector<internal::NodeRecord> records(plans.size());
  for (size_t index = 0; index < plans.size(); ++index) {
    records[index].set_id(index + 1);
    records[index].set_machine(plans[index].machine);
    records[index].set_is_gateway_only(plans[index].is_gateway_only);
  }
  SUBSPACE_ASSIGN_OR_RETURN(const auto topology, make_founding_topology(1, {}, records));
  SUBSPACE_RETURN_IF_ERROR(arguments.placement.check_placement(topology));
  return ClusterDirectory::create(arguments.directory, /*has_client_tls=*/true);
}

Status configure_cluster(const ConfigureArguments& arguments) {
  const bool is_new = !ClusterDirectory::has_manifest(arguments.directory);
  SUBSPACE_ASSIGN_OR_RETURN(
      ClusterDirectory directory,
      is_new ? create_directory(arguments) : ClusterDirectory::open(arguments.directory));
  const internal::ClusterManifest& manifest = directory.get_manifest();
  const int old_node_count = manifest.nodes_size();
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<NodePlan> plans,
                            plan_nodes(arguments, manifest, directory.get_next_node_id()));
  if (old_node_count == 0 && (manifest.cluster_name().empty() || manifest.is_cluster_name_used()))
    SUBSPACE_RETURN_IF_ERROR(directory.set_cluster_name(generate_cluster_name()));
  if (!arguments.dns_name.empty()) directory.set_dns_name(arguments.dns_name);
  SUBSPACE_RETURN_IF_ERROR(directory.add_nodes(plans));
  if (arguments.prints_json) {
    fmt::print("{}", encode_json(manifest));
    return absl::OkStatus();
  }
  TextTable table({"node", "machine", "client", "configuration"});
  for (int index = old_node_count; index < manifest.nodes_size(); ++index) {
    const internal::NodeManifest& node = manifest.nodes(index);
    table.add_row(node.id(), node.machine(), node.client_address(), node.config_file());
  }
  fmt::print(
      "{}\nCopy each node's directory to its host and run `subspace node --config node.toml`.\n"
      "Then run `subspace cluster {} --cluster {}` here.\n",
      table.format(), is_new ? "init" : "add", arguments.directory);
  return absl::OkStatus();
}

Status share_configuration(const ShareArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(
      const std::filesystem::path directory,
      write_shared_configuration(arguments.directory, arguments.configuration));
  fmt::print(
      "Wrote {}, and kept any earlier node.toml there.\n"
      "Give that directory to every node; docs/orchestrators.md lists the variables of each.\n",
      directory.string());
  return absl::OkStatus();
}

Status check_repeated_settings(const v1::Settings& stored, v1::Settings requested) {
  if (!requested.has_shard_count()) requested.set_shard_count(stored.shard_count());
  if (google::protobuf::util::MessageDifferencer::Equivalent(stored, requested)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      "an interrupted `cluster init` had other settings; repeat it with those, or on empty data "
      "directories");
}

// The command that founded the cluster stays valid after a change of the settings.
Status check_existing_settings(const internal::Topology& topology,
                               const v1::ChangeSettings& requested) {
  if (check_restart_settings(get_founding_settings(topology), requested).ok())
    return absl::OkStatus();
  const Status status = check_restart_settings(topology.settings(), requested);
  if (status.ok()) return status;
  return absl::AlreadyExistsError(fmt::format("each node already belongs to cluster {:016x}: {}",
                                              topology.cluster_id(),
                                              std::string(status.message())));
}

Status init_cluster(const InitArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(const v1::Settings settings, arguments.settings.load_settings());
  SUBSPACE_ASSIGN_OR_RETURN(const auto nodes, arguments.connection.list_nodes());
  if (const auto unfinished = find_unfinished_topology(nodes)) {
    SUBSPACE_RETURN_IF_ERROR(check_repeated_settings(unfinished->settings(), settings));
    SUBSPACE_RETURN_IF_ERROR(resume_initialization(nodes, *unfinished));
  } else if (const auto existing = find_common_topology(nodes)) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto requested, arguments.settings.parse_change());
    SUBSPACE_RETURN_IF_ERROR(check_existing_settings(*existing, requested));
    fmt::print(stderr, "The nodes already belong to cluster {:016x}; nothing has changed.\n",
               existing->cluster_id());
  } else {
    SUBSPACE_ASSIGN_OR_RETURN(const auto topology, plan_new_universe(nodes, settings));
    SUBSPACE_RETURN_IF_ERROR(arguments.placement.check_placement(topology));
    SUBSPACE_RETURN_IF_ERROR(
        arguments.connection.found_cluster(topology, std::bind_front(initialize_cluster, nodes)));
  }
  return wait_and_print_status(arguments.connection, 60s, describe_unready_node);
}

}  // namespace

void add_cluster_configure_command(CommandLine& cluster) {
  CommandLine command = cluster.add_command(
      "configure",
      "Write configuration and certificates for the hosts of a cluster, or more hosts");
  ConfigureArguments& arguments = command.set_action(configure_cluster);
  command.add_option("hosts", arguments.hosts,
                     "Each is HOST, or HOST=MACHINE if several hosts fail together",
                     Presence::kRequired);
  add_cluster_directory_option(command, arguments.directory);
  command.add_option("--nodes-per-host", arguments.nodes_per_host, {1, 256},
                     "One node uses all CPUs of its host; each of several has one loop");
  command.add_option("--data-nodes", arguments.data_node_count, {1, kMaxDataNodes},
                     "How many of all these nodes hold replicas; by default a quarter");
  command.add_option("--first-port", arguments.first_port, {1, 64'000},
                     "Each node of a host takes four ports from here");
  command.add_option(
      "--dns-name", arguments.dns_name,
      "The name that clients connect to, for the certificates of these and later nodes");
  command.add_option("--data-root", arguments.data_root, "The parent of the data directories");
  command.add_flag("--gateway-only", arguments.is_gateway_only, "These nodes hold no replicas");
  arguments.placement.add_options(command);
  command.add_flag("--json", arguments.prints_json, "Print the manifest");
}

void add_cluster_share_command(CommandLine& cluster) {
  CommandLine command = cluster.add_command(
      "configure-shared", "Write one configuration and certificate for any number of nodes");
  ShareArguments& arguments = command.set_action(share_configuration);
  command.add_option("seeds", arguments.configuration.seeds,
                     "Each is HOST or HOST:PORT of data nodes' peer listeners; a name may resolve "
                     "to several",
                     Presence::kRequired);
  add_cluster_directory_option(command, arguments.directory);
  command.add_option("--dns-name", arguments.configuration.dns_names,
                     "A further name for the certificate, such as the one that clients connect to "
                     "or *.example.com");
}

void add_cluster_init_command(CommandLine& cluster) {
  CommandLine command = cluster.add_command(
      "init", "Found a cluster from running, empty nodes, unless they already form one");
  InitArguments& arguments = command.set_action(init_cluster);
  arguments.connection.add_options(command);
  arguments.settings.add_options(command);
  arguments.placement.add_options(command);
}

}  // namespace subspace
