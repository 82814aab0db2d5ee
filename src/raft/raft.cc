#include "raft/raft.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/path_counter.h"
#include "raft/membership.h"
#include "raft/recovery.h"

namespace subspace {
namespace {

// Pre-votes name a term that nobody has entered, and the restart rule must disturb nobody.
bool is_exempt_from_term_check(const RaftMessage::Body& body) {
  if (const auto* request = std::get_if<VoteRequest>(&body))
    return request->kind == VoteKind::kPreVote;
  if (const auto* response = std::get_if<VoteResponse>(&body)) {
    return response->kind == VoteKind::kPreVote && response->is_granted;
  }
  return std::holds_alternative<RecoveryRequest>(body) ||
         std::holds_alternative<RecoveryResponse>(body);
}

bool continues_snapshot(const std::vector<RaftEntry>& entries, LogPosition snapshot) {
  if (entries.empty()) return true;
  if (entries.front().index == snapshot.index + 1) return entries.front().term >= snapshot.term;
  return std::ranges::find(entries, snapshot, &RaftEntry::get_position) != entries.end();
}

}  // namespace

Raft::Raft(const RaftOptions& options, RaftInitialState state)
    : options_(options),
      local_node_(state.local_node),
      incarnation_(state.incarnation),
      defers_recovery_alone_(state.defers_recovery_alone),
      random_(state.incarnation),
      log_(state.snapshot),
      term_(state.hard_state.term),
      voted_for_(state.hard_state.voted_for) {
  SUBSPACE_CHECK(0 < options.heartbeat_ticks && options.heartbeat_ticks < options.election_ticks);
  load_log(state);
  // A crash can separate entries from the hard state that was written after them.
  become_follower(std::max(term_, log_.get_last_position().term));
  if (state.is_bootstrap_member && term_ == Term()) {
    SUBSPACE_CHECK(!state.member_hint.empty() && state.member_hint.size() <= kMaxRaftMembers);
    std::ranges::sort(state.member_hint);
    set_term_and_vote(Term(1), local_node_);
    append_configuration({.voters = std::move(state.member_hint)});
    log_.commit_through(log_.get_last_index());
  } else {
    recovery_ = std::make_unique<RaftRecovery>(local_node_, std::move(state.member_hint));
    start_recovery_round();
  }
}

Raft::~Raft() = default;

void Raft::load_log(RaftInitialState& state) {
  if (!continues_snapshot(state.entries, state.snapshot.position)) {
    writes_.on_log_reset(log_.get_base_index());
    // The stored commit index must not be applied to the entries that replace these.
    writes_.on_hard_state_changed();
    return;
  }
  const RaftConfiguration& configuration = state.snapshot.configuration;
  for (RaftEntry& entry : state.entries) {
    if (entry.index > log_.get_base_index()) {
      log_.append(std::move(entry));
    } else {
      // An earlier configuration is unknown, and a later entry replaces it.
      const bool is_configured = entry.index >= configuration.index;
      log_ = RaftLog(
          {entry.get_position(), entry.time, is_configured ? configuration : RaftConfiguration()});
    }
  }
  log_.commit_through(state.snapshot.position.index);
  log_.commit_through(std::min(state.hard_state.commit_index, log_.get_last_index()));
  writes_ = RaftWriteTracker(log_.get_last_index());
}

void Raft::tick(ClusterTime now) {
  now_ = now;
  reads_.tick(options_, output_);
  if (recovery_) tick_recovery();
  if (leader_) {
    leader_->tick();
    if (leader_->has_responsive_quorum()) return;
    SUBSPACE_COUNT_PATH("raft_quorum_lost");
    step_down();
  } else if (++elapsed_ticks_ >= election_timeout_ticks_) {
    // A replica whose disk has stalled cannot lead, and its higher term would depose one that can.
    if (writes_.is_idle()) campaign(VoteKind::kPreVote);
  }
}

void Raft::step(RaftMessage message, ClusterTime now) {
  now_ = now;
  if (is_recovering() && !std::holds_alternative<RecoveryResponse>(message.body)) {
    if (std::holds_alternative<AppendRequest>(message.body) ||
        std::holds_alternative<VoteRequest>(message.body)) {
      recovery_->send_request(message.peer, output_);
    }
    if (!std::holds_alternative<RecoveryRequest>(message.body)) return;
  }
  if (!accept_term(message)) return;
  std::visit([&](auto& body) { handle(message.peer, message.term, body); }, message.body);
}

// Enters the term of `message` if it is newer. Returns false if the message must be ignored.
bool Raft::accept_term(const RaftMessage& message) {
  if (message.term == term_ || is_exempt_from_term_check(message.body)) return true;
  if (message.term < term_) {
    // Tells a deposed leader of the newer term. No leader accepts sequence 0 as a response.
    if (std::holds_alternative<AppendRequest>(message.body)) send(message.peer, AppendRejection{});
    return false;
  }
  const auto* request = std::get_if<VoteRequest>(&message.body);
  if (request && request->kind != VoteKind::kTransfer && has_live_leader()) return false;
  become_follower(message.term);
  return true;
}

void Raft::handle(NodeId sender, Term /*term*/, AppendRequest& request) {
  if (leader_) return;
  if (leader_node_ != sender) {
    become_follower(term_);
    leader_node_ = sender;
    reads_.schedule_resend();
  }
  elapsed_ticks_ = 0;
  replicated_index_ = request.replicated_index;
  if (const auto rejection = follower_.accept_append(request, log_, writes_))
    send(sender, *rejection);
  // A new leader's commit index lags until it commits an entry of its own term.
  if (!catch_up_index_ && log_.contains({term_, request.commit_index})) {
    catch_up_index_ = std::max(request.commit_index, reported_commit_index_);
  }
  finish_recovery_if_caught_up();
}

void Raft::handle(NodeId sender, Term /*term*/, const AppendResponse& response) {
  if (!leader_) return;
  leader_->on_response(sender, response);
  leader_->advance_commit_index(writes_.get_durable_index());
}

void Raft::handle(NodeId sender, Term /*term*/, const AppendRejection& rejection) {
  if (leader_) leader_->on_rejection(sender, rejection);
}

void Raft::handle(NodeId sender, Term /*term*/, const ReadIndexRequest& request) {
  if (leader_) leader_->add_read(sender, request);
}

void Raft::handle(NodeId /*sender*/, Term /*term*/, const ReadIndexResponse& response) {
  if (response.incarnation == incarnation_)
    reads_.answer({response.read_id, response.index}, output_);
}

void Raft::on_persisted(uint64_t write_id) {
  writes_.on_persisted(write_id);
  if (leader_) leader_->advance_commit_index(writes_.get_durable_index());
}

void Raft::send(NodeId recipient, RaftMessage::Body body) {
  output_.messages.push_back({recipient, term_, std::move(body)});
}

void Raft::flush_messages() {
  flush_vote();
  reads_.seal_batch();
  if (leader_node_ == NodeId()) return;
  const std::optional<uint64_t> read_id = reads_.take_request();
  if (leader_) {
    if (read_id) leader_->add_read(local_node_, {incarnation_, *read_id});
    if (const auto result = leader_->flush()) reads_.answer(*result, output_);
    // A replica may be elected while its demotion is uncommitted, in order to commit it.
    if (leader_->has_committed_own_entry() && !log_.get_configuration().is_voter(local_node_))
      step_down();
    return;
  }
  if (read_id) send(leader_node_, ReadIndexRequest{incarnation_, *read_id});
  if (!writes_.is_hard_state_durable()) return;
  if (const auto response = follower_.take_response(writes_.get_durable_index())) {
    send(leader_node_, *response);
  }
}

void Raft::take_output(RaftOutput& output) {
  flush_messages();
  // Storing that a removal is committed keeps the restart rule from waiting for the removed node.
  const LogIndex configuration_index = log_.get_committed_configuration().index;
  if (std::exchange(stored_configuration_index_, configuration_index) != configuration_index) {
    writes_.request_hard_state_write();
  }
  const auto move_items = [](auto& source, auto& destination) {
    destination.clear();
    destination.swap(source);
  };
  move_items(output_.messages, output.messages);
  move_items(output_.reads, output.reads);
  move_items(output_.snapshot_recipients, output.snapshot_recipients);
  output.write_id = 0;
  output.entries.clear();
  output.hard_state.reset();
  writes_.flush(log_, {term_, voted_for_, log_.get_commit_index()}, output);
}

bool Raft::can_propose() const {
  return leader_ && !leader_->is_transferring() &&
         log_.count_bytes(log_.get_commit_index(), log_.get_last_index()) <
             options_.max_uncommitted_bytes;
}

std::optional<LogIndex> Raft::propose(std::shared_ptr<const std::string> data, ClusterTime now) {
  if (!can_propose()) return std::nullopt;
  now_ = now;
  append_entry(RaftEntryType::kCommand, std::move(data));
  return log_.get_last_index();
}

void Raft::append_entry(RaftEntryType type, std::shared_ptr<const std::string> data) {
  const ClusterTime time = std::max(now_, log_.get_last_time());
  log_.append({term_, log_.get_last_index() + 1, time, type, std::move(data)});
}

void Raft::append_configuration(RaftConfiguration configuration) {
  configuration.index = log_.get_last_index() + 1;
  auto data = std::make_shared<std::string>();
  encode_configuration(configuration, *data);
  append_entry(RaftEntryType::kConfiguration, std::move(data));
}

uint64_t Raft::request_read() { return reads_.add_read(); }

// Until an entry of this term is committed, another leader's uncommitted change could still win,
// and two different single-member changes need not have overlapping quorums.
bool Raft::can_reconfigure() const {
  const RaftConfiguration& current = log_.get_configuration();
  return can_propose() && leader_->has_committed_own_entry() &&
         current.index <= log_.get_commit_index() && current.is_voter(local_node_);
}

void Raft::suspend_voter(NodeId node, ClusterTime now) {
  if (node == local_node_ || !can_reconfigure()) return;
  if (auto next = plan_suspension(log_.get_configuration(), node, *leader_)) {
    SUBSPACE_COUNT_PATH("raft_voter_suspended");
    now_ = now;
    append_configuration(*std::move(next));
    leader_->forget_answers(node);
  }
}

bool Raft::reconfigure(std::span<const NodeId> voters, uint64_t placement_version,
                       ClusterTime now) {
  const RaftConfiguration& current = log_.get_configuration();
  if (voters.empty() || !can_reconfigure() || placement_version < current.placement_version)
    return false;
  const bool has_reached_voters =
      current.learners.empty() && std::ranges::is_permutation(current.voters, voters);
  if (has_reached_voters && placement_version == current.placement_version) return true;
  now_ = now;
  if (has_reached_voters) {
    RaftConfiguration next = current;
    next.placement_version = placement_version;
    append_configuration(std::move(next));
  } else if (auto next = plan_membership_change(current, voters, local_node_, *leader_)) {
    append_configuration(*std::move(next));
    leader_->on_configuration_changed();
  } else if (std::ranges::count(voters, local_node_) == 0) {
    // A fixed successor with a damaged or slow disk would hand the leadership back for ever.
    const size_t first_index = random_() % voters.size();
    for (size_t offset = 0; offset < voters.size(); ++offset) {
      if (transfer_leadership(voters[(first_index + offset) % voters.size()])) break;
    }
  }
  return false;
}

bool Raft::transfer_leadership(NodeId target) {
  if (!leader_ || target == local_node_ || !log_.get_configuration().is_voter(target) ||
      !leader_->is_keeping_up(target)) {
    return false;
  }
  leader_->start_transfer(target);
  return true;
}

LogIndex Raft::get_applicable_index() const {
  return std::clamp(writes_.get_written_index(), log_.get_base_index(), log_.get_commit_index());
}

void Raft::compact_log(LogIndex index) {
  SUBSPACE_CHECK(index <= get_applicable_index());
  log_.compact_through(index);
}

void Raft::on_snapshot_finished(NodeId peer) {
  if (leader_) leader_->on_snapshot_finished(peer);
}

void Raft::on_snapshot_installed(const SnapshotMetadata& snapshot) {
  const auto [term, index] = snapshot.position;
  SUBSPACE_CHECK(index >= log_.get_base_index());
  if (log_.contains(snapshot.position)) {
    // The entries after the snapshot may have been acknowledged, so they stay.
    log_.commit_through(index);
    log_.compact_through(index);
    if (writes_.get_written_index() < index) writes_.on_log_reset(index);
    return;
  }
  if (term > term_ || role_ != RaftRole::kFollower) become_follower(std::max(term, term_));
  log_ = RaftLog(snapshot);
  writes_.on_log_reset(index);
  follower_ = RaftFollower();
  finish_recovery_if_caught_up();
}

LogIndex Raft::get_match_index(NodeId peer) const {
  if (!leader_) return LogIndex();
  return peer == local_node_ ? writes_.get_durable_index() : leader_->get_match_index(peer);
}

}  // namespace subspace
