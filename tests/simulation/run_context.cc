#include "simulation/run_context.h"

namespace subspace {
namespace {

constexpr const char* kDnsName = "cluster";

}  // namespace

RunContext::RunContext(RunConfig run_config)
    : config(std::move(run_config)),
      simulation(config.seed, config.network),
      cluster(simulation, config.cluster) {
  for (const char* name : {"clients1", "clients2", "clients3"}) {
    client_machines.emplace_back(simulation, name, config.cluster.loop);
  }
}

std::vector<std::string> RunContext::list_host_names() {
  std::vector<std::string> names;
  for (const NodeId id : cluster.list_nodes()) {
    names.push_back(cluster.get_machine(id).get_host_name());
  }
  for (const SimulatedMachine& machine : client_machines) names.push_back(machine.get_host_name());
  return names;
}

Node* RunContext::find_responsive_node(NodeId id) {
  return cluster.get_machine(id).get_loop().is_paused() ? nullptr : cluster.find_node(id);
}

std::vector<NodeId> RunContext::list_active_nodes() const {
  std::vector<NodeId> nodes = cluster.list_nodes();
  std::erase_if(nodes, [this](NodeId node) { return retired_nodes.contains(node); });
  return nodes;
}

void RunContext::update_dns_records() {
  std::vector<std::string> host_names;
  for (const NodeId node : list_active_nodes())
    host_names.push_back(cluster.get_machine(node).get_host_name());
  simulation.get_network().set_dns_records(kDnsName, std::move(host_names));
}

ClientOptions RunContext::make_client_options(PlayerId player) {
  ClientOptions options;
  for (const NodeId node : list_active_nodes()) {
    options.addresses.push_back(cluster.get_record(node).client_address());
  }
  // Every node that a client knows may be removed while it is paused.
  if (config.changes_membership) {
    if (get_random().generate_bool(0.5)) options.addresses.clear();
    options.addresses.push_back(fmt::format("{}:7400", kDnsName));
  }
  options.token =
      cluster.sign_token(player == PlayerId() ? Identity::make_operator() : Identity{player});
  return options;
}

void RunContext::print_line(std::string_view text) const {
  fmt::print(stderr, "{:11.6f} {}\n", std::chrono::duration<double>(simulation.get_time()).count(),
             text);
}

void RunContext::add_failure(std::string description) {
  write_trace("FAILURE {}", description);
  result.failures.push_back(std::move(description));
}

}  // namespace subspace
