#include "bench/managed_cluster.h"

#include <algorithm>

#include "bench/cpu_layout.h"
#include "common/slot.h"
#include "deployment/cluster_calls.h"
#include "net/address.h"

namespace subspace::bench {
namespace {

constexpr Duration kDrainTimeout = 10min;

template <typename Request>
Request make_node_request(const std::vector<NodeId>& nodes) {
  Request request;
  for (const NodeId node : nodes) request.add_node_ids(node.value);
  return request;
}

}  // namespace

StatusOr<std::unique_ptr<ManagedCluster>> ManagedCluster::start_cluster(
    const Scenario& scenario, const RunOptions& options, const std::filesystem::path& directory) {
  std::unique_ptr<ManagedCluster> cluster(new ManagedCluster(scenario, options));
  LocalClusterOptions local{.directory = directory,
                            .program = options.server_program,
                            .nodes = {},
                            .config_overrides = scenario.node_config,
                            .settings = scenario.settings,
                            .uses_legacy_formats = !options.server_program.empty()};
  std::ranges::copy(options.node_config, std::back_inserter(local.config_overrides));
  const size_t machine_count = scenario.get_initial_machine_count();
  for (size_t index = 0; index < scenario.node_count; ++index) {
    local.nodes.push_back(cluster->make_node_options(index));
    // The data nodes are dealt out to the machines in turn.
    const size_t rank =
        index % scenario.nodes_per_machine * machine_count + index / scenario.nodes_per_machine;
    local.nodes.back().is_gateway_only =
        scenario.data_node_count < scenario.node_count && rank >= scenario.data_node_count;
  }
  SUBSPACE_ASSIGN_OR_RETURN(cluster->nodes_, LocalCluster::open(std::move(local)));
  if (scenario.has_fault(FaultKind::kSlowDisk) || scenario.sync_delay_ms > 0) {
    SUBSPACE_ASSIGN_OR_RETURN(cluster->slow_disks_,
                              SlowDisks::install(absolute(directory), scenario.sync_delay_ms));
  }
  if (scenario.needs_peer_proxy()) {
    cluster->proxy_ = std::make_unique<PeerProxy>(options.bot_cpus);
    for (const NodeId node : cluster->nodes_->list_nodes()) {
      SUBSPACE_RETURN_IF_ERROR(
          cluster->add_proxy_routes(node, scenario.has_fault(FaultKind::kPartition)));
      cluster->set_link_conditions(node, {});
    }
  }
  SUBSPACE_RETURN_IF_ERROR(cluster->nodes_->start());
  cluster->refresh_footprint();
  return cluster;
}

ManagedCluster::ManagedCluster(const Scenario& scenario, const RunOptions& options)
    : nodes_per_machine_(scenario.nodes_per_machine), base_link_conditions_(scenario.link) {
  const size_t machine_count =
      scenario.get_initial_machine_count() +
      std::ranges::count(scenario.faults, FaultKind::kAddMachine, &Fault::kind);
  for (size_t index = 0; index < machine_count; ++index) {
    machine_cpus_.push_back(options.shares_cpus
                                ? options.server_cpus
                                : select_machine_cpus(options.server_cpus, index, machine_count));
  }
}

ClusterAccess ManagedCluster::get_access() const {
  const ClusterDirectory& directory = nodes_->get_directory();
  return {directory.list_client_addresses(), true, directory.get_ca_certificate_pem(),
          directory.get_token_key(), directory.get_operator_key()};
}

ManagedCluster::Footprint ManagedCluster::get_footprint() const {
  const std::lock_guard lock(footprint_mutex_);
  return footprint_;
}

void ManagedCluster::refresh_footprint() {
  const std::lock_guard lock(footprint_mutex_);
  footprint_ = {};
  for (const NodeId node : list_running_nodes()) {
    footprint_.processes.push_back({nodes_->get_pid(node), node.value,
                                    nodes_->get_directory().get_node(node).is_gateway_only()});
  }
  for (const NodeId node : nodes_->list_nodes()) {
    footprint_.data_directories.emplace_back(
        nodes_->get_directory().get_node(node).data_directory());
    const auto address = parse_address(nodes_->get_directory().get_node(node).peer_address());
    footprint_.peer_ports.push_back(address.value().port);
  }
  footprint_.inter_machine_ports =
      nodes_per_machine_ == 1 ? footprint_.peer_ports : inter_machine_proxy_ports_;
}

Status ManagedCluster::check_processes() {
  for (const NodeId node : list_running_nodes())
    SUBSPACE_RETURN_IF_ERROR(nodes_->check_process(node));
  return absl::OkStatus();
}

void ManagedCluster::lend_cpus(const std::vector<int>& cpus, bool is_lent) {
  for (const NodeId node : list_running_nodes()) {
    const std::vector<int>& own_cpus = nodes_->get_node_options(node).cpus;
    std::vector<int> all_cpus = own_cpus;
    all_cpus.insert(all_cpus.end(), cpus.begin(), cpus.end());
    replace_affinity(nodes_->get_pid(node), is_lent ? own_cpus : all_cpus,
                     is_lent ? all_cpus : own_cpus);
  }
}

std::vector<NodeId> ManagedCluster::list_running_nodes() const {
  std::vector<NodeId> nodes = nodes_->list_nodes();
  std::erase_if(nodes, [this](NodeId node) { return nodes_->get_pid(node) == 0; });
  return nodes;
}

std::vector<NodeId> ManagedCluster::list_machine_nodes(NodeId node) const {
  const ClusterDirectory& directory = nodes_->get_directory();
  std::vector<NodeId> nodes = nodes_->list_nodes();
  std::erase_if(nodes, [&](NodeId other) {
    return directory.get_node(other).machine() != directory.get_node(node).machine();
  });
  return nodes;
}

StatusOr<std::vector<NodeId>> ManagedCluster::list_replicas(VesselId vessel) const {
  SUBSPACE_ASSIGN_OR_RETURN(const internal::ClusterStatus status, read_status());
  const internal::GroupHealth& group =
      status.groups(get_shard(get_slot(vessel), status.groups_size() - 1).value);
  std::vector<NodeId> replicas;
  if (group.leader() != 0) replicas.emplace_back(group.leader());
  for (const uint32_t node : group.placement().nodes()) {
    if (node != group.leader()) replicas.emplace_back(node);
  }
  return replicas;
}

StatusOr<std::function<bool(Slot)>> ManagedCluster::make_cell_filter(VesselId vessel) const {
  SUBSPACE_ASSIGN_OR_RETURN(const internal::ClusterStatus status, read_status());
  return [status, vessel](Slot slot) {
    const auto get_nodes = [&](Slot member) -> const auto& {
      return status.groups(get_shard(member, status.groups_size() - 1).value).placement().nodes();
    };
    return std::ranges::is_permutation(get_nodes(slot), get_nodes(get_slot(vessel)));
  };
}

void ManagedCluster::set_blocked_directions(std::set<Direction> directions) {
  proxy_->set_blocked_directions(std::move(directions));
}

void ManagedCluster::set_link_conditions(NodeId node, const LinkConditions& conditions) {
  link_conditions_[node] = base_link_conditions_ + conditions;
  std::map<Direction, LinkConditions> directions;
  for (const auto& [sender, sender_conditions] : link_conditions_) {
    for (const NodeId receiver : nodes_->list_nodes())
      directions[{sender, receiver}] = sender_conditions;
    for (const NodeId receiver : list_machine_nodes(sender)) directions.erase({sender, receiver});
  }
  proxy_->set_conditions(std::move(directions));
}

Status ManagedCluster::add_disk_delay(NodeId node, double delay_ms) {
  return slow_disks_->add_delay(nodes_->get_directory().get_node(node).data_directory(), delay_ms);
}

Status ManagedCluster::add_machine() {
  std::vector<NodeId> new_nodes;
  for (uint32_t index = 0; index < nodes_per_machine_; ++index) {
    SUBSPACE_ASSIGN_OR_RETURN(new_nodes.emplace_back(),
                              nodes_->create_node(make_node_options(nodes_->list_nodes().size())));
  }
  return nodes_->add_nodes(new_nodes);
}

Status ManagedCluster::start_drain(const std::vector<NodeId>& nodes) {
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, find_member());
  return member.post_message("/v1/cluster/drain", make_node_request<internal::DrainNodes>(nodes))
      .status();
}

