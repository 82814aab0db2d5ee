#include "gateway/routing/gateway_pool.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "cluster/topology_format.h"

namespace subspace {
namespace {

// With its first player, a member exchanges two frames with every data node in each round. That
// costs about as much as this many players do.
constexpr double kMinPlayersPerMember = 600;
// Keeps the crews of a small population together.
constexpr double kPlayerCountSlack = 24;
// With fewer, the loss of a machine would double the load of the other members, or leave none.
constexpr size_t kMinMachineCount = 3;

}  // namespace

void GatewayPool::set_topology(const internal::Topology& topology) {
  std::vector<Member> members;
  std::set<std::string_view> machines;
  data_node_count_ = 0;
  for (const internal::NodeRecord& record : topology.nodes()) {
    machines_by_node_[NodeId(record.id())] = record.machine();
    if (record.is_draining() || is_fenced(topology, record.id())) continue;
    if (record.is_gateway_only()) {
      const Member* member = find_member(NodeId(record.id()));
      members.push_back(member != nullptr ? *member : Member{NodeId(record.id())});
      machines.insert(record.machine());
    } else {
      ++data_node_count_;
    }
  }
  std::ranges::sort(members, {}, &Member::node);
  members_ = std::move(members);
  serves_all_players_ = members_.size() >= data_node_count_ && machines.size() >= kMinMachineCount;
}

void GatewayPool::set_loads(const internal::GatewayLoads& loads) {
  for (Member& member : members_) member = {member.node};
  ready_count_ = player_count_ = 0;
  for (const internal::GatewayLoad& load : loads.gateways()) {
    const NodeId node(load.node_id());
    const auto member = std::ranges::lower_bound(members_, node, {}, &Member::node);
    if (member == members_.end() || member->node != node) continue;
    *member = {node, /*is_ready=*/true, load.player_count(), load.pressure()};
    ++ready_count_;
    player_count_ += load.player_count();
  }
}

bool GatewayPool::serves(const Affinity& affinity) const {
  return serves_all_players() ||
         (!is_empty() &&
          affinity.site_key % (members_.size() + data_node_count_) < members_.size());
}

std::optional<NodeId> GatewayPool::find_standby(uint64_t key, NodeId current) const {
  std::optional<NodeId> standby;
  uint64_t highest_rank = 0;
  for (const Member& member : members_) {
    const uint64_t rank = compute_rank(key, member.node);
    if (member.is_ready && rank > highest_rank &&
        machines_by_node_.at(member.node) != machines_by_node_.at(current)) {
      standby = member.node;
      highest_rank = rank;
    }
  }
  return standby;
}

std::optional<NodeId> GatewayPool::find_node(const Affinity& affinity) const {
  if (const std::optional<NodeId> node = find_node_with_room(affinity, kLoginBound)) return node;
  // That member's admission control decides.
  return serves_all_players_ ? find_node_with_room(affinity, kOverloadBound) : std::nullopt;
}

std::optional<NodeId> GatewayPool::assign_node(const Affinity& affinity) {
  const std::optional<NodeId> node = find_node(affinity);
  if (!node) return std::nullopt;
  ++std::ranges::lower_bound(members_, *node, {}, &Member::node)->player_count;
  ++player_count_;
  return node;
}

std::optional<NodeId> GatewayPool::find_better_node(const Affinity& affinity,
                                                    NodeId current) const {
  const Member& member = *find_member(current);
  if (exceeds_mean(member, kSheddingBound.player_ratio))
    return find_node_with_room(affinity, kMoveBound);
  if (affinity.is_in_crowd) {
    if (member.pressure < kSheddingBound.pressure) return std::nullopt;
    return find_node_with_room(affinity, kCrowdBound);
  }
  const Member& preferred_gateway = get_preferred_gateway(affinity);
  if (preferred_gateway.node == current || !has_capacity(preferred_gateway, kMoveBound))
    return std::nullopt;
  return preferred_gateway.node;
}

const GatewayPool::Member* GatewayPool::find_member(NodeId node) const {
  const auto member = std::ranges::lower_bound(members_, node, {}, &Member::node);
  return member != members_.end() && member->node == node ? &*member : nullptr;
}

// The last active member gains its sites one by one, so a small change of the population moves few.
bool GatewayPool::is_active(const Member& member, const Affinity& affinity) const {
  const double fraction = std::ldexp(static_cast<double>(affinity.site_key), -64);
  const auto index = static_cast<double>(&member - members_.data());
  return !serves_all_players_ || index == 0 ||
         (index + fraction) * kMinPlayersPerMember < static_cast<double>(player_count_);
}

bool GatewayPool::exceeds_mean(const Member& member, double player_ratio) const {
  if (!member.is_ready) return false;
  double mean = static_cast<double>(player_count_) / static_cast<double>(ready_count_);
  if (serves_all_players_) mean = std::max(mean, kMinPlayersPerMember);
  return member.player_count > player_ratio * (mean + kPlayerCountSlack);
}

bool GatewayPool::has_capacity(const Member& member, Bound bound) const {
  return member.is_ready && member.pressure < bound.pressure &&
         !exceeds_mean(member, bound.player_ratio);
}

const GatewayPool::Member& GatewayPool::get_preferred_gateway(const Affinity& affinity) const {
  return *std::ranges::max_element(members_, {}, [&](const Member& member) {
    return std::pair(is_active(member, affinity), compute_rank(affinity.site_key, member.node));
  });
}

std::optional<NodeId> GatewayPool::find_node_with_room(const Affinity& affinity,
                                                       Bound bound) const {
  if (const Member& preferred_gateway = get_preferred_gateway(affinity);
      has_capacity(preferred_gateway, bound))
    return preferred_gateway.node;
  const Member& best = *std::ranges::max_element(members_, {}, [&](const Member& member) {
    // Of the inactive members, the first one wins.
    return std::pair(has_capacity(member, bound), is_active(member, affinity)
                                                      ? compute_rank(affinity.crew_key, member.node)
                                                      : 0);
  });
  return has_capacity(best, bound) ? std::optional(best.node) : std::nullopt;
}

}  // namespace subspace
