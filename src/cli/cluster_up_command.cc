#include <algorithm>
#include <csignal>

#include "cli/commands.h"
#include "cli/shared_arguments.h"
#include "cli/text_table.h"
#include "deployment/default_layout.h"
#include "deployment/local_cluster.h"
#include "net/address.h"

namespace subspace {
namespace {

constexpr auto kTokenLifetime = 30 * 24h;
constexpr uint64_t kAbsent = UINT64_MAX;

struct UpArguments {
  std::string directory = kDefaultClusterDirectory;
  uint64_t node_count = kAbsent;
  uint64_t gateway_count = kAbsent;
  uint64_t first_port = kAbsent;
  bool is_plaintext = false;
  bool prints_json = false;
  SettingsArguments settings;
  std::string backup_directory;
  std::vector<std::string> config_overrides;
};

// These options take effect only when the directory is created.
Status check_restart_options(const UpArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto directory, ClusterDirectory::open(arguments.directory));
  const internal::ClusterManifest& manifest = directory.get_manifest();
  const auto make_error = [&](const std::string& option, const auto& stored_value) {
    return absl::FailedPreconditionError(
        fmt::format("{} cannot change the cluster in {}, which has {}; omit the option, or pass it "
                    "with --restore and a new directory",
                    option, arguments.directory, stored_value));
  };
  if (arguments.is_plaintext && manifest.has_client_tls()) return make_error("--no-tls", "TLS");
  if (manifest.nodes().empty()) return absl::OkStatus();

  const auto check_option = [&](std::string_view name, uint64_t value, uint64_t stored_value) {
    if (value == kAbsent || value == stored_value) return absl::OkStatus();
    return make_error(fmt::format("{} {}", name, value), stored_value);
  };
  const uint64_t gateway_count =
      std::ranges::count_if(manifest.nodes(), &internal::NodeManifest::is_gateway_only);
  SUBSPACE_ASSIGN_OR_RETURN(const Address address,
                            parse_address(manifest.nodes(0).client_address()));
  const uint64_t node_count =
      manifest.nodes_size() - (arguments.gateway_count == kAbsent ? 0 : gateway_count);
  SUBSPACE_RETURN_IF_ERROR(check_option("--nodes", arguments.node_count, node_count));
  SUBSPACE_RETURN_IF_ERROR(check_option("--gateways", arguments.gateway_count, gateway_count));
  return check_option("--first-port", arguments.first_port, address.port);
}

StatusOr<std::unique_ptr<LocalCluster>> open_cluster(const UpArguments& arguments) {
  LocalClusterOptions options{.directory = arguments.directory,
                              .program = std::filesystem::read_symlink("/proc/self/exe"),
                              .config_overrides = arguments.config_overrides,
                              .has_client_tls = !arguments.is_plaintext};
  if (arguments.first_port != kAbsent)
    options.first_port = static_cast<uint16_t>(arguments.first_port);
  options.backup_directory = arguments.backup_directory;
  if (arguments.node_count != kAbsent) options.nodes.resize(arguments.node_count);
  if (arguments.gateway_count != kAbsent) {
    options.nodes.insert(options.nodes.end(), arguments.gateway_count, {.is_gateway_only = true});
  } else {
    for (size_t index = choose_data_node_count(options.nodes.size()); index < options.nodes.size();
         ++index) {
      options.nodes[index].is_gateway_only = true;
    }
  }
  SUBSPACE_ASSIGN_OR_RETURN(options.settings, arguments.backup_directory.empty()
                                                  ? arguments.settings.load_settings()
                                                  : arguments.settings.load_restored_settings(
                                                        arguments.backup_directory));
  SUBSPACE_ASSIGN_OR_RETURN(const v1::ChangeSettings change, arguments.settings.parse_change());
  options.empty_list_names.assign(change.reset_names().begin(), change.reset_names().end());
  if (ClusterDirectory::has_manifest(options.directory)) {
    SUBSPACE_RETURN_IF_ERROR(check_restart_options(arguments));
    fmt::print(stderr, "Restarting the cluster in {} with its own nodes, ports and settings...\n",
               arguments.directory);
  } else {
    fmt::print(stderr, "Creating a cluster in {}...\n", arguments.directory);
  }
  return LocalCluster::open(std::move(options));
}

void print_summary(const ClusterDirectory& directory) {
  const internal::ClusterManifest& manifest = directory.get_manifest();
  TextTable table({"node", "pid", "client", "websocket", "HTTP API"});
  for (const internal::NodeManifest& node : manifest.nodes()) {
    table.add_row(node.id(), node.pid(), node.client_address(), node.websocket_address(),
                  node.admin_url());
  }
  fmt::print("\n{}\n", table.format());
  fmt::print("client TLS:      {}\n", manifest.has_client_tls()
                                          ? "on, with the CA " + manifest.ca_certificate_file()
                                          : "off");
  fmt::print("manifest:        {}\n", directory.get_manifest_file().string());
  fmt::print("player 1 token:  {}\n", directory.sign_token({PlayerId(1)}, kTokenLifetime));
  const std::string token = directory.sign_token(Identity::make_operator(), kTokenLifetime);
  fmt::print("operator token:  {}\n", token);
  fmt::print("dashboard:       {}/#token={}\n", manifest.nodes(0).admin_url(), token);
  fmt::print("\nAll nodes run on this machine, so the cluster cannot survive its loss.\n");
  fmt::print("The cluster is ready. Press Ctrl-C to stop it.\n");
}

// Returns when one of `stop_signals` arrives. A node that exits is reported, and left stopped.
void supervise_nodes(LocalCluster& cluster, const sigset_t& stop_signals) {
  constexpr timespec kPollInterval{.tv_nsec = Duration(200ms).count()};
  while (sigtimedwait(&stop_signals, nullptr, &kPollInterval) < 0) {
    for (const NodeId node : cluster.list_nodes()) {
      const Status status = cluster.check_process(node);
      if (status.ok()) continue;
      cluster.kill_node(node);
      fmt::print(stderr, "{}Restart it with: subspace node --config {}\n",
                 std::string(status.message()),
                 cluster.get_directory().get_node(node).config_file());
    }
  }
}

Status run_local_cluster(const UpArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto cluster, open_cluster(arguments));
  SUBSPACE_RETURN_IF_ERROR(cluster->start());

