#include "raft/membership.h"

#include <algorithm>

namespace subspace {
namespace {

enum class Membership { kNone, kLearner, kVoter };

RaftConfiguration change_member(RaftConfiguration configuration, NodeId node,
                                Membership membership) {
  std::erase(configuration.voters, node);
  std::erase(configuration.learners, node);
  if (membership != Membership::kNone) {
    auto& nodes = membership == Membership::kVoter ? configuration.voters : configuration.learners;
    nodes.insert(std::ranges::lower_bound(nodes, node), node);
  }
  return configuration;
}

}  // namespace

std::optional<RaftConfiguration> plan_membership_change(const RaftConfiguration& current,
                                                        std::span<const NodeId> target,
                                                        NodeId leader_node,
                                                        const RaftLeader& leader) {
  const auto is_target = [&](NodeId node) { return std::ranges::count(target, node) > 0; };
  const auto is_keeping_up = [&](NodeId node) { return leader.is_keeping_up(node); };

  for (const NodeId node : current.learners) {
    if (!is_target(node)) return change_member(current, node, Membership::kNone);
    if (is_keeping_up(node)) return change_member(current, node, Membership::kVoter);
  }
  for (const NodeId node : target) {
    if (!current.is_member(node) && current.get_members().size() < kMaxRaftMembers) {
      return change_member(current, node, Membership::kLearner);
    }
  }
  // A working voter stays until its replacement votes. A dead one leaves first, because the
  // replacement cannot pass the restart rule while a member is silent.
  const bool are_targets_voting =
      std::ranges::all_of(target, [&](NodeId node) { return current.is_voter(node); });
  for (const NodeId node : current.voters) {
    if (is_target(node) || node == leader_node) continue;
    if (!are_targets_voting && (leader.is_responsive(node) || current.voters.size() <= 2)) continue;
    RaftConfiguration next = change_member(current, node, Membership::kLearner);
    if (next.has_quorum(is_keeping_up)) return next;
  }
  return std::nullopt;
}

}  // namespace subspace
