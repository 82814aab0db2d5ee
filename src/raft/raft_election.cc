#include <algorithm>

#include "raft/raft.h"

namespace subspace {

void Raft::set_term_and_vote(Term term, NodeId voted_for) {
  if (term == term_ && voted_for == voted_for_) return;
  if (term != term_) follower_ = RaftFollower();
  term_ = term;
  voted_for_ = voted_for;
  is_vote_unsent_ = false;
  writes_.on_hard_state_changed();
}

void Raft::become_follower(Term term) {
  if (term > term_) set_term_and_vote(term, NodeId());
  role_ = RaftRole::kFollower;
  leader_node_ = NodeId();
  leader_.reset();
  votes_.clear();
  reset_election_timer();
}

void Raft::become_leader() {
  role_ = RaftRole::kLeader;
  leader_node_ = local_node_;
  leader_.emplace(options_, local_node_, term_, log_, output_);
  append_entry(RaftEntryType::kTermStart, nullptr);
  reads_.schedule_resend();
  if (!catch_up_index_) catch_up_index_ = log_.get_last_index();
}

void Raft::step_down() {
  if (role_ != RaftRole::kFollower) become_follower(term_);
}

void Raft::reset_election_timer() {
  elapsed_ticks_ = 0;
  election_timeout_ticks_ = options_.election_ticks + random_() % options_.election_ticks;
}

void Raft::on_link_down(NodeId peer, size_t rotation) {
  if (leader_ || peer != leader_node_) return;
  become_follower(term_);
  // All followers notice at the same moment. Each waits for a different number of ticks, which
  // avoids a split vote, and the order rotates with the term.
  std::vector<NodeId> voters = log_.get_configuration().voters;
  std::erase(voters, peer);
  const auto local_voter = std::ranges::find(voters, local_node_);
  if (local_voter == voters.end()) return;
  const uint64_t rank = (local_voter - voters.begin() + term_.value + rotation) % voters.size();
  election_timeout_ticks_ = 1 + 2 * rank;
}

bool Raft::has_live_leader() const {
  return leader_ || (leader_node_ != NodeId() && elapsed_ticks_ < options_.election_ticks);
}

void Raft::campaign(VoteKind kind) {
  become_follower(term_);
  // While its demotion is uncommitted, a replica may have the only log that can win.
  const bool is_eligible = log_.get_configuration().is_voter(local_node_) ||
                           log_.get_committed_configuration().is_voter(local_node_);
  if (recovery_ || !is_eligible) return;
  campaign_kind_ = kind;
  if (kind == VoteKind::kPreVote) {
    role_ = RaftRole::kPreCandidate;
    request_votes();
  } else {
    role_ = RaftRole::kCandidate;
    set_term_and_vote(Term(term_.value + 1), local_node_);
    is_vote_unsent_ = true;
  }
}

// A candidate, too, waits for its disk: the restart rule relies on it to report every term in
// which it has asked for a vote.
void Raft::flush_vote() {
  if (!is_vote_unsent_ || !writes_.is_hard_state_durable()) return;
  is_vote_unsent_ = false;
  if (role_ == RaftRole::kCandidate) {
    request_votes();
  } else if (voted_for_ != local_node_) {
    send(voted_for_, VoteResponse{VoteKind::kElection, candidate_incarnation_, true});
  }
}

Term Raft::get_campaign_term() const {
  return role_ == RaftRole::kPreCandidate ? Term(term_.value + 1) : term_;
}

void Raft::request_votes() {
  const VoteRequest request{campaign_kind_, incarnation_, log_.get_last_position()};
  for (const NodeId node : log_.get_configuration().voters) {
    if (node != local_node_) output_.messages.push_back({node, get_campaign_term(), request});
  }
  count_vote(local_node_);
}

void Raft::count_vote(NodeId voter) {
  const auto has_voted = [&](NodeId node) { return std::ranges::count(votes_, node) > 0; };
  if (!has_voted(voter)) votes_.push_back(voter);
  if (!log_.get_configuration().has_quorum(has_voted)) return;
  if (role_ == RaftRole::kPreCandidate) {
    campaign(VoteKind::kElection);
  } else {
    become_leader();
  }
}

void Raft::handle(NodeId sender, Term term, const VoteRequest& request) {
  const bool is_up_to_date = request.last_position >= std::max(log_.get_last_position(),
                                                               vote_floor_.value_or(LogPosition()));
  if (request.kind == VoteKind::kPreVote) {
    const bool is_granted = is_up_to_date && term > term_ && !has_live_leader();
    output_.messages.push_back({sender, is_granted ? term : term_,
                                VoteResponse{request.kind, request.incarnation, is_granted}});
    // The sender has lost the leader too, and cannot succeed it, so there is no reason to wait.
    if (!is_up_to_date && leader_node_ == NodeId() && role_ != RaftRole::kCandidate) {
      election_timeout_ticks_ = 0;
    }
  } else if (is_up_to_date && (voted_for_ == NodeId() || voted_for_ == sender)) {
    set_term_and_vote(term_, sender);
    candidate_incarnation_ = request.incarnation;
    is_vote_unsent_ = true;
    reset_election_timer();
  } else if (role_ == RaftRole::kCandidate && std::pair(log_.get_last_position(), local_node_) >
                                                  std::pair(request.last_position, sender)) {
    // The vote may be split. Only the better of the two candidates retries early, so it then wins.
    election_timeout_ticks_ = elapsed_ticks_ + options_.heartbeat_ticks;
  }
}

void Raft::handle(NodeId sender, Term term, const VoteResponse& response) {
  const RaftRole expected_role =
      response.kind == VoteKind::kPreVote ? RaftRole::kPreCandidate : RaftRole::kCandidate;
  if (response.is_granted && response.incarnation == incarnation_ && role_ == expected_role &&
      term == get_campaign_term()) {
    count_vote(sender);
  }
}

void Raft::handle(NodeId sender, Term /*term*/, const TimeoutNow& /*request*/) {
  if (sender == leader_node_) campaign(VoteKind::kTransfer);
}

}  // namespace subspace
