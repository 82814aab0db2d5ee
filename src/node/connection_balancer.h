#pragma once

#include "common/timer.h"
#include "gateway/gateway.h"
#include "metadata/control_channel.h"
#include "node/node_context.h"

namespace subspace {

// Evens out players between data nodes and gateway-only nodes, which no leader attracts players to.
// Each node periodically compares itself with one random node of the other kind, the only kind that
// a gateway-only node has links to, and sends it part of its excess.
class ConnectionBalancer {
 public:
  ConnectionBalancer(NodeContext& node, ControlChannel& channel, Gateway& gateway);

 private:
  void sample_peer();
  void redirect_excess(const internal::NodeReport& peer, size_t sender_count);

  NodeContext& node_;
  ControlChannel& channel_;
  Gateway& gateway_;
  Timer timer_;
  TaskScope scope_;
};

}  // namespace subspace
