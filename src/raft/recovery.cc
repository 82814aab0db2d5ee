#include "raft/recovery.h"

#include <algorithm>

namespace subspace {

void RaftRecovery::start_round(RecoveryResponse local_state) {
  nonce_ = local_state.nonce;
  responses_.clear();
  add_response(local_node_, Term(), std::move(local_state));
}

void RaftRecovery::add_response(NodeId sender, Term term, RecoveryResponse response) {
  if (response.nonce != nonce_) return;
  highest_term_ = std::max(highest_term_, term);
  highest_commit_index_ = std::max(highest_commit_index_, response.commit_position.index);
  responses_[sender] = std::move(response);
}

void RaftRecovery::send_requests(bool include_answered, RaftOutput& output) const {
  std::set<NodeId> nodes = get_required_nodes();
  nodes.insert(member_hint_.begin(), member_hint_.end());
  for (const auto& [node, response] : responses_) nodes.insert(node);
  nodes.erase(local_node_);
  for (const NodeId node : nodes) {
    if (include_answered || !responses_.contains(node)) {
      output.messages.push_back({node, Term(), RecoveryRequest{nonce_}});
    }
  }
}

void RaftRecovery::send_request(NodeId node, RaftOutput& output) const {
  if (!responses_.contains(node))
    output.messages.push_back({node, Term(), RecoveryRequest{nonce_}});
}

void RaftRecovery::exclude_node(NodeId node) {
  if (node == local_node_ || !excluded_nodes_.insert(node).second) return;
  responses_.erase(node);
  highest_commit_index_ = LogIndex();
}

LogPosition RaftRecovery::get_vote_floor() const {
  LogPosition floor;
  for (const auto& [node, response] : responses_) {
    // A learner's uncommitted entries would set a floor that no candidate can reach.
    const bool may_campaign = response.latest_configuration.is_voter(node) ||
                              response.committed_configuration.is_voter(node);
    floor = std::max(floor, may_campaign ? response.last_position : response.commit_position);
  }
  return floor;
}

const RecoveryResponse& RaftRecovery::get_best_response() const {
  const auto get_position = [](const auto& item) { return item.second.last_position; };
  return std::ranges::max_element(responses_, {}, get_position)->second;
}

const RaftConfiguration& RaftRecovery::get_committed_configuration() const {
  const auto get_index = [](const auto& item) { return item.second.committed_configuration.index; };
  return std::ranges::max_element(responses_, {}, get_index)->second.committed_configuration;
}

std::set<NodeId> RaftRecovery::get_required_nodes() const {
  std::set<NodeId> nodes;
  const auto add_nodes = [&](const std::vector<NodeId>& list) {
    nodes.insert(list.begin(), list.end());
  };
  const RaftConfiguration& committed = get_committed_configuration();
  add_nodes(committed.get_members());
  bool has_leader = false;
  // An excluded voter may be the only one that knows of the end of a suspension.
  bool is_suspension_known =
      committed.is_suspended(committed.suspended_node) && committed.voters.size() >= 2 &&
      std::ranges::none_of(committed.voters,
                           [this](NodeId node) { return excluded_nodes_.contains(node); });
  for (const auto& [node, response] : responses_) {
    // A later configuration may be committed without the responder knowing it.
    const RaftConfiguration& latest = response.latest_configuration;
    if (latest.index > committed.index) {
      add_nodes(latest.get_members());
      is_suspension_known &= latest.is_suspended(committed.suspended_node);
    }
    has_leader |= response.is_leader;
  }
  // An old disk on which this replica is the only voter names nobody who could contradict it.
  if (!has_leader) add_nodes(member_hint_);
  if (is_suspension_known) nodes.erase(committed.suspended_node);
  return nodes;
}

std::vector<NodeId> RaftRecovery::get_awaited_nodes() const {
  // A member that has deleted its replica reveals that all known configurations are out of date.
  const auto must_have_replica = [&](NodeId node) {
    return get_committed_configuration().is_member(node) &&
           get_best_response().latest_configuration.is_member(node);
  };
  std::vector<NodeId> awaited_nodes;
  for (const NodeId node : get_required_nodes()) {
    if (excluded_nodes_.contains(node)) continue;
    const auto response = responses_.find(node);
    if (response == responses_.end() ||
        (!response->second.has_replica && must_have_replica(node))) {
      awaited_nodes.push_back(node);
    }
  }
  return awaited_nodes;
}

bool RaftRecovery::has_remote_replica() const {
  return std::ranges::any_of(responses_, [this](const auto& item) {
    return item.first != local_node_ && item.second.has_replica;
  });
}

bool RaftRecovery::is_round_complete() const {
  // If no log is left, or none reaches an index once reported as committed, then several disks
  // were lost. Going on would hide that.
  return get_awaited_nodes().empty() &&
         get_vote_floor().index >= std::max(highest_commit_index_, LogIndex(1));
}

}  // namespace subspace
