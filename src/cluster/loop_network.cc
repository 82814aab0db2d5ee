#include "cluster/loop_network.h"

#include "cluster/peer_mesh.h"

namespace subspace {

LoopNetwork::LoopNetwork(EventLoop& loop, PeerMesh& mesh)
    : mesh_(mesh),
      congestion_bytes_(mesh.get_congestion_bytes()),
      scene_loop_count_(mesh.get_scene_loop_count(mesh.get_local_node())),
      exchange_(loop, std::bind_front(&LoopNetwork::deliver_message, this)) {
  mesh.exchange_.add_loop(exchange_);
  mesh.loop_networks_.push_back(this);
  local_endpoint_ = {mesh.get_local_node(), exchange_.get_index()};
}

void LoopNetwork::submit_from_main_loop(Task task) {
  mesh_.exchange_.submit(local_endpoint_.loop, std::move(task));
}

void LoopNetwork::set_handler(Service service, PeerHandler* handler) {
  handlers_.at(static_cast<size_t>(service)) = handler;
}

void LoopNetwork::send(Endpoint peer, Service service,
                       const google::protobuf::MessageLite& message) {
  enqueue_message(peer, service, message);
}

void LoopNetwork::send_bytes(Endpoint peer, Service service, std::string_view message) {
  enqueue_message(peer, service, message);
}

bool LoopNetwork::is_link_up(NodeId peer) const {
  return peer == local_endpoint_.node || links_.contains(peer);
}

size_t LoopNetwork::get_scene_loop_count(NodeId peer) const {
  if (peer == local_endpoint_.node) return scene_loop_count_;
  const auto entry = links_.find(peer);
  return entry == links_.end() ? 0 : entry->second->scene_loop_count;
}

size_t LoopNetwork::get_queued_bytes(Endpoint peer) const {
  if (peer.node == local_endpoint_.node) return exchange_.get_queued_bytes(peer.loop);
  const auto entry = links_.find(peer.node);
  if (entry == links_.end()) return 0;
  return exchange_.get_queued_bytes(kMainLoop) +
         entry->second->queued_bytes.load(std::memory_order_relaxed);
}

void LoopNetwork::set_link(NodeId peer, std::shared_ptr<const SharedLinkState> link) {
  const bool is_up = link != nullptr;
  if (is_up) {
    links_[peer] = std::move(link);
  } else {
    failed_link_ids_.erase(links_.at(peer)->id);
    links_.erase(peer);
  }
  for (PeerHandler* handler : handlers_) {
    if (handler != nullptr) is_up ? handler->on_link_up(peer) : handler->on_link_down(peer);
  }
}

template <typename Message>
void LoopNetwork::enqueue_message(Endpoint peer, Service service, const Message& message) {
  if (peer.node == local_endpoint_.node) {
    exchange_.send(peer.loop, {local_endpoint_, peer, service}, message);
  } else if (const auto entry = links_.find(peer.node); entry != links_.end()) {
    exchange_.send(kMainLoop, {local_endpoint_, peer, service, entry->second->id}, message);
  }
}

void LoopNetwork::deliver_message(const Envelope& envelope, std::string_view message) {
  PeerHandler* handler = handlers_[static_cast<size_t>(envelope.service)];
  if (handler == nullptr || failed_link_ids_.contains(envelope.link_id)) return;
  if (handler->on_message(envelope.sender, message)) return;
  if (envelope.sender.node != local_endpoint_.node) failed_link_ids_.insert(envelope.link_id);
  exchange_.submit(kMainLoop, [&mesh = mesh_, envelope] { mesh.reject_message(envelope); });
}

}  // namespace subspace
