#pragma once

#include <map>
#include <set>
#include <vector>

#include "raft/message.h"
#include "raft/output.h"

namespace subspace {

// The restart rule. A restarted replica cannot tell whether its disk is an old copy, so it assumes
// that it has forgotten votes and acknowledgements. Each of those went to a member that has stored
// the term or the entry in question, so the answers of all other members bound them. A suspended
// member is in no quorum, so it need not answer.
class RaftRecovery {
 public:
  RaftRecovery(NodeId local_node, std::vector<NodeId> member_hint)
      : local_node_(local_node), member_hint_(std::move(member_hint)) {}

  // Discards all answers. `local_state` is this replica's own answer, and its nonce names the
  // round.
  void start_round(RecoveryResponse local_state);
  void add_response(NodeId sender, Term term, RecoveryResponse response);
  void discard_response(NodeId sender) { responses_.erase(sender); }
  // Asks the nodes that have not answered, or all nodes, whose configurations may have changed.
  void send_requests(bool include_answered, RaftOutput& output) const;
  // Asks `node` unless it has answered. It may be a member that no known configuration lists.
  void send_request(NodeId node, RaftOutput& output) const;

  void set_member_hint(std::vector<NodeId> nodes) { member_hint_ = std::move(nodes); }
  void exclude_node(NodeId node);

  std::vector<NodeId> get_awaited_nodes() const;
  bool is_round_complete() const;
  // Whether another node has answered this round from a replica.
  bool has_remote_replica() const;
  // Whether the best log of this round lists the local node as a voter.
  bool is_local_node_voter() const {
    return get_best_response().latest_configuration.is_voter(local_node_);
  }
  Term get_highest_term() const { return highest_term_; }
  LogIndex get_highest_commit_index() const { return highest_commit_index_; }
  // A log that reaches this position holds every entry committed with this replica's help.
  LogPosition get_vote_floor() const;

 private:
  const RecoveryResponse& get_best_response() const;
  const RaftConfiguration& get_committed_configuration() const;
  std::set<NodeId> get_required_nodes() const;

  const NodeId local_node_;
  std::vector<NodeId> member_hint_;
  std::set<NodeId> excluded_nodes_;
  uint64_t nonce_ = 0;
  std::map<NodeId, RecoveryResponse> responses_;
  Term highest_term_;
  LogIndex highest_commit_index_;  // over all rounds
};

}  // namespace subspace
