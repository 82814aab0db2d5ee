#pragma once

#include <utility>

#include "backup/restore_target.h"
#include "cluster/cluster_clock.h"
#include "cluster/peer_router.h"
#include "cluster/topology_store.h"
#include "node/corruption_tracking_store.h"
#include "node/node_options.h"

namespace subspace {

// The parts of a node that exist before it belongs to a cluster.
struct NodeContext : NodeDependencies {
  NodeContext(NodeDependencies dependencies, NodeOptions node_options)
      : NodeDependencies(std::move(dependencies)), options(std::move(node_options)) {
    // Until the node is a member, its uptime must not count as cluster time.
    clock.pause();
  }

  const NodeOptions options;
  const NodeId id = options.mesh.local_node;
  ClusterClock clock{loop};
  PeerMesh mesh{loop, peer_network, clock, options.mesh};
  PeerRouter router{loop, mesh};
  TopologyStore topologies{loop, files, mesh, options.mesh.boot_id};
  RestoreTarget restore_target{loop, store, object_store, topologies};
  // Shared with background work, which may outlive the node.
  const std::shared_ptr<CorruptionTrackingStore> tracking_store =
      std::make_shared<CorruptionTrackingStore>(store);
};

}  // namespace subspace
