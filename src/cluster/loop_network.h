#pragma once

#include <array>
#include <memory>

#include "cluster/loop_exchange.h"
#include "cluster/peer_link.h"
#include "cluster/peer_network.h"
#include "common/hash_map.h"

namespace subspace {

class PeerMesh;

// The PeerNetwork of a loop other than the main one. It shares the mesh's links, and reaches the
// node's other loops through memory. It sees a link's messages and changes in the mesh's order.
class LoopNetwork final : public PeerNetwork {
 public:
  // Construct it on the main loop's thread, before `mesh` has started and before `loop` runs.
  LoopNetwork(EventLoop& loop, PeerMesh& mesh);

  // Main loop only: runs `task` on this network's loop, after the mesh's earlier deliveries.
  void submit_from_main_loop(Task task);

  Endpoint get_local_endpoint() const override { return local_endpoint_; }
  void set_handler(Service service, PeerHandler* handler) override;
  void send(Endpoint peer, Service service, const google::protobuf::MessageLite& message) override;
  void send_bytes(Endpoint peer, Service service, std::string_view message) override;
  bool is_link_up(NodeId peer) const override;
  size_t get_scene_loop_count(NodeId peer) const override;
  size_t get_queued_bytes(Endpoint peer) const override;
  size_t get_congestion_bytes() const override { return congestion_bytes_; }

 private:
  friend class PeerMesh;

  // A null `link` has gone down.
  void set_link(NodeId peer, std::shared_ptr<const SharedLinkState> link);
  template <typename Message>
  void enqueue_message(Endpoint peer, Service service, const Message& message);
  void deliver_message(const Envelope& envelope, std::string_view message);

  // Only tasks on the main loop use it.
  PeerMesh& mesh_;
  const size_t congestion_bytes_;
  const size_t scene_loop_count_;
  LoopExchange exchange_;
  Endpoint local_endpoint_;
  std::array<PeerHandler*, kServiceCount> handlers_{};
  HashMap<NodeId, std::shared_ptr<const SharedLinkState>> links_;
  // Their remaining messages are dropped.
  HashSet<uint64_t> failed_link_ids_;
};

}  // namespace subspace