  // Until here a signal ends this process at once, and the nodes with it.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaddset(&stop_signals, signal_number);
  sigprocmask(SIG_BLOCK, &stop_signals, nullptr);

  if (arguments.prints_json) {
    fmt::print("{}", encode_json(cluster->get_directory().get_manifest()));
  } else {
    print_summary(cluster->get_directory());
  }
  std::fflush(stdout);
  supervise_nodes(*cluster, stop_signals);
  cluster->stop();
  fmt::print(stderr, "The cluster has stopped. Its data remains in {}.\n", arguments.directory);
  return absl::OkStatus();
}

}  // namespace

void add_cluster_up_command(CommandLine& cluster) {
  CommandLine command = cluster.add_command("up", "Run a development cluster on this machine");
  UpArguments& arguments = command.set_action(run_local_cluster);
  add_cluster_directory_option(command, arguments.directory);
  command.add_option("--nodes", arguments.node_count, {1, 200},
                     "By default 3; from 8 on, three quarters are gateway-only");
  command.add_option("--gateways", arguments.gateway_count, {0, 200},
                     "Gateway-only nodes in addition to --nodes, which then all hold replicas");
  command.add_option("--first-port", arguments.first_port, {1, 65535},
                     "Give each node four ports from here; by default free ones");
  command.add_flag("--no-tls", arguments.is_plaintext, "Serve clients without TLS");
  arguments.settings.add_options(command);
  command.add_option("--restore", arguments.backup_directory, "Found the cluster from this backup");
  command.add_option("--set", arguments.config_overrides,
                     "A configuration key for every node, as dotted.key=value");
  command.add_flag("--json", arguments.prints_json, "Print the manifest once the cluster is ready");
}

}  // namespace subspace
