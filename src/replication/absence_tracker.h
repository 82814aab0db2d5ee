#pragma once

#include <optional>

#include <boost/container/flat_map.hpp>

#include "cluster/peer_network.h"
#include "replication/replication_options.h"

namespace subspace {

// Decides when an unreachable peer is suspended from its groups. Safety does not depend on it.
class AbsenceTracker {
 public:
  AbsenceTracker(const PeerNetwork& network, const ReplicationOptions& options)
      : network_(network), options_(options) {}

  void on_message(NodeId peer, MonotonicTime now) { peers_[peer] = {.message_time = now}; }
  void on_link_down(NodeId peer, MonotonicTime now);
  // A peer that has never been linked is absent from the first call on.
  bool is_suspension_due(NodeId peer, MonotonicTime now);

 private:
  struct Peer {
    std::optional<MonotonicTime> message_time;
    // Empty while the link is up.
    std::optional<MonotonicTime> suspension_time;
  };

  const PeerNetwork& network_;
  const ReplicationOptions& options_;
  boost::container::flat_map<NodeId, Peer> peers_;
};

}  // namespace subspace
