#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "node/address_announcer.h"
#include "node/control_service.h"
#include "node/data_services.h"
#include "node/disk_watchdog.h"
#include "node/ephemeral_membership.h"
#include "node/founding_marker.h"
#include "node/gateway_loops.h"
#include "node/graceful_shutdown.h"
#include "node/node_context.h"

namespace subspace {

// One member of a cluster, built on interfaces alone, so that the real process and the simulator
// run the same code. Until a topology lists it, it only listens to peers. It is used on the main
// loop, and may be destroyed whenever no loop runs, which equals a crash.
class Node {
 public:
  // Reads the disk, so it blocks.
  static StatusOr<std::unique_ptr<Node>> open(NodeDependencies dependencies, NodeOptions options);
  ~Node();

  // Call it once per transport, with a network of the gateway loops, before those run. Connections
  // are closed while the node is in no cluster.
  Status listen_for_clients(Network& network, std::string_view address);

  // Has no effect once the node has a topology.
  void set_join_policy(const JoinPolicy& policy);
  // Founds a cluster from the result of make_founding_topology(). Call it on one of the listed
  // nodes, which passes it to the others. Fails if this node already belongs to another cluster.
  Status initialize(const internal::Topology& topology);
  // Whether initialize() gave this node a new universe whose groups it has never all seen led.
  bool is_founding_unfinished() { return founding_marker_.is_founding_unfinished(); }
  // Founds the local replicas that have no log. That would hide the loss of all disks of a group,
  // so call it only if is_founding_unfinished() holds on some node. Fails with kUnavailable until
  // the node has stored the topology.
  Status resume_founding(const internal::Topology& founding_topology);

  // OK while the topology lists this node, unless its disk hangs or another process has its id.
  Status check_membership() const { return context_.lifecycle.check_membership(); }
  // OK if the node reaches every shard and its own replicas serve; otherwise says what is missing.
  Status check_readiness() const;
  // The same, but OK despite shards that are lost elsewhere, and not while the node drains or
  // stops.
  Status check_local_readiness() const;

  // Hands over the node's work and writes a checkpoint, so that its exit interrupts nobody and its
  // next start replays little. An ephemeral gateway leaves the cluster. Call it once. `on_done`
  // never runs if the disk fails.
  void prepare_shutdown(Task on_done);

  NodeContext& get_context() { return context_; }
  GatewayLoops& get_gateways() { return *gateways_; }
  // Status, add, drain, remove and recover.
  ControlService& get_control() { return control_; }
  // These are null until a topology lists the node; the last one also on a gateway-only node.
  const internal::Topology* find_topology() const { return context_.topologies.find_topology(); }
  const UniverseRules* find_rules() const { return rules_.get(); }
  // Those of the main loop.
  GatewayServices* find_gateway_services() { return gateway_services_; }
  DataServices* find_data_services() { return data_services_.get(); }

 private:
  Node(NodeDependencies dependencies, NodeOptions options);

  Status check_replicas() const;
  Status check_token_keys() const;
  Status load_incarnations();
  bool has_passed_restart_rule() const;
  void on_topology_changed(const internal::Topology& topology);
  void apply_settings(const internal::Topology& topology);
  Status start_services(const internal::Topology& topology);

  NodeContext context_;
  FoundingMarker founding_marker_{context_};
  DiskWatchdog disk_watchdog_{context_};
  ControlService control_{*this};
  AddressAnnouncer address_announcer_{context_, control_};
  std::optional<EphemeralMembership> ephemeral_membership_;
  std::shared_ptr<UniverseRules> rules_;
  uint64_t settings_version_ = 0;
  std::optional<GatewayLoops> gateways_{std::in_place, context_};
  GatewayServices* gateway_services_ = nullptr;
  std::unique_ptr<DataServices> data_services_;
  MonotonicTime services_start_time_;
  std::unique_ptr<GracefulShutdown> shutdown_;
  std::vector<std::unique_ptr<Listener>> client_listeners_;
};

}  // namespace subspace
