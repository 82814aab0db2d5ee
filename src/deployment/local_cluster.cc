#include "deployment/local_cluster.h"

#include <csignal>
#include <random>

#include <absl/strings/str_join.h>

#include "config/directory_lock.h"
#include "config/text_file.h"
#include "deployment/backup_files.h"
#include "deployment/backup_transfer.h"
#include "deployment/cluster_calls.h"
#include "deployment/cluster_founding.h"
#include "net/socket.h"
#include "net/thread_scheduling.h"
#include "node/loop_layout.h"
#include "node/settings_changes.h"

namespace subspace {
namespace {

constexpr char kHost[] = "127.0.0.1";
// Below the usual ephemeral ranges, so no client's UDP socket takes the port of a stopped node.
constexpr int kMinPort = 10'000;
constexpr int kMaxPort = 16'000;
constexpr Duration kStopTimeout = 20s;
// For nodes that were given no CPUs of their own.
constexpr size_t kMaxSharedCpusPerNode = 4;
constexpr size_t kLogTailBytes = 1500;

Status check_ports_free(int first_port) {
  if (first_port + kPortsPerNode > 65536) {
    return absl::InvalidArgumentError(
        fmt::format("the {} ports from {} exceed 65535", kPortsPerNode, first_port));
  }
  for (int port = first_port; port < first_port + kPortsPerNode; ++port) {
    SUBSPACE_RETURN_IF_ERROR(open_listening_socket({kHost, static_cast<uint16_t>(port)}).status());
  }
  return absl::OkStatus();
}

Status check_ports_unassigned(const internal::ClusterManifest& manifest, int first_port) {
  for (int port = first_port; port < first_port + kPortsPerNode; ++port) {
    for (const internal::NodeManifest& node : manifest.nodes()) {
      if (node.client_address() != fmt::format("{}:{}", kHost, port)) continue;
      return absl::AlreadyExistsError(fmt::format("port {} belongs to node {}", port, node.id()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

StatusOr<std::unique_ptr<LocalCluster>> LocalCluster::open(LocalClusterOptions options) {
  if (options.program.empty()) {
    options.program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("subspace");
  }
  SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor lock, lock_directory(options.directory));
  SUBSPACE_ASSIGN_OR_RETURN(
      ClusterDirectory directory,
      ClusterDirectory::has_manifest(options.directory)
          ? ClusterDirectory::open(options.directory)
          : ClusterDirectory::create(options.directory, options.has_client_tls,
                                     !options.uses_legacy_formats));
  std::unique_ptr<LocalCluster> cluster(
      new LocalCluster(std::move(options), std::move(lock), std::move(directory)));
  if (!cluster->members_.empty()) return cluster;
  for (const LocalNodeOptions& node : cluster->options_.nodes) {
    SUBSPACE_RETURN_IF_ERROR(cluster->create_node(node).status());
  }
  return cluster;
}

LocalCluster::LocalCluster(LocalClusterOptions options, UniqueDescriptor lock,
                           ClusterDirectory directory)
    : options_(std::move(options)), lock_(std::move(lock)), directory_(std::move(directory)) {
  for (const internal::NodeManifest& node : directory_.get_manifest().nodes()) {
    Member& member = members_[NodeId(node.id())];
    if (node.id() <= options_.nodes.size()) member.options = options_.nodes[node.id() - 1];
  }
}

Status LocalCluster::start() {
  SUBSPACE_RETURN_IF_ERROR(start_nodes());
  SUBSPACE_RETURN_IF_ERROR(found_cluster());
  return wait_until_ready();
}

Status LocalCluster::found_cluster() {
  const std::vector<AdminClient> nodes = directory_.make_admin_clients();
  v1::ChangeSettings requested;
  *requested.mutable_settings() = options_.settings;
  for (const std::string& name : options_.empty_list_names) requested.add_reset_names(name);
  if (!options_.backup_directory.empty()) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto manifest, read_backup_manifest(options_.backup_directory));
    SUBSPACE_ASSIGN_OR_RETURN(const auto settings, merge_settings(manifest.settings(), requested));
    SUBSPACE_ASSIGN_OR_RETURN(const auto topology, plan_cluster(nodes, settings));
    return found_named_cluster(&directory_, nodes, topology, [&](const internal::Topology& named) {
      return restore_backup(nodes, named, options_.backup_directory,
                            [](const TransferProgress& /*progress*/) {});
    });
  }
  StatusOr<internal::Topology> topology = plan_new_universe(nodes, options_.settings);
  if (absl::IsAlreadyExists(topology.status())) {
    if (const auto unfinished = find_unfinished_topology(nodes)) {
      SUBSPACE_RETURN_IF_ERROR(check_restart_settings(unfinished->settings(), requested));
      return resume_initialization(nodes, *unfinished);
    }
    SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, find_cluster_member(nodes));
    SUBSPACE_ASSIGN_OR_RETURN(const auto stored,
                              member.get_message<internal::Topology>("/v1/cluster/topology"));
    return check_restart_settings(stored.settings(), requested);
  }
  SUBSPACE_RETURN_IF_ERROR(topology.status());
  if (options_.uses_legacy_formats) topology->clear_refuses_sole_growth();
  return found_named_cluster(&directory_, nodes, *topology,
                             std::bind_front(initialize_cluster, nodes));
}

Status LocalCluster::start_nodes() {
  for (const auto& [node, member] : members_) {
    if (!member.process) SUBSPACE_RETURN_IF_ERROR(restart_node(node));
  }
  return wait_until_listening(list_nodes());
}

Status LocalCluster::wait_until_listening(const std::vector<NodeId>& nodes) {
  return retry_until_available(options_.ready_timeout, [&] {
    for (const NodeId node : nodes) SUBSPACE_RETURN_IF_ERROR(check_endpoint(node, "/healthz"));
    return absl::OkStatus();
  });
}

Status LocalCluster::wait_until_ready() {
  return retry_until_available(options_.ready_timeout, [&] {
    std::vector<AdminClient> running_nodes;
    for (const NodeId node : list_nodes()) {
      SUBSPACE_RETURN_IF_ERROR(check_process(node));
      if (is_running(node)) running_nodes.push_back(directory_.make_admin_client(node));
    }
    const StatusOr<AdminClient> member = find_cluster_member(running_nodes);
    if (!member.ok()) return absl::UnavailableError(member.status().message());
    SUBSPACE_ASSIGN_OR_RETURN(const auto topology,
                              member->get_message<internal::Topology>("/v1/cluster/topology"));
    for (const internal::NodeRecord& record : topology.nodes()) {
      const NodeId node(record.id());
      if (is_running(node) && !record.is_draining()) {
        SUBSPACE_RETURN_IF_ERROR(check_endpoint(node, "/v1/cluster/ready"));
      }
    }
    return absl::OkStatus();
  });
}

Status LocalCluster::check_endpoint(NodeId node, const std::string& path) {
  SUBSPACE_RETURN_IF_ERROR(check_process(node));
  const Status status = directory_.make_admin_client(node).send_request("GET", path).status();
  if (status.ok()) return status;
  return Status(status.code(), fmt::format("node {}: {}", node, std::string(status.message())));
}

void LocalCluster::stop() { stop_nodes(list_nodes()); }

void LocalCluster::stop_nodes(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (const auto& process = members_.at(node).process) process->send_signal(SIGTERM);
  }
  for (const NodeId node : nodes) stop_node(node);
}

void LocalCluster::kill_node(NodeId node) {
  Member& member = members_.at(node);
  member.process.reset();
  member.is_paused = false;
}

void LocalCluster::stop_node(NodeId node) {
  if (const auto& process = members_.at(node).process) {
    process->send_signal(SIGTERM);
    process->send_signal(SIGCONT);
    process->wait_for_exit(kStopTimeout);
  }
  kill_node(node);
}

void LocalCluster::pause_node(NodeId node) {
  Member& member = members_.at(node);
  if (member.process) member.process->send_signal(SIGSTOP);
  member.is_paused = true;
}

void LocalCluster::resume_node(NodeId node) {
  Member& member = members_.at(node);
  if (member.process) member.process->send_signal(SIGCONT);
  member.is_paused = false;
}

Status LocalCluster::restart_node(NodeId node) {
  kill_node(node);
  SUBSPACE_ASSIGN_OR_RETURN(
      members_.at(node).process,
      ChildProcess::spawn(make_arguments(node), directory_.get_log_file(node)));
  return directory_.record_pid(node, get_pid(node));
}

std::vector<std::string> LocalCluster::make_loop_overrides(NodeId node) const {
  const std::vector<int>& cpus = members_.at(node).options.cpus;
  std::vector<bool> is_gateway_only;
  size_t node_index = 0;
  for (const auto& [id, member] : members_) {
    if (id == node) node_index = is_gateway_only.size();
    if (member.options.cpus == cpus)
      is_gateway_only.push_back(directory_.get_node(id).is_gateway_only());
  }
  const size_t available_count = apply_cpu_quota(get_thread_affinity().size());
  const size_t cpu_count =
      cpus.empty() ? std::min(available_count, kMaxSharedCpusPerNode * is_gateway_only.size())
                   : cpus.size();
  const LoopLayout layout = divide_loops(cpu_count, is_gateway_only)[node_index];
  // Earlier releases, which benchmarks start too, know only this key.
  if (layout == LoopLayout()) return {fmt::format("loop_cpu_index={}", node_index)};
  // A bound loop would wait for any process on its CPU. See journal/decisions/loop-stalls.md.
  return {fmt::format("scene_loop_count={}", layout.scene_loop_count),
          fmt::format("gateway_loop_count={}", layout.gateway_loop_count)};
}

std::vector<std::string> LocalCluster::make_arguments(NodeId node) const {
  const LocalNodeOptions& options = members_.at(node).options;
  std::vector<std::string> overrides = make_loop_overrides(node);
  overrides.insert(overrides.end(), options_.config_overrides.begin(),
                   options_.config_overrides.end());
  overrides.insert(overrides.end(), options.config_overrides.begin(),
                   options.config_overrides.end());
  if (!options.cpus.empty()) overrides.push_back("cpus=[" + absl::StrJoin(options.cpus, ",") + "]");
  if (directory_.is_sole_data_node(node)) overrides.emplace_back("is_sole_data_node=true");
  for (const auto& [peer, address] : options.peer_address_overrides) {
    overrides.push_back(fmt::format("peer.address_overrides.{}={}", peer, address));
  }
  std::vector<std::string> arguments = {options_.program, "node", "--exit-on-stdin-close",
                                        "--config", directory_.get_node(node).config_file()};
  for (const std::string& assignment : overrides) arguments.push_back("--set=" + assignment);
  return arguments;
}

Status LocalCluster::reserve_ports(int first_port) {
  SUBSPACE_RETURN_IF_ERROR(check_ports_unassigned(directory_.get_manifest(), first_port));
  for (int port = first_port; port < first_port + kPortsPerNode; ++port) {
    SUBSPACE_ASSIGN_OR_RETURN(UniqueDescriptor reservation,
                              reserve_port({kHost, static_cast<uint16_t>(port)}));
    port_reservations_.push_back(std::move(reservation));
  }
  return absl::OkStatus();
}

StatusOr<uint16_t> LocalCluster::allocate_ports() {
  if (options_.first_port != 0) {
    const int port = options_.first_port + directory_.get_manifest().nodes_size() * kPortsPerNode;
    SUBSPACE_RETURN_IF_ERROR(check_ports_unassigned(directory_.get_manifest(), port));
    SUBSPACE_RETURN_IF_ERROR(check_ports_free(port));
    return port;
  }
  std::random_device random;
  std::uniform_int_distribution<int> blocks(kMinPort / kPortsPerNode, kMaxPort / kPortsPerNode);
  for (int remaining_attempts = 100;;) {
    const int port = blocks(random) * kPortsPerNode;
    const Status status = reserve_ports(port);
    if (status.ok()) return port;
    if (--remaining_attempts == 0) return status;
  }
}

StatusOr<NodeId> LocalCluster::create_node(const LocalNodeOptions& options) {
  SUBSPACE_ASSIGN_OR_RETURN(const uint16_t first_port, allocate_ports());
  SUBSPACE_RETURN_IF_ERROR(
      directory_.add_nodes({{kHost, first_port, options.machine, options.is_gateway_only}}));
  const NodeId node(directory_.get_manifest().nodes().rbegin()->id());
  members_[node].options = options;
  return node;
}

Status LocalCluster::add_nodes(const std::vector<NodeId>& nodes) {
  std::vector<AdminClient> new_nodes;
  for (const NodeId node : nodes) {
    if (get_pid(node) == 0) SUBSPACE_RETURN_IF_ERROR(restart_node(node));
    new_nodes.push_back(directory_.make_admin_client(node));
  }
  SUBSPACE_RETURN_IF_ERROR(wait_until_listening(nodes));
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member,
                            find_cluster_member(directory_.make_admin_clients()));
  SUBSPACE_ASSIGN_OR_RETURN(const auto request, make_add_request(member, new_nodes));
  return change_membership(member, "add", request).status();
}

std::vector<NodeId> LocalCluster::list_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, member] : members_) nodes.push_back(node);
  return nodes;
}

bool LocalCluster::is_running(NodeId node) const {
  const auto entry = members_.find(node);
  return entry != members_.end() && entry->second.process && !entry->second.is_paused;
}

pid_t LocalCluster::get_pid(NodeId node) const {
  const auto& process = members_.at(node).process;
  return process ? process->get_pid() : 0;
}

Status LocalCluster::check_process(NodeId node) {
  const auto& process = members_.at(node).process;
  const std::optional<int> exit_code = process ? process->wait_for_exit(0s) : std::nullopt;
  if (!exit_code) return absl::OkStatus();
  const std::filesystem::path log_file = directory_.get_log_file(node);
  std::string log = read_text_file(log_file).value_or("");
  if (log.size() > kLogTailBytes) log.erase(0, log.find('\n', log.size() - kLogTailBytes) + 1);
  return absl::AbortedError(fmt::format("node {} exited with status {}; {} ends with:\n{}", node,
                                        *exit_code, log_file.string(), log));
}

}  // namespace subspace
