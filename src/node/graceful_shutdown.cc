#include "node/graceful_shutdown.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

namespace subspace {
namespace {

constexpr Duration kStepInterval = 20ms;
constexpr Duration kTransferTimeout = 1s;
// Gateways reopen their scenes on other replicas before the players' landings add to that load.
// Gateway-only nodes that stop together learn of that from the pool's loads, and so send each other
// no player.
constexpr Duration kSettlingTime = 1s;
// A move costs its target about 1.5 ms, and most gateways may stop together, so the moves are
// spread over nearly this long.
constexpr Duration kMaxRedirectTime = 10s;
// Includes the time that the last players have to follow.
constexpr Duration kPlayerTimeout = kMaxRedirectTime + 5s;

uint64_t count_players_of_fullest_loop(const GatewayLoops& gateways) {
  uint64_t player_count = 0;
  for (const GatewayReport& report : gateways.collect_reports())
    player_count = std::max(player_count, report.gateway.player_count);
  return player_count;
}

}  // namespace

GracefulShutdown::GracefulShutdown(NodeContext& node, GatewayLoops& gateways, ReplicaHost* replicas,
                                   Task on_done)
    : node_(node),
      gateways_(gateways),
      replicas_(replicas),
      on_done_(std::move(on_done)),
      players_per_step_(
          count_players_of_fullest_loop(gateways) / (kMaxRedirectTime / kStepInterval) + 1),
      timer_(node.loop, [this] { advance_phase(); }) {
  node.router.announce_stop();
  gateways.run_on_each_loop([](GatewayServices& services) { services.gateway.set_stopping(); });
  if (replicas != nullptr) {
    enter_phase(Phase::kLeaderships, kTransferTimeout);
  } else {
    enter_phase(Phase::kSettling, kSettlingTime);
  }
  timer_.start_periodic(kStepInterval);
}

void GracefulShutdown::advance_phase() {
  const bool is_overdue = node_.loop.get_time() >= phase_deadline_;
  switch (phase_) {
    case Phase::kLeaderships:
      if ((transfer_leaderships() || awaits_suspension()) && !is_overdue) return;
      release_feeds();
      return enter_phase(Phase::kSettling, kSettlingTime);
    case Phase::kSettling:
      if (can_hand_over_players() && !is_overdue) return;
      return enter_phase(Phase::kPlayers, kPlayerTimeout);
    case Phase::kPlayers:
      // The node may have won an election since the first phase.
      if (replicas_ != nullptr) transfer_leaderships();
      if (can_hand_over_players() && !is_overdue) {
        return gateways_.run_on_each_loop([count = players_per_step_](GatewayServices& services) {
          services.gateway.hand_over_players(count);
        });
      }
      timer_.stop();
      if (replicas_ == nullptr) return node_.loop.post(std::move(on_done_));
      return replicas_->checkpoint_groups(std::move(on_done_));
  }
}

bool GracefulShutdown::can_hand_over_players() const {
  return gateways_.count_players() > 0 &&
         gateways_.find_main_services()->gateway.can_hand_over_players();
}

void GracefulShutdown::enter_phase(Phase phase, Duration timeout) {
  phase_ = phase;
  phase_deadline_ = node_.loop.get_time() + timeout;
}

// A repeated call picks the same successor unless it lags, and so continues the same transfer.
bool GracefulShutdown::transfer_leaderships() {
  bool is_transferring = false;
  std::map<std::vector<NodeId>, size_t> group_counts;
  for (const ShardId shard : replicas_->list_groups()) {
    const GroupStatus group = *replicas_->get_group_status(shard);
    const size_t rotation = group_counts[group.voters]++;
    if (group.role != ReplicaRole::kLeader) continue;
    const std::vector<NodeId> successors = list_successors(shard);
    is_transferring |= !successors.empty();
    for (size_t index = 0; index < successors.size(); ++index) {
      const NodeId successor = successors[(rotation + index) % successors.size()];
      if (replicas_->transfer_leadership(shard, successor).ok()) break;
    }
  }
  return is_transferring;
}

bool GracefulShutdown::awaits_suspension() const {
  const auto is_linked = [this](NodeId node) { return node_.mesh.is_link_up(node); };
  return std::ranges::any_of(replicas_->list_groups(), [&](ShardId shard) {
    const GroupStatus group = *replicas_->get_group_status(shard);
    return group.leader && !list_successors(shard).empty() &&
           (group.is_membership_change_pending || !std::ranges::all_of(group.voters, is_linked));
  });
}

void GracefulShutdown::release_feeds() {
  for (const ShardId shard : replicas_->list_groups()) {
    if (!list_successors(shard).empty()) replicas_->stop_serving(shard);
  }
}

std::vector<NodeId> GracefulShutdown::list_successors(ShardId shard) const {
  const std::span<const NodeId> serving_nodes = node_.router.get_serving_nodes(shard);
  std::vector<NodeId> successors(serving_nodes.begin(), serving_nodes.end());
  std::erase_if(successors, [this](NodeId node) { return node_.router.is_stopping(node); });
  return successors;
}

}  // namespace subspace
