#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster_clock.h"
#include "cluster/dial_schedule.h"
#include "cluster/loop_exchange.h"
#include "cluster/peer_frame.h"
#include "cluster/peer_link.h"
#include "cluster/peer_network.h"
#include "cluster/peer_relay.h"
#include "cluster/process_registry.h"
#include "common/hash_map.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "net/network.h"

namespace subspace {

class LoopNetwork;

struct PeerMeshOptions {
  NodeId local_node;
  // Random, and different for each run of the process.
  uint64_t boot_id = 0;
  std::string listen_address;
  // Where peers reach this process. Empty means the topology's peer_address.
  std::string advertised_address;
  // Dialed until a topology lists the node at its advertised address.
  std::vector<std::string> seed_addresses;
  // Replaces the topology's peer_address, so that a proxy can be put on each link. Either end of a
  // link may dial, so both need an override.
  std::map<NodeId, std::string> address_overrides;
  PeerLinkOptions link;
};

// The main loop's PeerNetwork, over a Network. It dials the peers that its DialSchedule names, and
// accepts any node of the same cluster or without a topology. Authentication is the Network's job.
//
//   PeerMesh mesh(loop, network, clock, options);
//   PeerRouter router(loop, mesh);
//   ... set_handler() for the other services ...
//   mesh.set_topology(topology);  // now and on each change, and router.set_topology() likewise
//   SUBSPACE_RETURN_IF_ERROR(mesh.start());
class PeerMesh final : public PeerNetwork, private PeerLink::Owner, private PeerRelay::Owner {
 public:
  PeerMesh(EventLoop& loop, Network& network, ClusterClock& clock, PeerMeshOptions options);
  ~PeerMesh() override;

  // Starts to listen and to dial.
  Status start();

  // Decides which links exist. Links change later, never within this call.
  void set_topology(const internal::Topology& topology);
  // Before the first set_topology(): refuses the nodes of any other cluster, unless it is empty.
  void set_cluster_name(const std::string& name) { context_.identity.cluster_name = name; }
  // Before the first set_topology(): dials the nodes of `topology`, without joining its cluster.
  void dial_nodes(const internal::Topology& topology) { dial_schedule_.set_topology(topology); }

  // `listener` gets the refusal of a peer of another cluster, whenever no link is up.
  void set_replacement_listener(Callback<void(const Status&)> listener) {
    on_cluster_replaced_ = std::move(listener);
  }

  // Refuses all links with `node` from now on, and ignores an existing one until it has closed.
  void fence_node(NodeId node);
  // Closes and refuses all links for as long as `reason` is an error.
  void set_suspension(Status reason);
  Status check_accepts_links() const { return suspension_; }

  ProcessRegistry& get_processes() { return processes_; }
  const PeerCounters& get_counters() const { return context_.counters; }
  // In ascending order, without the local node.
  std::vector<NodeId> get_connected_peers() const;
  size_t count_relayed_links() const;
  // Of the newest process of `node` that was linked with this one, or is this one. Otherwise zero,
  // as for an ephemeral peer.
  uint64_t find_boot_id(NodeId node) const;

  Endpoint get_local_endpoint() const override { return options_.local_node; }
  // Links that are already up may have dropped messages for `service`, so they are reset and come
  // up again. on_link_up() is never called for the local node.
  void set_handler(Service service, PeerHandler* handler) override;
  void send(Endpoint peer, Service service, const google::protobuf::MessageLite& message) override;
  void send_bytes(Endpoint peer, Service service, std::string_view message) override;
  bool is_link_up(NodeId peer) const override;
  size_t get_scene_loop_count(NodeId peer) const override;
  // Call it before any link or LoopNetwork exists.
  void set_scene_loop_count(size_t count) { context_.identity.scene_loop_count = count; }
  size_t get_queued_bytes(Endpoint peer) const override;
  size_t get_congestion_bytes() const override { return options_.link.get_congestion_bytes(); }

 private:
  friend class LoopNetwork;

  void on_link_hello(PeerLink& link) override;
  bool on_link_message(PeerLink& link, const PeerMessage& message) override;
  void on_link_failure(PeerLink& link, const Status& reason) override;

  PeerLink* find_direct_link(NodeId peer) const override;
  void accept_connection(std::unique_ptr<Connection> connection, NodeId relay) override;

  PeerLink& add_link(std::unique_ptr<Connection> connection, bool is_outgoing, NodeId relay);
  void close_link(PeerLink& link, const Status& reason);
  Status check_peer(const PeerLink& link) const;
  bool admit_process(PeerLink& link);
  void on_process_replaced(NodeId node);
  bool should_replace(const PeerLink& current, const PeerLink& candidate) const;
  PeerLink* find_link(NodeId peer) const;
  void log_failure(const Status& reason);

  void run_maintenance();
  void dial_peers();
  void dial_through_relay(DialTarget& target);
  void close_obsolete_links();

  template <typename Message>
  void enqueue_message(Endpoint peer, Service service, const Message& message);
  template <typename Message>
  void send_to_loops(const Envelope& envelope, const Message& message);
  bool handle_message(const Envelope& envelope, std::string_view message);
  void on_loop_message(const Envelope& envelope, std::string_view message);
  // For a message that a handler has found malformed.
  void reject_message(const Envelope& envelope);
  // A null `link` has gone down.
  void announce_link(NodeId peer, const PeerLink* link);

  Network& network_;
  const PeerMeshOptions options_;
  PeerLink::Context context_;
  std::array<PeerHandler*, kServiceCount> handlers_{};

  DialSchedule dial_schedule_;
  PeerRelay relay_;
  // Includes links that await their hello, and closed ones until the next maintenance.
  std::vector<std::unique_ptr<PeerLink>> links_;
  HashMap<NodeId, PeerLink*> up_links_;
  HashMap<NodeId, uint64_t> boot_ids_{{options_.local_node, options_.boot_id}};
  HashSet<NodeId> fenced_nodes_;
  Status suspension_;
  Callback<void(const Status&)> on_cluster_replaced_;
  ProcessRegistry processes_;
  HashSet<std::string> logged_failures_;

  LoopExchange exchange_;
  std::vector<LoopNetwork*> loop_networks_;

  std::unique_ptr<Listener> listener_;
  Timer maintenance_timer_;
  TaskScope scope_;
};

}  // namespace subspace
