#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "cluster/cluster_clock.h"
#include "cluster/peer_network.h"
#include "common/task_scope.h"
#include "support/event_group.h"
#include "support/simulated_event_loop.h"

namespace subspace {

class FakePeerNetwork;

// The links between FakePeerNetworks, which it must outlive. A link is up while both of its ends
// exist, unless the test has taken it down.
class FakePeerHub {
 public:
  explicit FakePeerHub(Scheduler& scheduler, DurationRange latency = {50us, 250us})
      : scheduler_(scheduler), latency_(latency), events_(scheduler) {}

  void set_latency(DurationRange latency) { latency_ = latency; }

  // Taking a link down drops the messages in flight.
  void set_link_up(NodeId node, NodeId peer, bool is_up);
  // Applies to the links between `node` and every node that exists now.
  void set_all_links_up(NodeId node, bool is_up);
  void reset_link(NodeId node, NodeId peer);

  // The number of messages for which a handler returned false.
  uint64_t get_malformed_message_count() const { return malformed_message_count_; }

 private:
  friend class FakePeerNetwork;

  // One direction of a link.
  struct Channel {
    bool is_enabled = true;
    bool is_up = false;
    uint64_t epoch = 0;  // rises whenever the link goes up or down
    size_t queued_bytes = 0;
    Duration last_arrival_time{0};
  };
  struct Message {
    NodeId sender;
    NodeId receiver;
    Service service;
    ClusterTime cluster_time;
    std::string bytes;
    uint64_t epoch = 0;
  };

  Channel& get_channel(NodeId sender, NodeId receiver) { return channels_[{sender, receiver}]; }
  void update_link(NodeId node, NodeId peer);
  void update_channel(NodeId sender, NodeId receiver);
  void update_links(NodeId node);
  void send_message(Message message);
  void deliver_message(const Message& message);

  Scheduler& scheduler_;
  DurationRange latency_;
  std::map<NodeId, FakePeerNetwork*> networks_;
  std::map<std::pair<NodeId, NodeId>, Channel> channels_;
  uint64_t malformed_message_count_ = 0;
  EventGroup events_;
};

// A PeerNetwork without connections, framing or heartbeats, for a node of one loop. Its links go
// down when it is destroyed; they stay up while its loop is paused or has crashed.
class FakePeerNetwork final : public PeerNetwork {
 public:
  // If `clock` is given, messages carry its time and raise it.
  FakePeerNetwork(FakePeerHub& hub, SimulatedEventLoop& loop, NodeId node,
                  ClusterClock* clock = nullptr);
  ~FakePeerNetwork() override;

  Endpoint get_local_endpoint() const override { return node_; }
  void set_handler(Service service, PeerHandler* handler) override;
  void send(Endpoint peer, Service service, const google::protobuf::MessageLite& message) override;
  void send_bytes(Endpoint peer, Service service, std::string_view message) override;
  bool is_link_up(NodeId peer) const override;
  // All bytes that `peer` has not handled yet.
  size_t get_queued_bytes(Endpoint peer) const override;

 private:
  friend class FakePeerHub;

  void post_link_change(NodeId peer, bool is_up);

  FakePeerHub& hub_;
  SimulatedEventLoop& loop_;
  NodeId node_;
  ClusterClock* clock_;
  std::array<PeerHandler*, kServiceCount> handlers_{};
  // A link stays down here until on_link_down() has run, so that nothing meant for the previous
  // link is sent on the next.
  std::map<NodeId, int> unreported_down_counts_;
  TaskScope scope_;
};

}  // namespace subspace
