#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <thread>

#include "common/ids.h"
#include "common/status.h"
#include "net/epoll_loop.h"

namespace subspace::bench {

// A sender and a receiver.
using Direction = std::pair<NodeId, NodeId>;

// Relays the TCP links between local nodes on a thread of its own, so that they can be partitioned
// without privileges. As in a real partition, blocked bytes and closes arrive after it heals.
class PeerProxy {
 public:
  PeerProxy();
  ~PeerProxy();

  // Returns the loopback address at which direction.first reaches direction.second.
  StatusOr<std::string> add_route(Direction direction, const std::string& target_address);
  void set_blocked_directions(std::set<Direction> directions);

 private:
  class Route;
  class Relay;

  EpollLoop loop_;
  // These three belong to the loop's thread.
  std::set<Direction> blocked_directions_;
  std::vector<std::unique_ptr<Route>> routes_;
  std::map<Relay*, std::unique_ptr<Relay>> relays_;
  std::thread thread_;
};

}  // namespace subspace::bench
