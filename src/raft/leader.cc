#include "raft/leader.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

// Requests beyond this are dropped, and their senders repeat them.
constexpr size_t kMaxPendingReads = 256;
// Each tick allows this fraction of a follower's backlog, so a long one takes little longer.
constexpr size_t kBacklogDivisor = 64;
// But no more than this fraction of the window, because a node's groups send theirs in one task.
constexpr size_t kWindowDivisor = 8;

}  // namespace

RaftLeader::RaftLeader(const RaftOptions& options, NodeId local_node, Term term, RaftLog& log,
                       RaftOutput& output)
    : options_(options),
      local_node_(local_node),
      term_(term),
      first_index_(log.get_last_index() + 1),
      log_(log),
      output_(output),
      commit_index_at_tick_(log.get_commit_index()) {
  on_configuration_changed();
}

const RaftLeader::Peer* RaftLeader::find_peer(NodeId node) const {
  const auto peer = std::ranges::find(peers_, node, &Peer::node);
  return peer == peers_.end() ? nullptr : &*peer;
}

RaftLeader::Peer* RaftLeader::find_peer(NodeId node) {
  return const_cast<Peer*>(std::as_const(*this).find_peer(node));
}

void RaftLeader::on_configuration_changed() {
  const RaftConfiguration& configuration = log_.get_configuration();
  std::erase_if(peers_, [&](const Peer& peer) { return !configuration.is_member(peer.node); });
  for (const NodeId node : configuration.get_members()) {
    if (node == local_node_ || find_peer(node)) continue;
    // Responses from an earlier membership of `node` may still be in flight.
    peers_.push_back({.node = node,
                      .sent_index = log_.get_last_index(),
                      .min_sequence = ++sequence_,
                      .catch_up_bytes = options_.min_catch_up_bytes_per_tick,
                      .needs_heartbeat = true});
  }
}

void RaftLeader::renew_catch_up_budgets() {
  const LogIndex commit_index = log_.get_commit_index();
  const auto count_committed_bytes = [&](LogIndex after) {
    return after < commit_index
               ? log_.count_bytes(std::max(after, log_.get_base_index()), commit_index)
               : 0;
  };
  const size_t new_bytes =
      count_committed_bytes(std::exchange(commit_index_at_tick_, commit_index));
  for (Peer& peer : peers_) {
    const size_t backlog_bytes = std::min(count_committed_bytes(peer.sent_index) / kBacklogDivisor,
                                          options_.max_inflight_bytes / kWindowDivisor);
    peer.catch_up_bytes =
        2 * new_bytes + std::max(options_.min_catch_up_bytes_per_tick, backlog_bytes);
  }
}

void RaftLeader::tick() {
  renew_catch_up_budgets();
  for (Peer& peer : peers_) {
    if (++peer.silent_ticks % options_.heartbeat_ticks == 0) peer.needs_heartbeat = true;
  }
  if (!transfer_) return;
  transfer_->is_timeout_sent = false;
  if (++transfer_->elapsed_ticks >= options_.election_ticks) transfer_.reset();
}

RaftLeader::Peer* RaftLeader::accept_sequence(NodeId sender, uint64_t sequence) {
  Peer* peer = find_peer(sender);
  if (!peer || sequence < peer->min_sequence || sequence > peer->sent_sequence) return nullptr;
  peer->acknowledged_sequence = std::max(peer->acknowledged_sequence, sequence);
  peer->silent_ticks = 0;
  return peer;
}

void RaftLeader::on_response(NodeId sender, const AppendResponse& response) {
  Peer* peer = accept_sequence(sender, response.sequence);
  if (!peer || response.match_index > log_.get_last_index()) return;
  peer->match_index = std::max(peer->match_index, response.match_index);
  peer->sent_index = std::max(peer->sent_index, peer->match_index);
  peer->is_probing = false;
}

