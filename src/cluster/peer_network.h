#pragma once

#include <cstdint>
#include <string_view>

#include "common/ids.h"

namespace google::protobuf {
class MessageLite;
}

namespace subspace {

using LoopIndex = StrongType<struct LoopIndexTag, uint8_t>;
// The loop that owns the node's links and replicas.
inline constexpr LoopIndex kMainLoop{0};
// As a destination, from a main loop only: each loop of the node but the sender.
inline constexpr LoopIndex kAllLoops{255};

// One event loop of one node. A node's id alone means its main loop.
struct Endpoint {
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr Endpoint(NodeId node_id = {}, LoopIndex loop_index = kMainLoop)
      : node(node_id), loop(loop_index) {}

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;

  NodeId node;
  LoopIndex loop;
};

// The component that a peer message is addressed to. The values are part of the wire format.
enum class Service : uint8_t {
  kRouting = 0,
  kReplication = 1,
  kShardServer = 2,
  kShardClient = 3,
  kMailbox = 4,
  kFeedServer = 5,
  kFeedClient = 6,
  kControl = 7,
  kTopology = 8,
  kRelay = 9,
  kPressure = 10,
  kGatewayLoad = 11,
  kProcesses = 12,
  kLatency = 13,
  kFeedLoad = 14,
};
inline constexpr size_t kServiceCount = 15;

inline constexpr size_t kMaxPeerMessageBytes = size_t{16} << 20;
inline constexpr size_t kMaxCongestionBytes = size_t{2} << 20;

// Callbacks run on the event loop, never from within a PeerNetwork method.
class PeerHandler {
 public:
  virtual ~PeerHandler() = default;

  // Returns false if `message` is malformed, which resets the link.
  virtual bool on_message(Endpoint sender, std::string_view message) = 0;
  virtual void on_link_up(NodeId /*peer*/) {}
  // Both ends see this before any message of the next link. Soft state for all loops of
  // `peer` is void.
  virtual void on_link_down(NodeId /*peer*/) {}
  // `node`, which may be the local one, has a higher incarnation. Earlier exchanges with or by it
  // may have missed what another process did under that id. Main loop only.
  virtual void on_process_replaced(NodeId /*node*/) {}
};

// One link to each peer, shared by all services and loops. While a link is up, messages arrive once
// and in order; those sent while it is down are dropped. A link that is silent in either direction
// goes down within a second. Messages sent in one loop iteration share one frame, which carries the
// sender's cluster time. The link from a node to itself is always up. A link may run through a
// third node; a change of path ends one link and starts the next.
class PeerNetwork {
 public:
  virtual ~PeerNetwork() = default;

  virtual Endpoint get_local_endpoint() const = 0;
  NodeId get_local_node() const { return get_local_endpoint().node; }
  // A null `handler` unregisters the service.
  virtual void set_handler(Service service, PeerHandler* handler) = 0;

  virtual void send(Endpoint peer, Service service,
                    const google::protobuf::MessageLite& message) = 0;
  virtual void send_bytes(Endpoint peer, Service service, std::string_view message) = 0;

  virtual bool is_link_up(NodeId peer) const = 0;
  // The scene loops of `peer` follow its main loop, which does their work if it has none. The count
  // is constant while the link is up, and zero while it is down.
  virtual size_t get_scene_loop_count(NodeId /*peer*/) const { return 0; }
  // A link whose queue exceeds its bound is reset.
  virtual size_t get_queued_bytes(Endpoint peer) const = 0;
  // A small part of that bound.
  virtual size_t get_congestion_bytes() const { return kMaxCongestionBytes; }

  // A sender of bulk data checks this before each message, and waits while it is true. Otherwise
  // its burst could reset the link, and again after every reconnection. `unsent_bytes` is what the
  // sender has batched for `peer`.
  bool is_congested(Endpoint peer, size_t unsent_bytes = 0) const {
    return get_queued_bytes(peer) + unsent_bytes >= get_congestion_bytes();
  }
};

}  // namespace subspace
