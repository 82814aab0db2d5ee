#pragma once

#include <cstdint>
#include <utility>

#include "support/event_group.h"
#include "support/network_fabric.h"
#include "support/scheduler.h"

namespace subspace {

// Virtual time and the network between machines. Declare it first, then the machines, then the
// objects under test, so that they are destroyed in the opposite order.
class Simulation : public Scheduler {
 public:
  explicit Simulation(uint64_t seed = 1, const FabricOptions& network_options = {})
      : Scheduler(seed), network_(*this, network_options), events_(*this) {}

  NetworkFabric& get_network() { return network_; }

  // Runs `task` outside every process, for example to inject a fault.
  void schedule(Duration delay, Task task) { events_.schedule(delay, std::move(task)); }

 private:
  NetworkFabric network_;
  EventGroup events_;
};

}  // namespace subspace