void RaftLeader::on_rejection(NodeId sender, const AppendRejection& rejection) {
  Peer* peer = accept_sequence(sender, rejection.sequence);
  if (!peer) return;
  start_probing(*peer);
  if (const auto position = log_.find_possible_match(rejection.hint)) {
    peer->sent_index = position->index;
    peer->match_index = std::min(peer->match_index, position->index);
    peer->needs_heartbeat = true;
  } else if (!std::exchange(peer->is_receiving_snapshot, true)) {
    output_.snapshot_recipients.push_back(sender);
  }
}

void RaftLeader::start_probing(Peer& peer) {
  peer.is_probing = true;
  peer.min_sequence = ++sequence_;
}

void RaftLeader::on_peer_restarted(NodeId node) {
  Peer* peer = find_peer(node);
  if (!peer) return;
  start_probing(*peer);
  peer->match_index = LogIndex();
}

void RaftLeader::on_snapshot_finished(NodeId node) {
  if (Peer* peer = find_peer(node)) peer->is_receiving_snapshot = false;
}

void RaftLeader::advance_commit_index(LogIndex durable_index) {
  const auto commit_if_replicated = [&](LogIndex index) {
    // An entry of an earlier term can be overwritten even though a majority stores it.
    if (index < first_index_ || index <= log_.get_commit_index()) return;
    if (is_replicated(index, durable_index)) log_.commit_through(index);
  };
  commit_if_replicated(durable_index);
  for (const Peer& peer : peers_) commit_if_replicated(peer.match_index);
}

bool RaftLeader::is_replicated(LogIndex index, LogIndex durable_index) const {
  const RaftConfiguration& latest = log_.get_configuration();
  const RaftConfiguration& committed = log_.get_committed_configuration();
  const auto follower_stores_entry = [&](NodeId node) { return get_match_index(node) >= index; };
  const auto stores_entry = [&](NodeId node) {
    return node == local_node_ || follower_stores_entry(node);
  };
  // A learner that lacks its promotion would not report the entry to the restart rule.
  if (index <= durable_index)
    return (index < latest.index ? committed : latest).has_quorum(stores_entry);
  // A follower may lose its disk, and a crash of the leader then hides the entry from its restart
  // rule. Each other voter must therefore refuse a log without the entry: the followers store it,
  // and the leader's own restart rule finds it there.
  return latest.index == committed.index && latest.has_quorum(follower_stores_entry) &&
         std::ranges::all_of(latest.voters, stores_entry);
}

void RaftLeader::add_read(NodeId requester, const ReadIndexRequest& request) {
  if (pending_reads_.size() >= kMaxPendingReads) return;
  const LogIndex index = std::max(log_.get_commit_index(), first_index_);
  pending_reads_.push_back({requester, ++sequence_, {request.incarnation, request.read_id, index}});
  if (is_confirmed(pending_reads_.back())) return;
  for (Peer& peer : peers_) peer.needs_heartbeat |= log_.get_configuration().is_voter(peer.node);
}

// The request itself shows that its sender was in this term after the read began. With three
// voters, a follower's read therefore needs no heartbeat round.
bool RaftLeader::is_confirmed(const PendingRead& read) const {
  return log_.get_configuration().has_quorum([&](NodeId node) {
    return node == local_node_ || node == read.requester ||
           find_peer(node)->acknowledged_sequence >= read.sequence;
  });
}

void RaftLeader::start_transfer(NodeId target) {
  if (!transfer_ || transfer_->target != target) transfer_ = Transfer{target};
}

std::optional<RaftReadResult> RaftLeader::flush() {
  for (Peer& peer : peers_) send_due_appends(peer);
  if (transfer_ && get_match_index(transfer_->target) == log_.get_last_index() &&
      !std::exchange(transfer_->is_timeout_sent, true)) {
    output_.messages.push_back({transfer_->target, term_, TimeoutNow{}});
  }
  std::optional<RaftReadResult> local_result;
  std::erase_if(pending_reads_, [&](const PendingRead& read) {
    if (!has_committed_own_entry() || !is_confirmed(read)) return false;
    if (read.requester == local_node_) {
      local_result = {read.response.read_id, read.response.index};
    } else {
      output_.messages.push_back({read.requester, term_, read.response});
    }
    return true;
  });
  return local_result;
}

