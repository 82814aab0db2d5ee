#pragma once

#include <mutex>

#include "bench/cluster_access.h"
#include "bench/peer_proxy.h"
#include "bench/scenario.h"
#include "bench/slow_disks.h"
#include "bench/thread_monitor.h"
#include "common/slot.h"
#include "deployment/local_cluster.h"

namespace subspace::bench {

// The cluster that the benchmark starts itself. One thread at a time may operate it, while any
// thread calls get_footprint().
class ManagedCluster {
 public:
  struct Footprint {
    std::vector<MonitoredProcess> processes;
    std::vector<std::filesystem::path> data_directories;
    std::vector<uint16_t> peer_ports;
    // The listeners of all links between machines, and of no others. Empty if there are none such.
    std::vector<uint16_t> inter_machine_ports;
  };

  // Peer links go through a proxy only if `scenario` needs one.
  static StatusOr<std::unique_ptr<ManagedCluster>> start_cluster(
      const Scenario& scenario, const RunOptions& options, const std::filesystem::path& directory);

  LocalCluster& get_nodes() { return *nodes_; }
  ClusterAccess get_access() const;
  Footprint get_footprint() const;
  // Call it after a process has started.
  void refresh_footprint();
  // Fails if a node has exited by itself.
  Status check_processes();

  // Adds `cpus` to the affinity of the nodes' threads that are not pinned, or removes them again.
  void lend_cpus(const std::vector<int>& cpus, bool is_lent);

  std::vector<NodeId> list_running_nodes() const;
  std::vector<NodeId> list_machine_nodes(NodeId node) const;
  // The replicas of the vessel's shard, with its leader first.
  StatusOr<std::vector<NodeId>> list_replicas(VesselId vessel) const;
  // Whether a slot's shard has its replicas on the same nodes as the vessel's, at this time.
  StatusOr<std::function<bool(Slot)>> make_cell_filter(VesselId vessel) const;
  void set_blocked_directions(std::set<Direction> directions);
  // Applies to what `node` sends to other machines, on top of the scenario's conditions.
  void set_link_conditions(NodeId node, const LinkConditions& conditions);
  Status add_disk_delay(NodeId node, double delay_ms);

  Status add_machine();
  Status start_drain(const std::vector<NodeId>& nodes);
  // Waits until `nodes` are drained, then removes and stops them.
  Status finish_drain(const std::vector<NodeId>& nodes);

 private:
  ManagedCluster(const Scenario& scenario, const RunOptions& options);

  LocalNodeOptions make_node_options(size_t node_index) const;
  Status add_proxy_routes(NodeId node, bool includes_own_machine);
  StatusOr<AdminClient> find_member() const;
  StatusOr<internal::ClusterStatus> read_status() const;

  uint32_t nodes_per_machine_;
  // By machine index, including the machines that faults add later.
  std::vector<std::vector<int>> machine_cpus_;
  LinkConditions base_link_conditions_;
  std::map<NodeId, LinkConditions> link_conditions_;
  std::unique_ptr<SlowDisks> slow_disks_;
  std::unique_ptr<PeerProxy> proxy_;
  std::vector<uint16_t> inter_machine_proxy_ports_;
  std::unique_ptr<LocalCluster> nodes_;
  mutable std::mutex footprint_mutex_;
  Footprint footprint_;
};

}  // namespace subspace::bench
