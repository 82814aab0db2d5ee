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
constexpr double kEmptyLoopArrivalWeight = 3;
// A loop fills in 15 s at the soonest, so that a small population does not move all at once.
constexpr double kPlayersPerArrivalWeight = 1250;

// A member wins keys in proportion to its loops.
double compute_score(uint64_t key, const GatewayPool::Member& member) {
  const double uniform =
      std::ldexp(static_cast<double>(compute_rank(key, member.node) >> 12) + 0.5, -52);
  return member.loop_count / -std::log(uniform);
}

}  // namespace

void GatewayPool::set_members(std::vector<Member> members) {
  members_ = std::move(members);
  update_totals();
}

void GatewayPool::set_topology(const internal::Topology& topology) {
  std::vector<Member> members;
  other_nodes_.clear();
  machines_by_node_.clear();
  for (const internal::NodeRecord& record : topology.nodes()) {
    const NodeId node(record.id());
    machines_by_node_[node] = record.machine();
    if (record.is_draining() || is_fenced(topology, record.id())) continue;
    if (const Member* member = find_member(node)) {
      members.push_back(*member);
    } else if (record.is_gateway_only()) {
      members.push_back({node});
    } else {
      other_nodes_.push_back(node);
    }
  }
  std::ranges::sort(members, {}, &Member::node);
  std::ranges::sort(other_nodes_);
  set_members(std::move(members));
}

// A silent member keeps its weight, so that only its own sites move.
void GatewayPool::set_loads(const internal::GatewayLoads& loads) {
  for (Member& member : members_) member = {.node = member.node, .loop_count = member.loop_count};
  for (const internal::GatewayLoad& load : loads.gateways()) {
    const NodeId node(load.node_id());
    auto member = std::ranges::lower_bound(members_, node, {}, &Member::node);
    if (std::erase(other_nodes_, node) != 0) member = members_.insert(member, {node});
    if (member == members_.end() || member->node != node) continue;
    *member = {node, /*is_ready=*/true, load.player_count(), load.pressure(),
               std::max(load.loop_count(), 1U)};
  }
  update_totals();
}

void GatewayPool::update_totals() {
  loop_count_ = ready_loop_count_ = player_count_ = 0;
  std::set<std::string_view> machines;
  for (const Member& member : members_) {
    loop_count_ += member.loop_count;
    if (member.is_ready) ready_loop_count_ += member.loop_count;
    player_count_ += member.player_count;
    if (!other_nodes_.empty()) machines.insert(machines_by_node_.at(member.node));
  }
  serves_all_players_ = other_nodes_.empty() ? !is_empty()
                                             : loop_count_ >= other_nodes_.size() &&
                                                   machines.size() >= kMinMachineCount;
}

bool GatewayPool::serves(const Affinity& affinity) const {
  return serves_all_players() ||
         (!is_empty() && affinity.site_key % (loop_count_ + other_nodes_.size()) < loop_count_);
}

std::optional<NodeId> GatewayPool::find_standby(uint64_t key, NodeId current) const {
  std::optional<NodeId> best;
  std::pair<bool, double> highest_rank;
  const auto machine = machines_by_node_.find(current);
  for (const Member& member : members_) {
    const std::pair rank(!exceeds_mean(member, kSheddingBound.player_ratio),
                         compute_score(key, member));
    if (member.is_ready && rank > highest_rank &&
        (machine == machines_by_node_.end() ||
         machines_by_node_.at(member.node) != machine->second)) {
      best = member.node;
      highest_rank = rank;
    }
  }
  return best;
}

std::optional<NodeId> GatewayPool::assign_standby(uint64_t key, NodeId current) {
  return count_arrival(find_standby(key, current));
}

// A loop's load stays about constant while it fills: it has fewer arrivals as it has more players.
double GatewayPool::get_arrival_weight(NodeId node) const {
  const Member* member = find_member(node);
  if (member == nullptr || player_count_ == 0) return 1;
  const double mean = static_cast<double>(player_count_) / static_cast<double>(ready_loop_count_);
  const double fill_ratio = std::min(member->player_count / (mean * member->loop_count), 1.0);
  const double loop_weight = std::min(std::lerp(kEmptyLoopArrivalWeight, 1.0, fill_ratio),
                                      mean / kPlayersPerArrivalWeight);
  return std::max(member->loop_count * loop_weight, 1.0);
}

std::optional<NodeId> GatewayPool::find_node(const Affinity& affinity) const {
  if (const std::optional<NodeId> node = find_node_with_capacity(affinity, kLoginBound))
    return node;
  // That member's admission control decides.
  return serves_all_players_ ? find_node_with_capacity(affinity, kOverloadBound) : std::nullopt;
}

std::optional<NodeId> GatewayPool::assign_node(const Affinity& affinity) {
  return count_arrival(find_node(affinity));
}

std::optional<NodeId> GatewayPool::count_arrival(std::optional<NodeId> node) {
  if (!node) return std::nullopt;
  ++std::ranges::lower_bound(members_, *node, {}, &Member::node)->player_count;
  ++player_count_;
  return node;
}

std::optional<NodeId> GatewayPool::find_better_node(const Affinity& affinity,
                                                    NodeId current) const {
  const Member& member = *find_member(current);
  if (exceeds_mean(member, kSheddingBound.player_ratio))
    return find_node_with_capacity(affinity, kMoveBound);
  if (affinity.is_in_crowd) {
    if (member.pressure < kSheddingBound.pressure) return std::nullopt;
    return find_node_with_capacity(affinity, kCrowdBound);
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
  double mean = static_cast<double>(player_count_) / static_cast<double>(ready_loop_count_);
  if (serves_all_players_) mean = std::max(mean, kMinPlayersPerMember);
  return member.player_count > player_ratio * member.loop_count * (mean + kPlayerCountSlack);
}

bool GatewayPool::has_capacity(const Member& member, Bound bound) const {
  return member.is_ready && member.pressure < bound.pressure &&
         !exceeds_mean(member, bound.player_ratio);
}

const GatewayPool::Member& GatewayPool::get_preferred_gateway(const Affinity& affinity) const {
  return *std::ranges::max_element(members_, {}, [&](const Member& member) {
    return std::pair(is_active(member, affinity), compute_score(affinity.site_key, member));
  });
}

std::optional<NodeId> GatewayPool::find_node_with_capacity(const Affinity& affinity,
                                                           Bound bound) const {
  if (const Member& preferred_gateway = get_preferred_gateway(affinity);
      has_capacity(preferred_gateway, bound))
    return preferred_gateway.node;
  const Member& best = *std::ranges::max_element(members_, {}, [&](const Member& member) {
    // Of the inactive members, the first one wins.
    return std::pair(has_capacity(member, bound),
                     is_active(member, affinity) ? compute_score(affinity.crew_key, member) : 0);
  });
  return has_capacity(best, bound) ? std::optional(best.node) : std::nullopt;
}

}  // namespace subspace
