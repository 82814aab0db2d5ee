#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"

namespace subspace {

namespace internal {
class Topology;
}

class PeerLink;

struct DialTarget {
  std::string address;
  // Zero for a seed that has not answered yet.
  NodeId node;
  // The node that last answered at `address`, which may have taken it over from `node`. Dialing it
  // again would replace its link.
  NodeId responder;
  bool is_seed = false;
  bool is_fallback = false;
  // Reached through a tunnel instead of at `address`.
  bool is_relayed = false;
  MonotonicTime next_attempt_time;
  // The open link that was dialed to this target, if any.
  const PeerLink* link = nullptr;
};

// Which peers a node dials, and when. Two nodes have a link unless both are gateway-only. The
// gateway-only end dials, or else the higher id. The other end dials as a slow fallback, because a
// peer with an empty disk may know no address. A node that is in no topology dials its seeds.
// So does one whose address has changed, because the addresses of its peers may have changed too.
// An ephemeral gateway dials the data nodes whether or not it is listed, and is never dialed.
// While a link is down, the end that dials first also tries tunnels through other nodes.
class DialSchedule {
 public:
  DialSchedule(EventLoop& loop, NodeId local_node, std::string advertised_address,
               std::vector<std::string> seed_addresses,
               std::map<NodeId, std::string> address_overrides);

  void set_topology(const internal::Topology& topology);

  std::span<DialTarget> get_targets() { return targets_; }
  bool has_target(NodeId node) const;

  // Records that `link` reached `node`. Returns false if it was dialed to reach another node.
  bool confirm_target(const PeerLink& link, NodeId node);
  // Schedules the next attempt. `node` is zero if the link closed before its hello.
  void on_link_closed(const PeerLink& link, NodeId node);
  void postpone_attempt(DialTarget& target);

 private:
  std::vector<DialTarget> list_seed_targets() const;
  std::vector<DialTarget> list_targets(const internal::Topology& topology) const;

  EventLoop& loop_;
  const NodeId local_node_;
  const std::string advertised_address_;
  const std::vector<std::string> seed_addresses_;
  const std::map<NodeId, std::string> address_overrides_;
  std::vector<DialTarget> targets_;
};

}  // namespace subspace
