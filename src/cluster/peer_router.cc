#include "cluster/peer_router.h"

#include <algorithm>
#include <utility>

#include "cluster/feed_shedding.h"
#include "cluster/topology_format.h"
#include "common/check.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {

PeerRouter::PeerRouter(EventLoop& loop, PeerNetwork& peers) : peers_(peers), scope_(loop) {
  peers_.set_handler(Service::kRouting, this);
}

PeerRouter::~PeerRouter() { peers_.set_handler(Service::kRouting, nullptr); }

void PeerRouter::set_topology(const internal::Topology& topology) {
  client_addresses_.clear();
  machine_nodes_.clear();
  data_nodes_.clear();
  const auto has_left = [&](NodeId node) {
    return is_ephemeral(node) && node != peers_.get_local_node() &&
           find_node_record(topology, node) == nullptr;
  };
  std::erase_if(gateway_only_nodes_, has_left);
  std::erase_if(stopping_nodes_, has_left);
  const internal::NodeRecord* local = find_node_record(topology, peers_.get_local_node());
  std::map<std::string_view, std::vector<NodeId>> data_nodes_by_machine;
  for (const internal::NodeRecord& node : topology.nodes()) {
    if (local != nullptr && node.machine() == local->machine()) machine_nodes_.emplace(node.id());
    if (!node.is_draining()) client_addresses_[NodeId(node.id())] = node.client_address();
    if (node.is_gateway_only()) {
      gateway_only_nodes_.emplace(node.id());
    } else {
      data_nodes_.emplace_back(node.id());
      data_nodes_by_machine[node.machine()].emplace_back(node.id());
    }
  }
  data_nodes_by_gateway_.clear();
  for (const internal::NodeRecord& node : topology.nodes()) {
    const std::vector<NodeId>& data_nodes = data_nodes_by_machine[node.machine()];
    if (node.is_gateway_only() && data_nodes.size() == 1)
      data_nodes_by_gateway_[NodeId(node.id())] = data_nodes.front();
  }
}

bool PeerRouter::reaches_most_data_nodes() const {
  const auto is_linked = [this](NodeId node) { return peers_.is_link_up(node); };
  return 2 * std::ranges::count_if(data_nodes_, is_linked) > std::ssize(data_nodes_);
}

bool PeerRouter::is_slow(NodeId node) const {
  if (slow_resources_.empty()) return false;
  const auto data_node = data_nodes_by_gateway_.find(node);
  if (data_node != data_nodes_by_gateway_.end()) node = data_node->second;
  return delays_players(get_slow_resource(node));
}

std::optional<NodeId> PeerRouter::find_leader(ShardId shard) const {
  return shard.value < routes_.size() ? routes_[shard.value].leader : std::nullopt;
}

std::span<const NodeId> PeerRouter::get_serving_nodes(ShardId shard) const {
  if (shard.value >= routes_.size()) return {};
  return routes_[shard.value].serving_nodes;
}

bool PeerRouter::is_lagging(ShardId shard, NodeId node) const {
  if (shard.value >= routes_.size()) return false;
  const std::map<NodeId, Claim>& claims = routes_[shard.value].claims;
  const auto entry = claims.find(node);
  return entry != claims.end() && entry->second.is_lagging;
}

std::string_view PeerRouter::get_client_address(NodeId node) const {
  const auto entry = client_addresses_.find(node);
  if (entry == client_addresses_.end() || is_stopping(node) || is_slow(node)) return {};
  return entry->second;
}

void PeerRouter::add_listener(Callback<void(ShardId)> on_change) {
  listeners_.push_back(std::move(on_change));
}

void PeerRouter::announce_replica(ShardId shard, Term term, bool is_leader, bool is_serving) {
  set_local_claim(shard, {term, is_leader, is_serving, local_claims_[shard].is_lagging});
}

void PeerRouter::announce_lag(ShardId shard, bool is_lagging) {
  Claim claim = local_claims_[shard];
  claim.is_lagging = is_lagging;
  set_local_claim(shard, claim);
}

