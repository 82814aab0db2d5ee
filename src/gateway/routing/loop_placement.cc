#include "gateway/routing/loop_placement.h"

namespace subspace {
namespace {

// The sites of one node share high ranks for its id, which is also the index of some loop.
Affinity rehash_keys(const Affinity& affinity) {
  return {compute_rank(affinity.site_key, NodeId()), compute_rank(affinity.crew_key, NodeId()),
          affinity.is_in_crowd};
}

}  // namespace

size_t LoopPlacement::choose_loop(const Affinity& affinity) {
  read_loads();
  // Some member is at or below the mean.
  return pool_.find_node(rehash_keys(affinity)).value().value;
}

std::optional<size_t> LoopPlacement::find_better_loop(const Affinity& affinity,
                                                      size_t current_index) {
  read_loads();
  const NodeId current(current_index);
  const NodeId better = pool_.find_better_node(rehash_keys(affinity), current).value_or(current);
  return better == current ? std::nullopt : std::optional<size_t>(better.value);
}

void LoopPlacement::read_loads() {
  std::vector<GatewayPool::Member> members;
  for (size_t index = 0; index < group_.get_size(); ++index) {
    const GatewayGroup::Member& member = group_.get_member(index);
    members.push_back({NodeId(index), /*is_ready=*/true, member.player_count, member.pressure});
  }
  pool_.set_members(std::move(members));
}

}  // namespace subspace
