#pragma once

#include "gateway/routing/gateway_group.h"
#include "gateway/routing/gateway_pool.h"

namespace subspace {

// Chooses among a node's gateway loops, by the rules with which the pool chooses among nodes.
class LoopPlacement {
 public:
  explicit LoopPlacement(GatewayGroup& group) : group_(group) {}

  size_t choose_loop(const Affinity& affinity);
  // Empty if a player at loop `current_index` should stay.
  std::optional<size_t> find_better_loop(const Affinity& affinity, size_t current_index);

 private:
  void read_loads();

  GatewayGroup& group_;
  // A member's id is its loop's index.
  GatewayPool pool_;
};

}  // namespace subspace
