#pragma once

#include <vector>

#include "raft/log.h"
#include "raft/options.h"
#include "raft/output.h"

namespace subspace {

// One term of leadership: replication to each peer, the commit rule and read confirmation.
class RaftLeader {
 public:
  // The next entry of `log` will be the first of `term`. The references outlive this object.
  RaftLeader(const RaftOptions& options, NodeId local_node, Term term, RaftLog& log,
             RaftOutput& output);

  void tick();
  void on_response(NodeId sender, const AppendResponse& response);
  void on_rejection(NodeId sender, const AppendRejection& rejection);
  // Forgets what `node` has acknowledged, and ignores its responses that are still in flight.
  void on_peer_restarted(NodeId node);
  // has_answered() is false until the next response of `node`.
  void forget_answers(NodeId node) { find_peer(node)->acknowledged_sequence = 0; }
  void on_snapshot_finished(NodeId node);
  void on_configuration_changed();
  void advance_commit_index(LogIndex durable_index);
  void add_read(NodeId requester, const ReadIndexRequest& request);
  void start_transfer(NodeId target);
  // Sends what is due, and returns the newest confirmed read of the local node, if any.
  std::optional<RaftReadResult> flush();

  bool has_responsive_quorum() const;
  bool has_committed_own_entry() const { return log_.get_commit_index() >= first_index_; }
  bool is_transferring() const { return transfer_.has_value(); }
  bool is_responsive(NodeId node) const;
  // Unlike is_responsive(), false until the first response of this term.
  bool has_answered(NodeId node) const;
  bool is_keeping_up(NodeId node) const;
  LogIndex get_match_index(NodeId node) const;
  LogIndex get_replicated_index() const;
  std::vector<LogIndex> list_sent_indexes() const;

 private:
  struct Peer {
    NodeId node;
    LogIndex match_index;
    LogIndex sent_index;  // the next append continues from here
    LogIndex sent_commit_index;
    uint64_t sent_sequence = 0;
    uint64_t acknowledged_sequence = 0;
    uint64_t min_sequence = 0;  // responses below this are obsolete
    uint64_t silent_ticks = 0;
    size_t catch_up_bytes = 0;  // of committed entries, which it may be sent until the next tick
    bool is_probing = false;    // gets only empty appends, until it accepts one
    bool needs_heartbeat = false;
    bool is_receiving_snapshot = false;
  };

  struct PendingRead {
    NodeId requester;
    uint64_t sequence = 0;
    ReadIndexResponse response;
  };

  struct Transfer {
    NodeId target;
    uint32_t elapsed_ticks = 0;
    bool is_timeout_sent = false;
  };

  Peer* find_peer(NodeId node);
  const Peer* find_peer(NodeId node) const;
  Peer* accept_sequence(NodeId sender, uint64_t sequence);
  void start_probing(Peer& peer);
  void renew_catch_up_budgets();
  bool is_replicated(LogIndex index, LogIndex durable_index) const;
  bool is_needed_for_quorum(const Peer& peer) const;
  bool can_send_entry(const Peer& peer) const;
  void send_append(Peer& peer);
  void send_due_appends(Peer& peer);
  bool is_confirmed(const PendingRead& read) const;

  const RaftOptions& options_;
  const NodeId local_node_;
  const Term term_;
  const LogIndex first_index_;
  RaftLog& log_;
  RaftOutput& output_;
  std::vector<Peer> peers_;
  std::vector<PendingRead> pending_reads_;
  uint64_t sequence_ = 0;
  LogIndex commit_index_at_tick_;
  std::optional<Transfer> transfer_;
};

}  // namespace subspace