void PeerRouter::announce_stop() {
  set_stopping(peers_.get_local_node(), true);
  broadcast_claims();
}

void PeerRouter::set_stopping(NodeId node, bool is_stopping) {
  const bool has_changed =
      is_stopping ? stopping_nodes_.insert(node).second : stopping_nodes_.erase(node) > 0;
  if (has_changed) on_stop_changed_();
}

void PeerRouter::announce_slow_resource(SlowResource resource) {
  if (get_slow_resource(peers_.get_local_node()) == resource) return;
  set_slow_resource(peers_.get_local_node(), resource);
  broadcast_claims();
}

SlowResource PeerRouter::get_slow_resource(NodeId node) const {
  const auto entry = slow_resources_.find(node);
  return entry == slow_resources_.end() ? SlowResource::kNone : entry->second;
}

void PeerRouter::set_slow_resource(NodeId node, SlowResource resource) {
  const bool was_slow = is_slow(node);
  slow_resources_.erase(node);
  if (resource != SlowResource::kNone) slow_resources_[node] = resource;
  if (is_slow(node) == was_slow) return;
  note_change_of_served_shards(node);
  on_stop_changed_();
}

void PeerRouter::announce_shed_level(uint8_t level) {
  SUBSPACE_CHECK(level <= kMaxShedLevel);
  set_shed_level(peers_.get_local_node(), level);
  broadcast_claims();
}

uint8_t PeerRouter::get_shed_level(NodeId node) const {
  const auto entry = shed_levels_.find(node);
  return entry == shed_levels_.end() ? 0 : entry->second;
}

void PeerRouter::set_shed_level(NodeId node, uint8_t level) {
  if (get_shed_level(node) == level) return;
  shed_levels_.erase(node);
  if (level != 0) shed_levels_[node] = level;
  note_change_of_served_shards(node);
}

void PeerRouter::note_change_of_served_shards(NodeId node) {
  for (size_t index = 0; index < routes_.size(); ++index) {
    if (std::ranges::binary_search(routes_[index].serving_nodes, node))
      changed_shards_.emplace(index);
  }
  schedule_flush();
}

void PeerRouter::announce_store_access(StoreAccess access) {
  if (std::exchange(store_access_by_node_[peers_.get_local_node()], access) != access)
    broadcast_claims();
}

StoreAccess PeerRouter::get_store_access(NodeId node) const {
  const auto entry = store_access_by_node_.find(node);
  return entry == store_access_by_node_.end() ? StoreAccess::kUnknown : entry->second;
}

size_t PeerRouter::count_nodes(StoreAccess access) const {
  return std::ranges::count_if(store_access_by_node_,
                               [access](const auto& entry) { return entry.second == access; });
}

void PeerRouter::set_local_claim(ShardId shard, Claim claim) {
  if (std::exchange(local_claims_[shard], claim) == claim) return;
  unsent_claims_[shard] = claim;
  set_claim(shard, peers_.get_local_node(), claim);
  schedule_flush();
}

