#pragma once

#include "bench/link_conditions.h"
#include "bench/shared_state.h"
#include "common/event_loop.h"
#include "net/network.h"

namespace subspace::bench {

// The links between the bots of one cohort and the nodes.
struct Impairment {
  bool is_active() const { return conditions.is_impaired() || !node_links.empty(); }
  LinkConditions get_inbound_conditions(uint16_t port) const;

  EventLoop& loop;
  // Of each direction.
  LinkConditions conditions;
  // They add to the direction from a node to the bots.
  std::span<const NodeLink> node_links;
  Random random;
};

// Delays the frames of a connection to `port`, above its transport. `impairment` must outlive it.
std::unique_ptr<Connection> impair_connection(std::unique_ptr<Connection> connection,
                                              Impairment& impairment, uint16_t port);

}  // namespace subspace::bench
