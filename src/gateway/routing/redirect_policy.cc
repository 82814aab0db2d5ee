#include "gateway/routing/redirect_policy.h"

#include <algorithm>

#include "common/path_counter.h"
#include "gateway/routing/shard_health.h"

namespace subspace {
namespace {

// Of all gateways together, at one full loop. A move costs that loop about 1.5 ms.
constexpr Duration kMinArrivalInterval = 12ms;

uint64_t get_standby_key(const RedirectPolicy::Player& player) {
  const bool has_crew = player.affinity && !player.affinity->is_in_crowd;
  return (has_crew ? *player.affinity : compute_affinity(player.id)).crew_key;
}

}  // namespace

void RedirectPolicy::set_topology(const internal::Topology& topology) {
  pool_.set_topology(topology);
  slow_addresses_.clear();
  for (const internal::NodeRecord& record : topology.nodes()) {
    if (context_.router.is_slow(NodeId(record.id())))
      slow_addresses_.push_back(record.client_address());
  }
  preferred_leaders_.clear();
  for (const internal::Placement& placement : topology.placements()) {
    preferred_leaders_.emplace_back(placement.target_nodes().empty() ? placement.nodes(0)
                                                                     : placement.target_nodes(0));
  }
}

std::string_view RedirectPolicy::choose_login_address(const Player& player) {
  const Affinity affinity = player.affinity.value_or(compute_affinity(player.id));
  if (pool_.serves(affinity)) {
    const std::optional<NodeId> node = pool_.assign_node(affinity);
    if (node || pool_.serves_all_players()) return get_address(node);
  }
  return get_address(context_.router.find_leader(player.shard));
}

std::string_view RedirectPolicy::choose_standby_address(const Player& player) const {
  if (!pool_.serves_all_players()) return {};
  return get_address(pool_.find_standby(get_standby_key(player), local_node_));
}

std::string_view RedirectPolicy::choose_exit_address(const Player& player) {
  std::string_view address;
  if (pool_.serves_all_players())
    address = get_address(pool_.assign_standby(get_standby_key(player), local_node_));
  if (address.empty()) address = choose_login_address(player);
  if (!address.empty() || context_.addresses.empty()) return address;
  std::vector<std::string_view> addresses(context_.addresses.begin(), context_.addresses.end());
  const auto is_slow = [this](std::string_view candidate) {
    return std::ranges::count(slow_addresses_, candidate) != 0;
  };
  if (!std::ranges::all_of(addresses, is_slow)) std::erase_if(addresses, is_slow);
  return addresses[context_.loop.generate_random() % addresses.size()];
}

std::optional<std::string_view> RedirectPolicy::choose_move_address(const Player& player) {
  const std::optional<NodeId> node = choose_move_node(player);
  const std::string_view address = get_address(node);
  if (address.empty()) return address;
  const MonotonicTime now = context_.loop.get_time();
  MonotonicTime& next_time = next_move_times_[*node];
  if (now < next_time) return std::nullopt;
  next_time =
      std::max(next_time, now - ShardHealth::kSampleInterval) +
      std::chrono::duration_cast<Duration>(
          kMinArrivalInterval / (estimate_player_share() * pool_.get_arrival_weight(*node)));
  if (pool_.contains(*node)) SUBSPACE_COUNT_PATH("player_moved_by_site");
  return address;
}

// A few full gateways may feed many new ones as fast as many could.
double RedirectPolicy::estimate_player_share() const {
  if (!pool_.serves_all_players() || !pool_.contains(local_node_))
    return 1.0 / static_cast<double>(std::max<size_t>(context_.addresses.size(), 1));
  const uint64_t player_count = std::max<uint64_t>(context_.statistics.player_count, 1);
  // A loop with few players must not wait long for each.
  const double min_share = std::max(0.01, 1 / static_cast<double>(pool_.get_loop_count()));
  return std::max(min_share,
                  static_cast<double>(player_count) /
                      static_cast<double>(std::max(pool_.get_player_count(), player_count)));
}

std::optional<NodeId> RedirectPolicy::choose_move_node(const Player& player) {
  const bool is_in_pool = pool_.contains(local_node_);
  const bool must_enter_pool = pool_.serves_all_players() && !is_in_pool;
  if (needs_affinity() && !player.affinity && !must_enter_pool) return std::nullopt;
  const Affinity affinity = player.affinity.value_or(compute_affinity(player.id));
  if (pool_.serves(affinity))
    return is_in_pool ? pool_.find_better_node(affinity, local_node_) : pool_.find_node(affinity);
  // A player that followed an interim leader would soon have to move again.
  const std::optional<NodeId> leader = context_.router.find_leader(player.shard);
  return leader == preferred_leaders_[player.shard.value] ? leader : std::nullopt;
}

std::string_view RedirectPolicy::get_address(std::optional<NodeId> node) const {
  if (!context_.options.redirects_players || !node || node == local_node_) return {};
  return context_.router.get_client_address(*node);
}

}  // namespace subspace
