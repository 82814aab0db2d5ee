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
    scene_contexts = add_loops("scene", scene_loops);
    gateway_contexts = add_loops("gateway", gateway_loops);
  }

  // Fails if a secondary loop has run no task for a long time.
  Status check_loops_run() const {
    for (const SecondaryLoop& secondary : secondary_loops) {
      const Duration age = loop.get_time() - secondary.times.get_times().sample_time;
      if (age < LoopTimesPublisher::kStallTimeout) continue;
      return absl::UnavailableError(
          fmt::format("loop {} has been blocked for {} ms", secondary.name, age / 1ms));
    }
    return absl::OkStatus();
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

 private:
  std::vector<LoopContext*> add_loops(std::string_view role, const std::vector<EventLoop*>& loops) {
    std::vector<LoopContext*> contexts;
    for (EventLoop* secondary : loops) {
      std::string name = fmt::format("{}-{}", role, contexts.size());
      contexts.push_back(
          &secondary_loops.emplace_back(std::move(name), *secondary, mesh, clock).context);
    }
    return contexts.empty() ? std::vector{&main_context} : contexts;
  }
};

}  // namespace subspace