void RaftLeader::send_due_appends(Peer& peer) {
  if (peer.sent_index < log_.get_base_index()) {
    // A snapshot is sent only once the peer has rejected this probe, and so is known to be up.
    if (!peer.is_probing) start_probing(peer);
    peer.sent_index = log_.get_base_index();
  }
  while (can_send_entry(peer)) send_append(peer);
  const bool has_new_commit =
      std::min(log_.get_commit_index(), peer.sent_index) > peer.sent_commit_index;
  if (peer.needs_heartbeat || (has_new_commit && !peer.is_probing)) send_append(peer);
}

bool RaftLeader::is_needed_for_quorum(const Peer& peer) const {
  return !log_.get_configuration().has_quorum(
      [&](NodeId node) { return node != peer.node && is_keeping_up(node); });
}

bool RaftLeader::can_send_entry(const Peer& peer) const {
  if (peer.is_probing || peer.sent_index == log_.get_last_index() ||
      !log_.is_loaded(peer.sent_index + 1))
    return false;
  if (peer.sent_index < log_.get_commit_index() && peer.catch_up_bytes == 0 &&
      !is_needed_for_quorum(peer))
    return false;
  const LogIndex window_start = std::max(peer.match_index, log_.get_base_index());
  return peer.sent_index.value - window_start.value < options_.max_inflight_entries &&
         log_.count_bytes(window_start, peer.sent_index) < options_.max_inflight_bytes;
}

void RaftLeader::send_append(Peer& peer) {
  if (std::exchange(peer.needs_heartbeat, false)) peer.sent_sequence = ++sequence_;
  AppendRequest request{log_.get_position(peer.sent_index), log_.get_commit_index(),
                        peer.sent_sequence};
  while (can_send_entry(peer) && (request.entries.empty() ||
                                  log_.count_bytes(request.previous.index, peer.sent_index + 1) <=
                                      options_.max_append_bytes)) {
    if (peer.sent_index < log_.get_commit_index()) {
      peer.catch_up_bytes -=
          std::min(peer.catch_up_bytes, log_.count_bytes(peer.sent_index, peer.sent_index + 1));
    }
    peer.sent_index = peer.sent_index + 1;
    request.entries.push_back(log_.get_entry(peer.sent_index));
  }
  request.replicated_index = get_replicated_index();
  peer.sent_commit_index = std::min(request.commit_index, peer.sent_index);
  output_.messages.push_back({peer.node, term_, std::move(request)});
}

bool RaftLeader::has_responsive_quorum() const {
  return log_.get_configuration().has_quorum([&](NodeId node) { return is_responsive(node); });
}

bool RaftLeader::is_responsive(NodeId node) const {
  const Peer* peer = find_peer(node);
  return peer ? peer->silent_ticks < options_.election_ticks : node == local_node_;
}

bool RaftLeader::has_answered(NodeId node) const {
  const Peer* peer = find_peer(node);
  return is_responsive(node) && (!peer || peer->acknowledged_sequence > 0);
}

bool RaftLeader::is_keeping_up(NodeId node) const {
  const Peer* peer = find_peer(node);
  if (!peer) return node == local_node_;
  return is_responsive(node) && !peer->is_probing && peer->sent_index >= log_.get_commit_index() &&
         peer->match_index >= log_.get_configuration().index;
}

LogIndex RaftLeader::get_replicated_index() const {
  LogIndex index = log_.get_commit_index();
  for (const Peer& peer : peers_) index = std::min(index, peer.match_index);
  return index;
}

std::vector<LogIndex> RaftLeader::list_sent_indexes() const {
  std::vector<LogIndex> indexes;
  for (const Peer& peer : peers_) {
    if (!peer.is_probing && is_responsive(peer.node)) indexes.push_back(peer.sent_index);
  }
  return indexes;
}

LogIndex RaftLeader::get_match_index(NodeId node) const {
  const Peer* peer = find_peer(node);
  return peer ? peer->match_index : LogIndex();
}

}  // namespace subspace
