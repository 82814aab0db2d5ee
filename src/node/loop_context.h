#pragma once

#include <memory>
#include <vector>

#include "cluster/cluster_clock.h"
#include "cluster/loop_network.h"
#include "cluster/peer_router.h"
#include "node/loop_times.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

// What the services on one loop of a node use. Apart from run_task(), it belongs to that loop.
struct LoopContext {
  // Main loop only. Runs `task` on this loop, in order with the main loop's messages to it; if that
  // is the main loop, within the call. Services are constructed and reconfigured this way. They are
  // destroyed with the node, when no loop runs.
  void run_task(Task task) {
    secondary_network != nullptr ? secondary_network->submit_from_main_loop(std::move(task))
                                 : task();
  }

  void set_topology(std::shared_ptr<const internal::Topology> new_topology) {
    topology = std::move(new_topology);
    router.set_topology(*topology);
    settings = topology->settings();
    for (Task& listener : topology_listeners) listener();
  }

  EventLoop& loop;
  PeerNetwork& network;
  PeerRouter& router;
  const ClusterClock& clock;
  // Null on the main loop.
  LoopNetwork* const secondary_network = nullptr;
  // Both are set before any service starts, and follow the node's topology.
  std::shared_ptr<const internal::Topology> topology;
  v1::Settings settings;
  // They run in the task that changes those two.
  std::vector<Task> topology_listeners;
};

struct SecondaryLoop {
  SecondaryLoop(std::string loop_name, EventLoop& loop, PeerMesh& mesh,
                const ClusterClock& main_clock)
      : name(std::move(loop_name)),
        times(loop),
        network(loop, mesh),
        router(loop, network),
        clock(loop, main_clock),
        context{loop, network, router, clock, &network} {}

  const std::string name;
  LoopTimesPublisher times;
  LoopNetwork network;
  PeerRouter router;
  ClusterClock clock;
  LoopContext context;
};

}  // namespace subspace