Status ManagedCluster::finish_drain(const std::vector<NodeId>& nodes) {
  SUBSPACE_RETURN_IF_ERROR(retry_until_available(kDrainTimeout, [&]() -> Status {
    SUBSPACE_ASSIGN_OR_RETURN(const internal::ClusterStatus status, read_status());
    for (const internal::NodeStatus& node : status.nodes()) {
      const NodeId id(node.record().id());
      if (std::ranges::count(nodes, id) == 0 || node.state() == "drained") continue;
      return absl::UnavailableError(fmt::format("node {} is {}, not drained", id, node.state()));
    }
    return absl::OkStatus();
  }));
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, find_member());
  SUBSPACE_RETURN_IF_ERROR(
      member.post_message("/v1/cluster/remove", make_node_request<internal::RemoveNodes>(nodes))
          .status());
  for (const NodeId node : nodes) nodes_->stop_node(node);
  return absl::OkStatus();
}

LocalNodeOptions ManagedCluster::make_node_options(size_t node_index) const {
  const size_t machine_index = node_index / nodes_per_machine_;
  return {.machine = fmt::format("machine{}", machine_index + 1),
          .cpus = machine_cpus_.at(machine_index)};
}

Status ManagedCluster::add_proxy_routes(NodeId node, bool includes_own_machine) {
  const std::vector<NodeId> machine_nodes = list_machine_nodes(node);
  for (const NodeId peer : nodes_->list_nodes()) {
    const bool shares_machine = std::ranges::count(machine_nodes, peer) > 0;
    if (peer == node || (shares_machine && !includes_own_machine)) continue;
    const std::string& address = nodes_->get_directory().get_node(peer).peer_address();
    std::string& route = nodes_->get_node_options(node).peer_address_overrides[peer];
    SUBSPACE_ASSIGN_OR_RETURN(route, proxy_->add_route({node, peer}, address));
    if (!shares_machine) inter_machine_proxy_ports_.push_back(parse_address(route).value().port);
  }
  return absl::OkStatus();
}

StatusOr<AdminClient> ManagedCluster::find_member() const {
  return find_cluster_member(nodes_->get_directory().make_admin_clients());
}

StatusOr<internal::ClusterStatus> ManagedCluster::read_status() const {
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, find_member());
  return member.get_message<internal::ClusterStatus>("/v1/cluster/status");
}

}  // namespace subspace::bench
