#pragma once

#include <memory>
#include <random>
#include <span>
#include <vector>

#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/log.h"
#include "raft/options.h"
#include "raft/output.h"
#include "raft/read_tracker.h"
#include "raft/write_tracker.h"

namespace subspace {

class RaftRecovery;

enum class RaftRole { kFollower, kPreCandidate, kCandidate, kLeader };

struct RaftInitialState {
  NodeId local_node;
  // Random, and different for each Raft object. It also seeds the election timeouts.
  uint64_t incarnation = 0;
  // Where the group is believed to be. A replica without a log has nobody else to ask.
  std::vector<NodeId> member_hint;
  // Creates the group, with `member_hint` as the voters of entry 1, and skips the restart rule.
  // All bootstrap members must pass the same hint, and a node may found a group only once, ever.
  bool is_bootstrap_member = false;

  // What the disk holds; all empty for a new replica or an empty disk.
  RaftHardState hard_state;
  SnapshotMetadata snapshot;
  // Consecutive. Include the entry at the snapshot's index if it is stored: a log that contradicts
  // the snapshot or ends before it (a crash during installation) is discarded. Earlier entries
  // are retained for lagging members.
  std::vector<RaftEntry> entries;

  // If no other replica answers the restart rule, this one waits for recover_alone().
  bool defers_recovery_alone = false;
};

// One replica of one Raft group, as a deterministic state machine without I/O. The host feeds it
// any number of inputs and then calls take_output(), which is where batching happens. Messages may
// be lost, repeated, reordered or delayed across restarts. Not thread-safe.
class Raft {
 public:
  Raft(const RaftOptions& options, RaftInitialState state);
  Raft(const Raft&) = delete;
  Raft& operator=(const Raft&) = delete;
  ~Raft();

  void tick(ClusterTime now);
  void step(RaftMessage message, ClusterTime now);
  // All writes up to `write_id` are durable.
  void on_persisted(uint64_t write_id);
  // If `peer` is the leader, campaigns within a few ticks and lets others do so. `rotation` shifts
  // the order in which the voters campaign, and should be the same on all of them.
  void on_link_down(NodeId peer, size_t rotation = 0);
  // Another process may have voted as `node`. While is_recovering(), this discards the answer of
  // `node` to the restart rule, or all answers if it is the local node.
  void on_process_replaced(NodeId node);
  // Replaces the contents of `output`. Passing the same object each time avoids allocations.
  void take_output(RaftOutput& output);

  // False unless this replica leads, is not transferring, and is below max_uncommitted_bytes.
  bool can_propose() const;
  // Returns the index of the new kCommand entry, or nothing if !can_propose().
  std::optional<LogIndex> propose(std::shared_ptr<const std::string> data, ClusterTime now);
  // Starts a linearizable read on any replica and returns its id; see RaftOutput::reads. Calls
  // between two outputs share an id.
  uint64_t request_read();

  // On the leader, takes the next step that is possible now toward exactly `voters` and no
  // learners: adds a learner, promotes it once it has caught up, demotes and then removes other
  // members, or transfers leadership. Call it periodically; true once the target is committed.
  // It changes nothing if the group has reached a higher `placement_version`.
  bool reconfigure(std::span<const NodeId> voters, uint64_t placement_version, ClusterTime now);
  // On the leader, demotes the absent `node` if that is possible now, so that the other voters can
  // restart without it. It then joins no quorum until reconfigure() has seen it answer.
  void suspend_voter(NodeId node, ClusterTime now);
  // False unless this replica leads and `target` is another voter that is keeping up. Proposals
  // are refused until the transfer succeeds or times out.
  bool transfer_leadership(NodeId target);
  void step_down();
  // Starts a pre-vote without waiting for the election timeout.
  void start_election() { campaign(VoteKind::kPreVote); }

  // The host applies entries up to this index. They are committed, and have been in an output, but
  // the local disk may lack them.
  LogIndex get_applicable_index() const;
  // Entries, configurations, the commit index and the metadata for a checkpoint.
  const RaftLog& get_log() const { return log_; }
  // Frees the entries up to `index`, which a checkpoint must cover.
  void compact_log(LogIndex index);
  // The host keeps the data of applied entries elsewhere. A follower that needs one waits until the
  // host has reloaded it.
  void unload_entries(LogIndex after, LogIndex last) { log_.unload_entries(after, last); }
  void reload_entries(std::span<const RaftEntry> entries) { log_.reload_entries(entries); }
  // On the leader: the transfer to `peer` has ended, successfully or not.
  void on_snapshot_finished(NodeId peer);
  // The host has durably replaced its state by a snapshot, and applies entries after it from now
  // on. The snapshot must not be older than get_log().get_base_index().
  void on_snapshot_installed(const SnapshotMetadata& snapshot);

