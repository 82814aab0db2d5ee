#include "harness/simulated_cluster.h"

#include <algorithm>

#include "cluster/placement.h"
#include "common/check.h"
#include "harness/simulated_datagram_network.h"

namespace subspace {

SimulatedCluster::SimulatedCluster(Simulation& simulation, SimulatedClusterOptions options)
    : simulation_(simulation),
      options_(std::move(options)),
      tokens_{.keys = {TokenKey::parse("a-secret-for-simulated-clusters-only").value()},
              .operator_keys = {TokenKey::parse("a-secret-for-simulated-operators-only").value()}},
      client_machine_(simulation, "clients") {
  for (size_t index = 0; index < options_.data_node_count + options_.gateway_node_count; ++index) {
    const size_t label_count = options_.machine_label_count;
    create_node(label_count == 0 ? "" : fmt::format("machine{}", index % label_count + 1),
                /*is_gateway_only=*/index >= options_.data_node_count);
  }
}

StatusOr<internal::Topology> SimulatedCluster::make_topology() const {
  std::vector<internal::NodeRecord> records;
  for (const Member& member : members_) records.push_back(member.record);
  return make_founding_topology(records.front().founding_boot_id(), options_.settings, records);
}

Status SimulatedCluster::initialize() {
  SUBSPACE_ASSIGN_OR_RETURN(const internal::Topology topology, make_topology());
  return members_.front().node->initialize(topology);
}

Status SimulatedCluster::check_readiness() {
  for (const NodeId id : list_nodes()) {
    const Node* node = find_node(id);
    const Status status = node != nullptr ? node->check_readiness() : absl::OkStatus();
    if (status.ok()) continue;
    return absl::UnavailableError(fmt::format("node {}: {}", id, std::string(status.message())));
  }
  return absl::OkStatus();
}

Status SimulatedCluster::wait_until_ready(Duration timeout) {
  constexpr Duration kPollInterval = 20ms;
  for (Duration waited{}; waited < timeout && !check_readiness().ok(); waited += kPollInterval) {
    simulation_.run_for(kPollInterval);
  }
  return check_readiness();
}

NodeId SimulatedCluster::create_node(const std::string& machine_label, bool is_gateway_only) {
  SUBSPACE_CHECK(open_node(add_member(machine_label, is_gateway_only)).ok());
  return NodeId(members_.size());
}

NodeId SimulatedCluster::create_ephemeral_gateway() {
  Member& member = add_member({}, /*is_gateway_only=*/true);
  member.is_ephemeral = true;
  SUBSPACE_CHECK(open_node(member).ok());
  return NodeId(members_.size());
}

SimulatedCluster::Member& SimulatedCluster::add_member(const std::string& machine_label,
                                                       bool is_gateway_only) {
  const NodeId id(members_.size() + 1);
  const std::string host_name = fmt::format("node{}", id);
  Member& member = members_.emplace_back(simulation_, host_name, options_.loop);
  member.record.set_id(id.value);
  member.record.set_machine(machine_label.empty() ? host_name : machine_label);
  member.record.set_client_address(host_name + ":7400");
  assign_peer_name(member, fmt::format("peer{}", id));
  member.record.set_is_gateway_only(is_gateway_only);
  return member;
}

StatusOr<internal::ControlResult> SimulatedCluster::execute_request(
    const internal::ControlRequest& request, std::optional<NodeId> node) {
  using Answer = StatusOr<internal::ControlResult>;
  for (int attempt = 1;; ++attempt) {
    const auto answer = std::make_shared<std::optional<Answer>>();
    if (Node* executor = node ? find_node(*node) : find_running_member()) {
      executor->get_control().execute_request(
          request, [answer](Answer result) { *answer = std::move(result); });
      simulation_.run_until([&] { return answer->has_value(); }, 10s);
    }
    Answer result = answer->value_or(absl::UnavailableError("no node answered"));
    if (!absl::IsUnavailable(result.status()) || attempt == 20) return result;
    simulation_.run_for(250ms);
  }
}

Node* SimulatedCluster::find_running_member() {
  for (const NodeId id : list_nodes()) {
    if (Node* node = find_node(id); node != nullptr && node->check_membership().ok()) return node;
  }
  return nullptr;
}

StatusOr<internal::ClusterStatus> SimulatedCluster::get_status() {
  internal::ControlRequest request;
  request.mutable_get_cluster_status();
  SUBSPACE_ASSIGN_OR_RETURN(const internal::ControlResult result, execute_request(request));
  return result.cluster_status();
}

Status SimulatedCluster::add_nodes(const std::vector<NodeId>& ids) {
  internal::ControlRequest request;
  for (const NodeId id : ids) *request.mutable_add_nodes()->add_nodes() = get_record(id);
  return execute_request(request).status();
}

Status SimulatedCluster::drain_nodes(const std::vector<NodeId>& ids) {
  internal::ControlRequest request;
  for (const NodeId id : ids) request.mutable_drain_nodes()->add_node_ids(id.value);
  return execute_request(request).status();
}

Status SimulatedCluster::remove_nodes(const std::vector<NodeId>& ids) {
  internal::ControlRequest request;
  for (const NodeId id : ids) request.mutable_remove_nodes()->add_node_ids(id.value);
  return execute_request(request).status();
}

void SimulatedCluster::kill_node(NodeId id) {
  Member& member = get_member(id);
  if (member.machine.is_running()) member.machine.kill_process();
  member.node.reset();
}

void SimulatedCluster::cut_power(NodeId id) {
  Member& member = get_member(id);
  member.machine.cut_power();
  member.node.reset();
}

Status SimulatedCluster::restart_node(NodeId id) {
  kill_node(id);
  get_machine(id).start_process();
  const Status status = open_node(get_member(id));
  if (!status.ok()) kill_node(id);
  return status;
}

bool SimulatedCluster::set_peer_name(NodeId id, const std::string& name) {
  if (std::ranges::count(members_, name, &Member::peer_name) != 0) return false;
  Member& member = get_member(id);
  simulation_.get_network().set_dns_records(member.peer_name, {"unknown"});
  assign_peer_name(member, name);
  member.has_moved = true;
  return true;
}

void SimulatedCluster::assign_peer_name(Member& member, const std::string& name) {
  member.peer_name = name;
  member.record.set_peer_address(name + ":7401");
  simulation_.get_network().set_dns_records(name, {member.machine.get_host_name()});
}

Status SimulatedCluster::open_node(Member& member) {
  SimulatedMachine& machine = member.machine;
  NodeOptions options = options_.node;
  options.mesh.local_node = NodeId(member.record.id());
  options.mesh.boot_id = machine.get_loop().generate_random() | 1;
  options.mesh.listen_address = "0.0.0.0:7401";
  options.mesh.advertised_address = member.record.peer_address();
  options.client_address = member.record.client_address();
  if (member.has_moved) {
    for (const Member& seed : members_) {
      options.mesh.seed_addresses.push_back(seed.machine.get_host_name() + ":7401");
    }
  }
  if (member.is_ephemeral) {
    options.mesh.local_node = make_ephemeral_node_id(machine.get_loop().generate_random());
    options.mesh.seed_addresses = {members_.front().record.peer_address()};
    options.machine = member.record.machine();
  }
  member.record.set_founding_boot_id(options.mesh.boot_id);
  member.fatal_error = absl::OkStatus();

  NodeDependencies dependencies{machine.get_loop(), machine.get_network(),
                                machine.get_file_system(), machine.get_store(), tokens_};
  for (size_t index = 0; index < options_.scene_loop_count; ++index)
    dependencies.scene_loops.push_back(&machine.get_loop().add_sibling());
  std::vector<SimulatedEventLoop*> gateway_loops(options_.gateway_loop_count);
  for (SimulatedEventLoop*& loop : gateway_loops) loop = &machine.get_loop().add_sibling();
  dependencies.gateway_loops.assign(gateway_loops.begin(), gateway_loops.end());
  if (has_object_store_) {
    SimulatedBucket& bucket =
        *buckets_by_node_.try_emplace(NodeId(member.record.id()), &bucket_).first->second;
    dependencies.object_store =
        &member.object_stores.emplace_back(simulation_, machine.get_loop(), bucket);
  }
  dependencies.get_pressure = [this](const EventLoop& /*loop*/) {
    return is_overloaded_ ? kOverloadPressure : 0;
  };
  dependencies.get_finished_job_count = [&loop = machine.get_loop()](BackgroundQueue queue) {
    return loop.get_finished_job_count(queue);
  };
  dependencies.generate_cpu_load = [this, &member](Duration duration) {
    member.cpu_load_end_time = simulation_.get_time() + duration;
  };
  // The wall clocks of any two nodes differ by hours.
  dependencies.get_real_time = [this, id = member.record.id()] {
    return std::chrono::floor<Milliseconds>(simulation_.get_time() + 20'000 * kDay + id * 2h);
  };
  dependencies.on_fatal_error = [&member](const Status& error) {
    member.fatal_error = error;
    if (member.machine.is_running()) member.machine.kill_process();
  };
  SUBSPACE_ASSIGN_OR_RETURN(member.node, Node::open(std::move(dependencies), std::move(options)));
  SimulatedDatagramNetwork client_network(machine, gateway_loops);
  return member.node->listen_for_clients(client_network, member.record.client_address());
}

std::vector<NodeId> SimulatedCluster::list_nodes() const {
  std::vector<NodeId> ids;
  for (const Member& member : members_) ids.emplace_back(member.record.id());
  return ids;
}

Node* SimulatedCluster::find_node(NodeId id) {
  Member& member = get_member(id);
  return member.machine.is_running() ? member.node.get() : nullptr;
}

std::string SimulatedCluster::sign_token(const Identity& identity) const {
  // A fixed date, so that the bytes of a login do not depend on the wall clock.
  constexpr std::chrono::sys_days kExpiryTime = 2200y / 1 / 1;
  const std::vector<TokenKey>& keys = identity.is_player() ? tokens_.keys : tokens_.operator_keys;
  return keys.front().sign_token(identity, kExpiryTime).value();
}

ClientOptions SimulatedCluster::make_client_options(const Identity& identity) const {
  ClientOptions options;
  for (const Member& member : members_) options.addresses.push_back(member.record.client_address());
  options.token = sign_token(identity);
  return options;
}

ClientRuntime SimulatedCluster::make_client_runtime() {
  return {client_machine_.get_loop(), client_machine_.get_network(),
          [this](Callback<bool()> predicate, Duration timeout) {
            return simulation_.run_until(std::move(predicate), timeout);
          }};
}

std::unique_ptr<BlockingClient> SimulatedCluster::connect_player(PlayerId player) {
  return std::make_unique<BlockingClient>(make_client_runtime(), make_client_options({player}));
}

std::unique_ptr<BlockingClient> SimulatedCluster::connect_operator() {
  return std::make_unique<BlockingClient>(make_client_runtime(),
                                          make_client_options(Identity::make_operator()));
}

}  // namespace subspace
