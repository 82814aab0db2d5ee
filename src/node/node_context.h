#pragma once

#include <deque>
#include <utility>

#include "backup/restore_target.h"
#include "cluster/cluster_clock.h"
#include "cluster/peer_router.h"
#include "cluster/topology_store.h"
#include "node/corruption_tracking_store.h"
#include "node/loop_context.h"
#include "node/node_lifecycle.h"
#include "node/node_options.h"

namespace subspace {

// The parts of a node that exist before it belongs to a cluster.
struct NodeContext : NodeDependencies {
  NodeContext(NodeDependencies dependencies, NodeOptions node_options)
      : NodeDependencies(std::move(dependencies)), options(std::move(node_options)) {
    // Until the node is a member, its uptime must not count as cluster time.
    clock.pause();
    mesh.set_scene_loop_count(scene_loops.size());
    for (EventLoop* scene_loop : scene_loops)
      scene_contexts.push_back(&secondary_loops.emplace_back(*scene_loop, mesh, clock).context);
    for (EventLoop* gateway_loop : gateway_loops)
      gateway_contexts.push_back(&secondary_loops.emplace_back(*gateway_loop, mesh, clock).context);
    if (scene_contexts.empty()) scene_contexts.push_back(&main_context);
    if (gateway_contexts.empty()) gateway_contexts.push_back(&main_context);
  }

  // Gives every loop its copy.
  void publish_topology(const internal::Topology& topology) {
    const auto copy = std::make_shared<const internal::Topology>(topology);
    main_context.set_topology(copy);
    for (SecondaryLoop& secondary : secondary_loops)
      secondary.context.run_task([&secondary, copy] { secondary.context.set_topology(copy); });
  }

  const NodeOptions options;
  const NodeId id = options.mesh.local_node;
  ClusterClock clock{loop};
  PeerMesh mesh{loop, peer_network, clock, options.mesh};
  NodeLifecycle lifecycle{id, options.is_sole_data_node,
                          [this](const Status& permission) { mesh.set_suspension(permission); }};
  PeerRouter router{loop, mesh};
  LoopContext main_context{loop, mesh, router, clock};
  std::deque<SecondaryLoop> secondary_loops;
  // Never empty.
  std::vector<LoopContext*> scene_contexts;
  std::vector<LoopContext*> gateway_contexts;
  TopologyStore topologies{loop, files, mesh, options.mesh.boot_id};
  RestoreTarget restore_target{loop, store, object_store, topologies};
  // Shared with background work, which may outlive the node.
  const std::shared_ptr<CorruptionTrackingStore> tracking_store =
      std::make_shared<CorruptionTrackingStore>(store);
};

}  // namespace subspace
