#include "raft/membership.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

enum class Membership { kNone, kLearner, kVoter };

RaftConfiguration change_member(RaftConfiguration configuration, NodeId node,
                                Membership membership) {
  std::erase(configuration.voters, node);
  std::erase(configuration.learners, node);
  if (node == configuration.suspended_node) {
    configuration.suspended_node = NodeId();
    configuration.is_suspension_ending = false;
  }
  if (membership != Membership::kNone) {
    auto& nodes = membership == Membership::kVoter ? configuration.voters : configuration.learners;
    nodes.insert(std::ranges::lower_bound(nodes, node), node);
  }
  return configuration;
}

// Only these successors have no quorum that is disjoint from one of `current`: that without one of
// the swapped voters, and that with a plain majority of all voters.
std::optional<RaftConfiguration> leave_joint_configuration(RaftConfiguration current,
                                                           auto is_target, auto is_keeping_up,
                                                           NodeId leader_node) {
  const std::vector<NodeId> swapped_voters = std::exchange(current.swapped_voters, {});
  for (const NodeId node : swapped_voters) {
    if (is_target(node) || node == leader_node) continue;
    RaftConfiguration next = change_member(current, node, Membership::kLearner);
    if (next.has_quorum(is_keeping_up)) return next;
  }
  if (std::ranges::all_of(swapped_voters, is_target) && current.has_quorum(is_keeping_up)) {
    return current;
  }
  return std::nullopt;
}

}  // namespace

std::optional<RaftConfiguration> plan_membership_change(const RaftConfiguration& current,
                                                        std::span<const NodeId> target,
                                                        NodeId leader_node,
                                                        const RaftLeader& leader) {
  const auto is_target = [&](NodeId node) { return std::ranges::count(target, node) > 0; };
  const auto is_keeping_up = [&](NodeId node) { return leader.is_keeping_up(node); };

  if (!current.swapped_voters.empty()) {
    return leave_joint_configuration(current, is_target, is_keeping_up, leader_node);
  }
  for (const NodeId node : current.learners) {
    if (!is_target(node)) return change_member(current, node, Membership::kNone);
    // A suspended voter returns before it has caught up, because the group needs both others until
    // then.
    const bool is_suspended = node == current.suspended_node;
    if (is_suspended ? !leader.has_answered(node) : !is_keeping_up(node)) continue;
    if (is_suspended && !current.is_suspension_ending) {
      RaftConfiguration next = current;
      next.is_suspension_ending = true;
      return next;
    }
    RaftConfiguration next = change_member(current, node, Membership::kVoter);
    // A voter and its replacement are often on one machine, and would be half of a plain quorum.
    const auto replaced = std::ranges::find_if_not(current.voters, is_target);
    if (replaced != current.voters.end() && current.voters.size() >= target.size()) {
      next.swapped_voters = {std::min(node, *replaced), std::max(node, *replaced)};
    }
    if (!is_suspended || next.has_quorum(is_keeping_up)) return next;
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

std::optional<RaftConfiguration> plan_suspension(const RaftConfiguration& current, NodeId node,
                                                 const RaftLeader& leader) {
  if (!current.can_suspend(node)) return std::nullopt;
  RaftConfiguration next = change_member(current, node, Membership::kLearner);
  next.suspended_node = node;
  const auto is_current = [&](NodeId voter) {
    return leader.has_answered(voter) && leader.is_keeping_up(voter);
  };
  return next.has_quorum(is_current) ? std::optional(next) : std::nullopt;
}

}  // namespace subspace
