#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <thread>

#include "bench/link_conditions.h"
#include "common/ids.h"
#include "common/status.h"
#include "net/epoll_loop.h"

namespace subspace::bench {

// A sender and a receiver.
using Direction = std::pair<NodeId, NodeId>;

// Relays the TCP links between local nodes on a thread of its own, so that they can be slowed or
// partitioned without privileges. As in a real partition, blocked bytes and closes arrive after it
// heals.
class PeerProxy {
 public:
  // An empty `cpus` allows all.
  explicit PeerProxy(std::vector<int> cpus = {});
  ~PeerProxy();

  // Returns the loopback address at which direction.first reaches direction.second.
  StatusOr<std::string> add_route(Direction direction, const std::string& target_address);
  void set_blocked_directions(std::set<Direction> directions);
  // Replaces all conditions. They apply to the bytes that are sent from now on.
  void set_conditions(std::map<Direction, LinkConditions> conditions);

 private:
  class Route;
  class Relay;

  void run_on_loop(const std::function<void()>& function);

  EpollLoop loop_;
  // All but the last belong to the loop's thread.
  std::set<Direction> blocked_directions_;
  std::map<Direction, LinkConditions> conditions_;
  Random random_{1};
  std::vector<std::unique_ptr<Route>> routes_;
  std::map<Relay*, std::unique_ptr<Relay>> relays_;
  std::thread thread_;
};

}  // namespace subspace::bench
