#include "cluster/dial_schedule.h"

#include <algorithm>

#include "cluster/topology_format.h"

namespace subspace {
namespace {

// Each wait is drawn from 0.5 to 1.5 times these.
constexpr Duration kRedialDelay = 100ms;
constexpr Duration kFallbackDialDelay = 600ms;
// Long enough for a direct connection to win after a mere reset.
constexpr Duration kRelayedDialDelay = 200ms;

}  // namespace

DialSchedule::DialSchedule(EventLoop& loop, NodeId local_node, std::string advertised_address,
                           std::vector<std::string> seed_addresses,
                           std::map<NodeId, std::string> address_overrides)
    : loop_(loop),
      local_node_(local_node),
      advertised_address_(std::move(advertised_address)),
      seed_addresses_(std::move(seed_addresses)),
      address_overrides_(std::move(address_overrides)),
      targets_(list_seed_targets()) {}

void DialSchedule::set_topology(const internal::Topology& topology) {
  std::vector<DialTarget> targets = list_targets(topology);
  for (DialTarget& target : targets) {
    const auto previous = std::ranges::find_if(targets_, [&](const DialTarget& other) {
      return other.is_seed == target.is_seed && (target.is_seed || other.node == target.node) &&
             other.address == target.address;
    });
    if (previous != targets_.end()) {
      target.node = previous->node;
      target.responder = previous->responder;
      target.is_fallback |= target.is_seed && previous->is_fallback;
      target.next_attempt_time = previous->next_attempt_time;
      target.link = previous->link;
    } else if (target.is_fallback || target.is_relayed) {
      postpone_attempt(target);
    }
  }
  targets_ = std::move(targets);
}

bool DialSchedule::has_target(NodeId node) const {
  return std::ranges::find(targets_, node, &DialTarget::node) != targets_.end();
}

bool DialSchedule::confirm_target(const PeerLink& link, NodeId node) {
  const auto target = std::ranges::find(targets_, &link, &DialTarget::link);
  if (target == targets_.end()) return has_target(node);
  // A name with several addresses may reach a peer at the next attempt.
  if (target->is_seed && node == local_node_) {
    target->is_fallback = true;
    return true;
  }
  if (target->is_seed) target->node = node;
  target->responder = node;
  return target->node == node;
}

void DialSchedule::on_link_closed(const PeerLink& link, NodeId node) {
  for (DialTarget& target : targets_) {
    if (target.link == &link || (node != NodeId() && target.node == node)) postpone_attempt(target);
    if (target.link == &link) target.link = nullptr;
  }
}

std::vector<DialTarget> DialSchedule::list_seed_targets() const {
  std::vector<DialTarget> targets;
  for (const std::string& address : seed_addresses_) {
    targets.push_back({.address = address, .is_seed = true});
  }
  return targets;
}

std::vector<DialTarget> DialSchedule::list_targets(const internal::Topology& topology) const {
  const internal::NodeRecord* local = find_node_record(topology, local_node_);
  const bool is_local_ephemeral = is_ephemeral(local_node_);
  if (local == nullptr && !is_local_ephemeral) return list_seed_targets();

  std::vector<DialTarget> targets;
  if (is_local_ephemeral ||
      (!advertised_address_.empty() && advertised_address_ != local->peer_address())) {
    targets = list_seed_targets();
  }
  const bool is_gateway_only = is_local_ephemeral || local->is_gateway_only();
  for (const internal::NodeRecord& peer : topology.nodes()) {
    if (&peer == local || (peer.is_gateway_only() && is_gateway_only)) continue;
    if (is_ephemeral(NodeId(peer.id()))) continue;
    const auto entry = address_overrides_.find(NodeId(peer.id()));
    targets.push_back({
        .address = entry == address_overrides_.end() ? peer.peer_address() : entry->second,
        .node = NodeId(peer.id()),
        .is_fallback = std::pair(is_gateway_only, local_node_.value) <
                       std::pair(peer.is_gateway_only(), peer.id()),
    });
    if (!targets.back().is_fallback)
      targets.push_back({.node = NodeId(peer.id()), .is_relayed = true});
  }
  return targets;
}

void DialSchedule::postpone_attempt(DialTarget& target) {
  const Duration delay = target.is_fallback ? kFallbackDialDelay : kRedialDelay;
  const Duration jitter(loop_.generate_random() % delay.count());
  target.next_attempt_time =
      loop_.get_time() + (target.is_relayed ? kRelayedDialDelay : delay / 2 + jitter);
}

}  // namespace subspace
