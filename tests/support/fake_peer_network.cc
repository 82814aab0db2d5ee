#include "support/fake_peer_network.h"

#include <algorithm>

#include <google/protobuf/message_lite.h>

#include "common/check.h"

namespace subspace {

void FakePeerHub::set_link_up(NodeId node, NodeId peer, bool is_up) {
  if (node == peer) return;
  if (!is_up && get_channel(node, peer).is_up) scheduler_.count_fault("peer_link_down");
  get_channel(node, peer).is_enabled = is_up;
  get_channel(peer, node).is_enabled = is_up;
  update_link(node, peer);
}

void FakePeerHub::set_all_links_up(NodeId node, bool is_up) {
  for (const auto& [peer, network] : networks_) set_link_up(node, peer, is_up);
}

void FakePeerHub::reset_link(NodeId node, NodeId peer) {
  if (!get_channel(node, peer).is_up) return;
  set_link_up(node, peer, false);
  set_link_up(node, peer, true);
}

void FakePeerHub::update_link(NodeId node, NodeId peer) {
  update_channel(node, peer);
  update_channel(peer, node);
}

void FakePeerHub::update_channel(NodeId sender, NodeId receiver) {
  Channel& channel = get_channel(sender, receiver);
  const bool is_up =
      channel.is_enabled && networks_.contains(sender) && networks_.contains(receiver);
  if (is_up == channel.is_up) return;
  channel = {.is_enabled = channel.is_enabled, .is_up = is_up, .epoch = channel.epoch + 1};
  if (sender != receiver && networks_.contains(sender)) {
    networks_[sender]->post_link_change(receiver, is_up);
  }
}

void FakePeerHub::update_links(NodeId node) {
  update_channel(node, node);
  for (const auto& [peer, network] : networks_) update_link(node, peer);
}

void FakePeerHub::send_message(Message message) {
  scheduler_.add_to_trace(message.bytes);
  Channel& channel = get_channel(message.sender, message.receiver);
  message.epoch = channel.epoch;
  channel.queued_bytes += message.bytes.size();

  const Duration now = scheduler_.get_time();
  const bool is_local = message.sender == message.receiver;
  const Duration latency = is_local ? 0ns : scheduler_.get_random().generate_duration(latency_);
  const Duration send_time = now + networks_.at(message.sender)->loop_.get_output_delay();
  channel.last_arrival_time = std::max(channel.last_arrival_time, send_time + latency);
  events_.schedule(channel.last_arrival_time - now, [this, message = std::move(message)]() mutable {
    const auto receiver = networks_.find(message.receiver);
    if (receiver == networks_.end()) return;
    receiver->second->scope_.post(
        [this, message = std::move(message)] { deliver_message(message); });
  });
}

void FakePeerHub::deliver_message(const Message& message) {
  Channel& channel = get_channel(message.sender, message.receiver);
  if (channel.epoch != message.epoch) return;
  channel.queued_bytes -= message.bytes.size();
  const FakePeerNetwork& receiver = *networks_.at(message.receiver);
  if (receiver.clock_) receiver.clock_->raise_to(message.cluster_time);
  PeerHandler* handler = receiver.handlers_.at(static_cast<size_t>(message.service));
  if (handler && !handler->on_message(message.sender, message.bytes)) {
    ++malformed_message_count_;
    reset_link(message.sender, message.receiver);
  }
}

FakePeerNetwork::FakePeerNetwork(FakePeerHub& hub, SimulatedEventLoop& loop, NodeId node,
                                 ClusterClock* clock)
    : hub_(hub), loop_(loop), node_(node), clock_(clock), scope_(loop) {
  SUBSPACE_CHECK(!hub_.networks_.contains(node));
  hub_.networks_[node] = this;
  hub_.update_links(node);
}

FakePeerNetwork::~FakePeerNetwork() {
  hub_.networks_.erase(node_);
  hub_.update_links(node_);
}

void FakePeerNetwork::set_handler(Service service, PeerHandler* handler) {
  handlers_.at(static_cast<size_t>(service)) = handler;
}

void FakePeerNetwork::send(Endpoint peer, Service service,
                           const google::protobuf::MessageLite& message) {
  send_bytes(peer, service, message.SerializeAsString());
}

void FakePeerNetwork::send_bytes(Endpoint peer, Service service, std::string_view message) {
  SUBSPACE_CHECK(message.size() <= kMaxPeerMessageBytes);
  if (loop_.has_crashed() || !is_link_up(peer.node)) return;
  if (peer == Endpoint(node_, kAllLoops)) return;
  const ClusterTime time = clock_ ? clock_->get_time() : ClusterTime();
  hub_.send_message({node_, peer.node, service, time, std::string(message)});
}

bool FakePeerNetwork::is_link_up(NodeId peer) const {
  return hub_.get_channel(node_, peer).is_up && !unreported_down_counts_.contains(peer);
}

size_t FakePeerNetwork::get_queued_bytes(Endpoint peer) const {
  return hub_.get_channel(node_, peer.node).queued_bytes;
}

void FakePeerNetwork::post_link_change(NodeId peer, bool is_up) {
  if (!is_up) ++unreported_down_counts_[peer];
  scope_.post([this, peer, is_up] {
    for (PeerHandler* handler : handlers_) {
      if (handler) is_up ? handler->on_link_up(peer) : handler->on_link_down(peer);
    }
    if (!is_up && --unreported_down_counts_[peer] == 0) unreported_down_counts_.erase(peer);
  });
}

}  // namespace subspace
