#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "deployment/admin_client.h"
#include "deployment/child_process.h"
#include "deployment/cluster_directory.h"

namespace subspace {

struct LocalNodeOptions {
  // These two are fixed when the node is created. An empty label gives the node its own.
  std::string machine;
  bool is_gateway_only = false;
  // The CPUs that the process may run on; empty for all.
  std::vector<int> cpus;
  // Where this node dials each listed peer, in place of the peer's own address.
  std::map<NodeId, std::string> peer_address_overrides;
  // Keys of the node's configuration file, as "dotted.key=value".
  std::vector<std::string> config_overrides;
};

struct LocalClusterOptions {
  std::filesystem::path directory;
  // The `subspace` program. Empty selects the one beside the running program.
  std::filesystem::path program;
  // One per node, with ids from 1. A directory that already holds a cluster keeps its nodes.
  std::vector<LocalNodeOptions> nodes = std::vector<LocalNodeOptions>(3);
  // For every node, before its own.
  std::vector<std::string> config_overrides;

  // The fields that are present override those of a backup, and must match an existing cluster.
  v1::Settings settings;
  // The lists that are stated as empty, which `settings` cannot express.
  std::vector<std::string> empty_list_names;
  // These three apply to a new cluster only.
  bool has_client_tls = true;
  // Creates it as versions before 0.4.0 did, so that `program` may be one of them.
  bool uses_legacy_formats = false;
  // Each node takes kPortsPerNode consecutive ports from here. Zero selects free ones.
  uint16_t first_port = 0;

  // If set, the cluster must be new, and takes its data and settings from this backup.
  std::filesystem::path backup_directory;

  Duration ready_timeout = 300s;
};

// A cluster of `subspace node` child processes on loopback addresses, which stay the same across
// restarts. The children end when this object is destroyed or this process dies. Methods block, and
// must not be called concurrently.
//
//   SUBSPACE_ASSIGN_OR_RETURN(auto cluster, LocalCluster::open({.directory = directory}));
//   SUBSPACE_RETURN_IF_ERROR(cluster->start());
class LocalCluster {
 public:
  // Creates or reads the directory's files and starts nothing, so that proxies can be set up first.
  static StatusOr<std::unique_ptr<LocalCluster>> open(LocalClusterOptions options);

  // Starts each node that is not running, initializes a new cluster, and waits until it is ready.
  Status start();
  // Only the first of those steps.
  Status start_nodes();
  // Waits until every member of the topology is ready, unless it is killed, paused or draining.
  Status wait_until_ready();
  // Sends SIGTERM to all nodes and waits. The destructor sends SIGKILL instead.
  void stop();

  // SIGKILL, SIGTERM, SIGSTOP and SIGCONT. The first two wait for the exit.
  void kill_node(NodeId node);
  void stop_node(NodeId node);
  // Signals all of them before it waits for any.
  void stop_nodes(const std::vector<NodeId>& nodes);
  void pause_node(NodeId node);
  void resume_node(NodeId node);
  // Kills the node's process, if any, and starts another without waiting for it.
  Status restart_node(NodeId node);
  // Writes the files of a node with the next id, which is neither running nor a member yet.
  StatusOr<NodeId> create_node(const LocalNodeOptions& options = {});
  // Starts created nodes and adds them to the topology. Replicas move to them afterwards.
  Status add_nodes(const std::vector<NodeId>& nodes);

  std::vector<NodeId> list_nodes() const;
  // True if the node has a process that is not paused.
  bool is_running(NodeId node) const;
  // Zero unless the node has a process.
  pid_t get_pid(NodeId node) const;
  // Fails, with the end of its log, if the node's process has exited by itself.
  Status check_process(NodeId node);
  // Changes apply from the node's next start.
  LocalNodeOptions& get_node_options(NodeId node) { return members_.at(node).options; }

  // Addresses, data directories, log files, the CA certificate and tokens.
  const ClusterDirectory& get_directory() const { return directory_; }

 private:
  struct Member {
    LocalNodeOptions options;
    std::unique_ptr<ChildProcess> process;
    bool is_paused = false;
  };

  LocalCluster(LocalClusterOptions options, UniqueDescriptor lock, ClusterDirectory directory);

  // Nodes with equal `cpus` divide them.
  std::vector<std::string> make_loop_overrides(NodeId node) const;
  std::vector<std::string> make_arguments(NodeId node) const;
  // Returns the first of a new node's ports.
  StatusOr<uint16_t> allocate_ports();
  Status reserve_ports(int first_port);
  Status found_cluster();
  Status wait_until_listening(const std::vector<NodeId>& nodes);
  Status check_endpoint(NodeId node, const std::string& path);

  const LocalClusterOptions options_;
  const UniqueDescriptor lock_;
  ClusterDirectory directory_;
  // They keep other local clusters from choosing the ports of a node that is not listening.
  std::vector<UniqueDescriptor> port_reservations_;
  std::map<NodeId, Member> members_;
};

}  // namespace subspace
