#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "cluster/peer_link.h"

namespace subspace {

// Tunnels: connections between two nodes that cannot reach each other, carried as messages on the
// direct links that both have to a third node, the relay. A PeerLink runs over a tunnel as it does
// over TCP, so a relayed link gives the same guarantees. The relay keeps no state.
class PeerRelay final : public PeerHandler {
 public:
  class Owner {
   public:
    // Null unless the link to `peer` is up and is not itself relayed.
    virtual PeerLink* find_direct_link(NodeId peer) const = 0;
    virtual void accept_connection(std::unique_ptr<Connection> connection, NodeId relay) = 0;

   protected:
    ~Owner() = default;
  };

  // Must outlive its tunnels.
  PeerRelay(const PeerLink::Context& context, Owner& owner) : context_(context), owner_(owner) {}

  // Like Network::connect(). Requires a direct link to `relay`.
  std::unique_ptr<Connection> open_tunnel(NodeId relay, NodeId peer);

  bool on_message(Endpoint sender, std::string_view bytes) override;
  void on_link_down(NodeId peer) override;

 private:
  struct Segment;
  class Tunnel;

  void forward_segment(const Segment& segment);
  void receive_segment(NodeId relay, const Segment& segment);
  void send_segment(NodeId next_hop, const Segment& segment);

  const PeerLink::Context& context_;
  Owner& owner_;
  // The open tunnels that end at this node, by their random id.
  std::map<uint64_t, Tunnel*> tunnels_;
  std::string encoded_segment_;
};

}  // namespace subspace
