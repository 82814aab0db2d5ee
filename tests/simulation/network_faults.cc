#include <array>

#include "cluster/topology_format.h"
#include "simulation/fault_injector.h"

namespace subspace {
namespace {

constexpr uint16_t kPeerPort = 7401;

// The first side holds `host_name`. A host on neither side reaches both.
std::array<std::vector<std::string>, 2> generate_sides(RunContext& context,
                                                       const std::string& host_name) {
  std::array<std::vector<std::string>, 2> sides = {{{host_name}, {}}};
  SeededRandom& random = context.get_random();
  for (const std::string& name : context.list_host_names()) {
    if (name == host_name || random.generate_bool(name.starts_with("node") ? 0.1 : 0.5)) continue;
    sides[random.generate_bool(0.3) ? 0 : 1].push_back(name);
  }
  return sides;
}

// Sends route announcements that hold only unknown fields, and so have no effect.
void send_padding(PeerMesh& mesh, size_t byte_count) {
  const std::string message(1000, '\x78');
  for (const NodeId peer : mesh.get_connected_peers()) {
    for (size_t sent_bytes = 0; sent_bytes < byte_count; sent_bytes += message.size()) {
      mesh.send_bytes(peer, Service::kRouting, message);
    }
  }
}

}  // namespace

void FaultInjector::schedule_network_repair() {
  schedule_repair([this] { network_.heal(choose_value(random_, {0.0, 0.3, 1.0})); });
}

void FaultInjector::isolate_node(NodeId node) {
  network_.isolate_host(get_host_name(node));
  schedule_network_repair();
}

void FaultInjector::split_network(NodeId node) {
  const auto [side, other_side] = generate_sides(context_, get_host_name(node));
  network_.partition(side, other_side);
  schedule_network_repair();
}

void FaultInjector::split_network_one_way(NodeId node) {
  auto [sources, destinations] = generate_sides(context_, get_host_name(node));
  if (random_.generate_bool(0.5)) sources.swap(destinations);
  network_.partition_one_way(sources, destinations);
  schedule_network_repair();
}

// Produces the partitions that are not transitive, such as bridges and rings.
void FaultInjector::cut_random_links(NodeId /*node*/) {
  context_.simulation.count_fault("random_links_cut");
  const std::vector<NodeId> nodes = context_.list_active_nodes();
  for (int64_t count = generate_between(random_, 1, std::ssize(nodes)); count > 0; --count) {
    const NodeId first = random_.choose_element(nodes);
    const NodeId second = random_.choose_element(nodes);
    if (first != second) network_.partition({get_host_name(first)}, {get_host_name(second)});
  }
  schedule_network_repair();
}

// Bulk senders pace themselves, so only this overflows the queue of a link or of a relay.
void FaultInjector::flood_links(NodeId node) {
  const size_t max_queued_bytes = context_.config.cluster.node.mesh.link.max_queued_bytes;
  if (max_queued_bytes == PeerLinkOptions().max_queued_bytes) return reset_connections(node);
  // The delay lets tunnels replace the cut links.
  cut_random_links(node);
  context_.simulation.schedule(1s, [this, max_queued_bytes] {
    if (!is_active_) return;
    context_.simulation.count_fault("links_flooded");
    // A tunnel's window is small, so a relay's queue overflows only if the relay floods it too.
    for (const NodeId id : context_.list_active_nodes()) {
      if (Node* sender = context_.find_responsive_node(id)) {
        send_padding(sender->get_context().mesh, random_.generate_below(2 * max_queued_bytes));
      }
    }
  });
}

// There are few names, so a node often gets one that it or another node had before. Only members
// move, because a new node is refused at an address that the topology lists for a lost one.
void FaultInjector::change_peer_addresses(NodeId node) {
  context_.simulation.count_fault("peer_addresses_changed");
  SimulatedCluster& cluster = context_.cluster;
  const size_t name_count = cluster.list_nodes().size() + 2;
  for (const NodeId id :
       random_.generate_bool(0.3) ? context_.list_active_nodes() : std::vector{node}) {
    if (find_node_record(supervisor_.get_newest_topology(), id) == nullptr) continue;
    cluster.kill_node(id);
    while (!cluster.set_peer_name(id, fmt::format("moved{}", random_.generate_below(name_count)))) {
    }
  }
}

void FaultInjector::reset_connections(NodeId node) {
  network_.reset_connections(get_host_name(node));
}

void FaultInjector::make_connections_half_open(NodeId node) {
  network_.make_connections_half_open(get_host_name(node));
}

void FaultInjector::break_client_connections(NodeId /*node*/) {
  const std::string& host_name = random_.choose_element(context_.client_machines).get_host_name();
  if (random_.generate_bool(0.7)) return network_.reset_connections(host_name);
  network_.make_connections_half_open(host_name);
}

// Datagrams stay prompt, so a stream stalls and its replacement is as slow.
void FaultInjector::delay_client_streams(NodeId /*node*/) {
  context_.simulation.count_fault("client_streams_delayed");
  const std::string host_name = random_.choose_element(context_.client_machines).get_host_name();
  network_.set_frame_faults(host_name, {.extra_latency = {200ms, 1s}});
  schedule_repair([this, host_name] { network_.set_frame_faults(host_name, {}); });
}

void FaultInjector::connect_faulty_client(NodeId node) {
  context_.simulation.count_fault("faulty_client_connected");
  faulty_clients_.emplace_back(context_, random_.choose_element(context_.client_machines), node);
}

void FaultInjector::disturb_datagrams(NodeId /*node*/) {
  network_.set_datagram_faults(
      {.loss_probability = choose_value(random_, {0.0, 0.02, 0.3, 1.0}),
       .duplication_probability = choose_value(random_, {0.0, 0.3}),
       .extra_latency = {0ms, choose_value<Duration>(random_, {0ms, 60ms, 1s})}});
  schedule_repair([this] { network_.set_datagram_faults({}); });
}

void FaultInjector::disturb_peer_frames(NodeId node) {
  network_.set_frame_faults(
      get_host_name(node),
      {.loss_probability = choose_value(random_, {0.0, 0.002, 0.05}),
       .duplication_probability = choose_value(random_, {0.0, 0.01, 0.2}),
       .extra_latency = {0ms, choose_value<Duration>(random_, {0ms, 30ms, 400ms})},
       .port = kPeerPort});
  schedule_repair([this, node] { network_.set_frame_faults(get_host_name(node), {}); });
}

}  // namespace subspace
