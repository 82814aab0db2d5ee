#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "node/node.h"
#include "support/simulated_machine.h"
#include "support/simulated_object_store.h"

namespace subspace {

struct SimulatedClusterOptions {
  static v1::Settings make_small_settings() {
    v1::Settings settings;
    settings.set_shard_count(6);
    return settings;
  }

  // Data nodes have the ids from 1, and gateway-only nodes follow them.
  size_t data_node_count = 3;
  size_t gateway_node_count = 0;
  // Machine labels are assigned in rotation. Zero gives each node its own.
  size_t machine_label_count = 0;
  v1::Settings settings = make_small_settings();
  // For every node; the cluster sets the id, the boot id and the address.
  NodeOptions node;
  SimulatedLoopOptions loop;
  // Of each node, beside its main loop.
  size_t scene_loop_count = 0;
  size_t gateway_loop_count = 0;
  bool has_object_store = false;
};

// Production Nodes, each on its own SimulatedMachine with the host name "node<id>".
//
//   Simulation simulation(seed);
//   SimulatedCluster cluster(simulation);
//   ASSERT_TRUE(cluster.initialize().ok());
//   ASSERT_TRUE(cluster.wait_until_ready().ok());
//   const auto player = cluster.connect_player(PlayerId(1));
class SimulatedCluster {
 public:
  // Starts the nodes, which wait for initialize().
  explicit SimulatedCluster(Simulation& simulation, SimulatedClusterOptions options = {});

  // Founds the cluster from all nodes, which must be running.
  Status initialize();
  StatusOr<internal::Topology> make_topology() const;
  // Both cover the running nodes only.
  Status check_readiness();
  Status wait_until_ready(Duration timeout = 60s);

  // Starts a node with the next id, which no topology lists yet.
  NodeId create_node(const std::string& machine_label = {}, bool is_gateway_only = false);

  // Starts an ephemeral gateway whose seed is node 1. The result serves only as this object's
  // handle, because each process draws its own id.
  NodeId create_ephemeral_gateway();

  // These run the simulation until they are answered, by `node` or else the first running member,
  // and retry for a while after kUnavailable.
  StatusOr<internal::ControlResult> execute_request(const internal::ControlRequest& request,
                                                    std::optional<NodeId> node = {});
  StatusOr<internal::ClusterStatus> get_status();
  Status add_nodes(const std::vector<NodeId>& ids);
  Status drain_nodes(const std::vector<NodeId>& ids);
  Status remove_nodes(const std::vector<NodeId>& ids);

  // Both destroy the Node, even if its machine has crashed already.
  void kill_node(NodeId id);
  void cut_power(NodeId id);
  // Kills the node's process first, if it has one. After a failure the node is not running.
  Status restart_node(NodeId id);
  // Peers reach the node at `name` and no longer at its previous name. Only its next process knows.
  // Returns false if a node has that name.
  bool set_peer_name(NodeId id, const std::string& name);

  // Applies to all nodes, which then refuse new logins.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Each node gets it at its next start.
  void add_object_store() { has_object_store_ = true; }
  SimulatedBucket& get_bucket() { return bucket_; }
  // From its next start on, `node` uses `bucket`, which must outlive the cluster.
  void set_bucket(NodeId node, SimulatedBucket& bucket) { buckets_by_node_[node] = &bucket; }

  std::vector<NodeId> list_nodes() const;
  // Null unless the node's process is running.
  Node* find_node(NodeId id);
  SimulatedMachine& get_machine(NodeId id) { return get_member(id).machine; }
  const internal::NodeRecord& get_record(NodeId id) { return get_member(id).record; }
  // What the node's newest process reported before it exited, as the real one does.
  const Status& get_fatal_error(NodeId id) { return get_member(id).fatal_error; }
  bool is_generating_cpu_load(NodeId id) {
    return simulation_.get_time() < get_member(id).cpu_load_end_time;
  }

  std::string sign_token(const Identity& identity) const;
  // With the addresses of all nodes and a token.
  ClientOptions make_client_options(const Identity& identity) const;
  // On the machine with the host name "clients". Destroy clients before the cluster.
  ClientRuntime make_client_runtime();
  std::unique_ptr<BlockingClient> connect_player(PlayerId player);
  std::unique_ptr<BlockingClient> connect_operator();

 private:
  struct Member {
    Member(Simulation& simulation, std::string host_name, const SimulatedLoopOptions& options)
        : machine(simulation, std::move(host_name), options) {}

    SimulatedMachine machine;
    // founding_boot_id is that of the newest process.
    internal::NodeRecord record;
    std::string peer_name;
    bool has_moved = false;
    bool is_ephemeral = false;
    Status fatal_error;
    Duration cpu_load_end_time{};
    // One for each process so far.
    std::deque<SimulatedObjectStore> object_stores;
    std::unique_ptr<Node> node;
  };

  Member& get_member(NodeId id) { return members_.at(id.value - 1); }
  Member& add_member(const std::string& machine_label, bool is_gateway_only);
  Status open_node(Member& member);
  void assign_peer_name(Member& member, const std::string& name);
  Node* find_running_member();

  Simulation& simulation_;
  const SimulatedClusterOptions options_;
  const TokenVerifier tokens_;
  bool is_overloaded_ = false;
  bool has_object_store_ = options_.has_object_store;
  SimulatedBucket bucket_;
  std::map<NodeId, SimulatedBucket*> buckets_by_node_;
  SimulatedMachine client_machine_;
  std::deque<Member> members_;
};

}  // namespace subspace