  // True while the restart rule keeps this replica out of every quorum.
  bool is_recovering() const;
  // True from a voter's restart until its log has reached the vote floor, also on an empty disk.
  bool is_recovering_voter() const;
  // The nodes whose answers the restart rule is waiting for.
  std::vector<NodeId> get_awaited_nodes() const;
  // Set once the restart rule is passed and a leader has been heard. The replica may serve when it
  // has applied this index.
  std::optional<LogIndex> get_catch_up_index() const { return catch_up_index_; }
  void set_member_hint(std::vector<NodeId> nodes);
  // The restart rule awaits nobody, but no other replica has answered it.
  bool can_recover_alone() const;
  // Passes the restart rule on the evidence of the local disk. Requires can_recover_alone().
  void recover_alone() { accept_recovery_round(); }
  // The operator's override: finishes the restart rule without `node`. Committed entries are lost
  // if `node` has their only remaining copy, so it must not return with its data.
  void recover_without(NodeId node);
  // The operator's remedy for a group of two voters whose other voter never returns. The replica
  // asks all other members, as after a restart, and becomes the only voter if no log is better.
  // Nothing is lost, because both voters store every committed entry.
  void replace_lost_voter(NodeId lost_voter, std::vector<NodeId> member_hint);

  RaftRole get_role() const { return role_; }
  Term get_term() const { return term_; }
  // Zero if unknown.
  NodeId get_leader() const { return leader_node_; }
  // On the leader, what `peer` is known to store; otherwise zero.
  LogIndex get_match_index(NodeId peer) const;
  // On the leader: the last index that was sent to each follower that accepts entries.
  std::vector<LogIndex> list_sent_indexes() const {
    return leader_ ? leader_->list_sent_indexes() : std::vector<LogIndex>();
  }
  // What every member stores, as last reported by a leader. Only a hint for compaction.
  LogIndex get_replicated_index() const {
    return leader_ ? leader_->get_replicated_index() : replicated_index_;
  }

 private:
  // raft.cc
  void load_log(RaftInitialState& state);
  bool accept_term(const RaftMessage& message);
  void handle(NodeId sender, Term term, AppendRequest& request);
  void handle(NodeId sender, Term term, const AppendResponse& response);
  void handle(NodeId sender, Term term, const AppendRejection& rejection);
  void handle(NodeId sender, Term term, const ReadIndexRequest& request);
  void handle(NodeId sender, Term term, const ReadIndexResponse& response);
  void append_entry(RaftEntryType type, std::shared_ptr<const std::string> data);
  bool can_reconfigure() const;
  void append_configuration(RaftConfiguration configuration);
  void send(NodeId recipient, RaftMessage::Body body);
  void flush_messages();

  // raft_election.cc
  void handle(NodeId sender, Term term, const VoteRequest& request);
  void handle(NodeId sender, Term term, const VoteResponse& response);
  void handle(NodeId sender, Term term, const TimeoutNow& request);
  void set_term_and_vote(Term term, NodeId voted_for);
  void become_follower(Term term);
  void become_leader();
  void reset_election_timer();
  bool has_live_leader() const;
  void campaign(VoteKind kind);
  Term get_campaign_term() const;
  void request_votes();
  void count_vote(NodeId voter);
  void flush_vote();

  // raft_restart.cc
  void handle(NodeId sender, Term term, const RecoveryRequest& request);
  void handle(NodeId sender, Term term, RecoveryResponse& response);
  RecoveryResponse describe_state(uint64_t nonce) const;
  void start_recovery_round();
  void tick_recovery();
  void apply_recovery_round();
  void accept_recovery_round();
  void finish_recovery_if_caught_up();
  bool depends_on_voter(NodeId node) const;

  const RaftOptions options_;
  const NodeId local_node_;
  const uint64_t incarnation_;
  const bool defers_recovery_alone_;
  std::minstd_rand random_;
  ClusterTime now_;
  RaftLog log_;
  RaftWriteTracker writes_;
  LogIndex stored_configuration_index_;  // covered by the commit index of the last hard state
  RaftReadTracker reads_;
  RaftOutput output_;

  Term term_;
  NodeId voted_for_;
  RaftRole role_ = RaftRole::kFollower;
  NodeId leader_node_;
  RaftFollower follower_;
  LogIndex replicated_index_;
  std::optional<RaftLeader> leader_;

  uint32_t elapsed_ticks_ = 0;  // since the leader was heard or the election timer was reset
  uint32_t election_timeout_ticks_ = 0;
  VoteKind campaign_kind_ = VoteKind::kPreVote;
  std::vector<NodeId> votes_;
  bool is_vote_unsent_ = false;         // `voted_for_` is announced once it is durable
  uint64_t candidate_incarnation_ = 0;  // of `voted_for_`

  // Exists from a restart until the log has reached `vote_floor_`.
  std::unique_ptr<RaftRecovery> recovery_;
  NodeId lost_voter_;
  // The best log that the restart rule found. No vote goes to a log behind it.
  std::optional<LogPosition> vote_floor_;
  uint64_t recovery_ticks_ = 0;
  LogIndex reported_commit_index_;  // unlike that of an append, known to postdate the restart
  std::optional<LogIndex> catch_up_index_;
};

}  // namespace subspace
