#include "node/connection_balancer.h"

#include <algorithm>

#include "metadata/cluster_status.h"

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 2s;
// A node sends no players unless it exceeds the peer by this many plus a quarter.
constexpr uint64_t kMinExcessPlayers = 16;
// Each move costs a handshake and a landing.
constexpr uint64_t kMaxRedirectsPerSample = 50;

}  // namespace

ConnectionBalancer::ConnectionBalancer(NodeContext& node, ControlChannel& channel, Gateway& gateway)
    : node_(node),
      channel_(channel),
      gateway_(gateway),
      timer_(node.loop, [this] { sample_peer(); }),
      scope_(node.loop) {
  if (node.options.gateway.redirects_players) timer_.start_periodic(kSampleInterval);
}

void ConnectionBalancer::sample_peer() {
  if (gateway_.get_statistics().player_count <= kMinExcessPlayers) return;
  const internal::Topology& topology = *node_.topologies.find_topology();
  const internal::NodeRecord* local = find_node_record(topology, node_.id);
  if (local == nullptr) return;
  std::vector<NodeId> peers;
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (record.is_gateway_only() != local->is_gateway_only()) peers.emplace_back(record.id());
  }
  if (peers.empty()) return;
  // That many nodes sample the same peer in one interval, on average.
  const size_t sender_count = std::max<size_t>(1, topology.nodes_size() / peers.size() - 1);
  channel_.call_node(
      peers[node_.loop.generate_random() % peers.size()], make_report_request(), kSampleInterval,
      scope_.guard([this, sender_count](const StatusOr<internal::ControlResult>& result) {
        if (result.ok()) redirect_excess(result->node_report(), sender_count);
      }));
}

void ConnectionBalancer::redirect_excess(const internal::NodeReport& peer, size_t sender_count) {
  const internal::NodeRecord* record =
      find_node_record(*node_.topologies.find_topology(), NodeId(peer.node()));
  const uint64_t player_count = gateway_.get_statistics().player_count;
  if (record == nullptr || record->is_draining() || !peer.readiness_error().empty() ||
      player_count <= peer.player_count() * 5 / 4 + kMinExcessPlayers) {
    return;
  }
  // Rounded up, so that many senders still fill one new node.
  const uint64_t share = (player_count - peer.player_count() + sender_count) / (sender_count + 1);
  gateway_.redirect_players(record->client_address(), std::min(share, kMaxRedirectsPerSample));
}

}  // namespace subspace