bool PeerRouter::on_message(Endpoint sender, std::string_view message) {
  internal::RouteAnnouncement announcement;
  if (!announcement.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
  if (announcement.store_access() > static_cast<uint32_t>(StoreAccess::kLost)) return false;
  if (announcement.slow_resource() > static_cast<uint32_t>(SlowResource::kCpu)) return false;
  if (announcement.shed_level() > kMaxShedLevel) return false;
  store_access_by_node_[sender.node] = static_cast<StoreAccess>(announcement.store_access());
  for (const internal::ReplicaClaim& claim : announcement.claims()) {
    if (!std::in_range<uint16_t>(claim.shard())) return false;
    set_claim(ShardId(claim.shard()), sender.node,
              {Term(claim.term()), claim.is_leader(), claim.is_serving(), claim.is_lagging()});
  }
  set_stopping(sender.node, announcement.is_stopping());
  set_slow_resource(sender.node, static_cast<SlowResource>(announcement.slow_resource()));
  set_shed_level(sender.node, announcement.shed_level());
  return true;
}

void PeerRouter::on_link_up(NodeId peer) {
  connected_peers_.insert(peer);
  set_stopping(peer, false);
  const auto [local_node, local_loop] = peers_.get_local_endpoint();
  if (local_loop != kMainLoop) return;
  if (local_claims_.empty() && !is_stopping(local_node) &&
      get_store_access(local_node) == StoreAccess::kUnknown &&
      !slow_resources_.contains(local_node)) {
    return;
  }
  peers_.send_bytes({peer, kAllLoops}, Service::kRouting, encode_claims(local_claims_));
}

void PeerRouter::on_link_down(NodeId peer) {
  connected_peers_.erase(peer);
  store_access_by_node_.erase(peer);
  set_slow_resource(peer, SlowResource::kNone);
  set_shed_level(peer, 0);
  // Two gateway-only nodes link only by exception, so no later link would end the stop.
  if (gateway_only_nodes_.contains(peer) && gateway_only_nodes_.contains(peers_.get_local_node()))
    set_stopping(peer, false);
  for (size_t index = 0; index < routes_.size(); ++index) {
    if (routes_[index].claims.erase(peer) > 0) update_route(ShardId(index));
  }
}

void PeerRouter::set_claim(ShardId shard, NodeId node, Claim claim) {
  if (shard.value >= routes_.size()) routes_.resize(shard.value + 1);
  routes_[shard.value].claims[node] = claim;
  update_route(shard);
}

void PeerRouter::update_route(ShardId shard) {
  Route& route = routes_[shard.value];
  std::optional<NodeId> leader;
  std::vector<NodeId> serving_nodes;
  for (const auto& [node, claim] : route.claims) {
    if (claim.is_serving) serving_nodes.push_back(node);
    if (claim.is_leader && (!leader || claim.term > route.claims.at(*leader).term)) leader = node;
  }
  if (leader == route.leader && serving_nodes == route.serving_nodes) return;
  route.leader = leader;
  route.serving_nodes = std::move(serving_nodes);
  changed_shards_.insert(shard);
  schedule_flush();
}

void PeerRouter::schedule_flush() {
  if (!std::exchange(is_flush_posted_, true)) scope_.post([this] { flush_changes(); });
}

void PeerRouter::flush_changes() {
  is_flush_posted_ = false;
  if (!unsent_claims_.empty()) broadcast_claims();
  for (const ShardId shard : std::exchange(changed_shards_, {})) {
    for (auto& listener : listeners_) listener(shard);
  }
}

void PeerRouter::broadcast_claims() {
  const std::string message = encode_claims(std::exchange(unsent_claims_, {}));
  for (const NodeId peer : connected_peers_)
    peers_.send_bytes({peer, kAllLoops}, Service::kRouting, message);
  peers_.send_bytes({peers_.get_local_node(), kAllLoops}, Service::kRouting, message);
}

std::string PeerRouter::encode_claims(const std::map<ShardId, Claim>& claims) const {
  internal::RouteAnnouncement announcement;
  announcement.set_is_stopping(is_stopping(peers_.get_local_node()));
  announcement.set_store_access(static_cast<uint32_t>(get_store_access(peers_.get_local_node())));
  announcement.set_slow_resource(static_cast<uint32_t>(get_slow_resource(peers_.get_local_node())));
  announcement.set_shed_level(get_shed_level(peers_.get_local_node()));
  for (const auto& [shard, claim] : claims) {
    internal::ReplicaClaim& encoded = *announcement.add_claims();
    encoded.set_shard(shard.value);
    encoded.set_term(claim.term.value);
    encoded.set_is_leader(claim.is_leader);
    encoded.set_is_serving(claim.is_serving);
    encoded.set_is_lagging(claim.is_lagging);
  }
  return announcement.SerializeAsString();
}

}  // namespace subspace
