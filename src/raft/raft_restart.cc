#include <algorithm>
#include <array>

#include "common/path_counter.h"
#include "raft/raft.h"
#include "raft/recovery.h"

namespace subspace {

bool Raft::is_recovering() const { return recovery_ && !vote_floor_; }

bool Raft::is_recovering_voter() const { return recovery_ && recovery_->is_local_node_voter(); }

std::vector<NodeId> Raft::get_awaited_nodes() const {
  return recovery_ ? recovery_->get_awaited_nodes() : std::vector<NodeId>();
}

void Raft::set_member_hint(std::vector<NodeId> nodes) {
  if (!recovery_) return;
  recovery_->set_member_hint(std::move(nodes));
  apply_recovery_round();
}

void Raft::on_process_replaced(NodeId node) {
  if (!is_recovering()) return;
  if (node != local_node_) return recovery_->discard_response(node);
  ++recovery_ticks_;  // Gives the round a new nonce.
  start_recovery_round();
}

bool Raft::can_recover_alone() const {
  return recovery_ && !recovery_->has_remote_replica() && recovery_->is_round_complete();
}

void Raft::recover_without(NodeId node) {
  if (!recovery_) return;
  recovery_->exclude_node(node);
  apply_recovery_round();
}

void Raft::replace_lost_voter(NodeId lost_voter, std::vector<NodeId> member_hint) {
  if (!depends_on_voter(lost_voter)) return;
  lost_voter_ = lost_voter;
  if (!recovery_) {
    become_follower(term_);
    ++recovery_ticks_;  // Gives the round a new nonce.
    recovery_ = std::make_unique<RaftRecovery>(local_node_, std::move(member_hint));
    start_recovery_round();
  }
  recover_without(lost_voter);
}

bool Raft::depends_on_voter(NodeId node) const {
  return !has_live_leader() && std::ranges::is_permutation(log_.get_configuration().voters,
                                                           std::array{local_node_, node});
}

RecoveryResponse Raft::describe_state(uint64_t nonce) const {
  return {.nonce = nonce,
          .has_replica = true,
          .is_leader = leader_.has_value(),
          .last_position = log_.get_last_position(),
          .commit_position = log_.get_position(log_.get_commit_index()),
          .committed_configuration = log_.get_committed_configuration(),
          .latest_configuration = log_.get_configuration()};
}

void Raft::handle(NodeId sender, Term /*term*/, const RecoveryRequest& request) {
  if (leader_) leader_->on_peer_restarted(sender);
  send(sender, describe_state(request.nonce));
}

void Raft::handle(NodeId sender, Term term, RecoveryResponse& response) {
  if (!recovery_) return;
  recovery_->add_response(sender, term, std::move(response));
  apply_recovery_round();
}

void Raft::start_recovery_round() {
  recovery_->start_round(describe_state(incarnation_ + recovery_ticks_));
  recovery_->send_requests(/*include_answered=*/false, output_);
  apply_recovery_round();
}

void Raft::tick_recovery() {
  ++recovery_ticks_;
  if (has_live_leader()) return;
  const bool is_refresh_due = recovery_ticks_ % options_.election_ticks == 0;
  if (is_refresh_due && recovery_->is_round_complete()) {
    // The vote floor may be an uncommitted entry that no longer exists anywhere. A new round is as
    // valid as the first, since this replica could just as well have restarted again.
    SUBSPACE_COUNT_PATH("raft_vote_floor_refreshed");
    start_recovery_round();
  } else if (is_refresh_due || recovery_ticks_ % options_.heartbeat_ticks == 0) {
    recovery_->send_requests(/*include_answered=*/is_refresh_due, output_);
  }
}

void Raft::apply_recovery_round() {
  if (defers_recovery_alone_ && !recovery_->has_remote_replica()) return;
  if (recovery_->is_round_complete()) accept_recovery_round();
}

void Raft::accept_recovery_round() {
  if (is_recovering()) {
    // This replica may have voted in the highest term. Recording a vote for itself, which it never
    // counts, rules out a second one.
    set_term_and_vote(std::max(term_, recovery_->get_highest_term()), local_node_);
    reset_election_timer();
  }
  reported_commit_index_ = recovery_->get_highest_commit_index();
  vote_floor_ = recovery_->get_vote_floor();
  finish_recovery_if_caught_up();
}

void Raft::finish_recovery_if_caught_up() {
  if (!vote_floor_ || log_.get_last_position() < *vote_floor_) return;
  recovery_.reset();
  vote_floor_.reset();
  if (!depends_on_voter(std::exchange(lost_voter_, NodeId()))) return;
  SUBSPACE_COUNT_PATH("raft_lost_voter_replaced");
  set_term_and_vote(Term(term_.value + 1), local_node_);
  const RaftConfiguration& current = log_.get_configuration();
  append_configuration({.voters = {local_node_},
                        .learners = current.learners,
                        .placement_version = current.placement_version});
  campaign(VoteKind::kElection);
}

}  // namespace subspace
