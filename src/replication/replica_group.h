#pragma once

#include <map>

#include <absl/functional/function_ref.h>

#include "replication/group_log.h"
#include "replication/log_spill.h"
#include "replication/state_machine_driver.h"

namespace subspace {

class SnapshotInstaller;
class SnapshotSender;

// The local replica of one group. It executes Raft's output and replaces the state machine when
// needed. Raft keeps running meanwhile, so a replica that is loading still votes and stores
// entries.
class ReplicaGroup {
 public:
  enum class Origin { kDisk, kBootstrap, kJoining };

  ReplicaGroup(ReplicaHostContext& host, SnapshotSender& snapshot_sender, ShardId shard,
               StoredReplica stored, Origin origin);
  ~ReplicaGroup() { host_.log_budget.update_usage(log_usage_, {}); }

  // Destroys the state machine, after telling it and the router that it no longer serves.
  void unload_state_machine();

  void on_tick();
  void on_message(RaftMessage message);
  void on_link_down(NodeId peer, size_t rotation) { raft_.on_link_down(peer, rotation); }
  void on_process_replaced(NodeId node) { raft_.on_process_replaced(node); }
  // Makes an entry of the pending commands, if one is due, and executes the output.
  void propose_entry();
  // Adds what Raft has to write to the log, and what it has to send to the outbox.
  void execute_output();
  bool is_leader() const { return raft_.get_role() == RaftRole::kLeader; }
  bool is_awaiting_commit() const {
    return raft_.get_role() == RaftRole::kLeader &&
           raft_.get_log().get_commit_index() < raft_.get_log().get_last_index();
  }
  // Returns the entry bytes that it applied.
  size_t apply_entries(size_t max_bytes);

  // Queues a checkpoint on BackgroundQueue::kStore, if the replica can write one now.
  void start_checkpoint();
  // The same, and logs the entries after that checkpoint again. Once the store is flushed and the
  // log synced, the replica needs nothing that it logged before this call. Returns false, and
  // promises nothing, if those entries exceed max_unsynced_bytes.
  //
  // It also logs the entries that another member lacks, if they have at most `max_retained_bytes`.
  // After a restart of all nodes, that member would otherwise need a snapshot of the whole history.
  bool checkpoint_and_rewrite_log(size_t max_retained_bytes);

  const LogUsage& get_log_usage() const { return log_usage_; }
  // Reports the size of the log to LogBudget.
  void update_log_usage();
  // The entry bytes that start_checkpoint() would cover.
  size_t get_checkpointable_bytes() const;
  // Whether a follower needs the retained entries after a snapshot that has begun or arrived.
  bool has_snapshot_recipient() const;
  void remove_snapshot_recipient(NodeId peer) { snapshot_recipients_.erase(peer); }
  // Spills or drops the retained entries that are in memory.
  void evict_retained_entries();

  // See ReplicaHost::capture_state().
  void request_capture(ClusterTime time, CaptureCallback on_done);

  bool needs_snapshot(const SnapshotMetadata& snapshot) const;
  bool is_checkpointing() const { return checkpointing_bytes_ > 0; }
  // False while background work reads or writes the replica's records.
  bool is_store_idle() const { return !is_store_busy_; }
  // Replaces the replica's data by the staged `snapshot`. Requires the two conditions above.
  void install_snapshot(const SnapshotMetadata& snapshot, Task on_installed);
  void mark_damaged(const Status& cause);

  void set_member_hint(std::vector<NodeId> nodes);
  bool reconfigure(std::span<const NodeId> voters, uint64_t placement_version);
  // See Raft::suspend_voter().
  void suspend_voters(absl::FunctionRef<bool(NodeId)> is_absent);
  Status transfer_leadership(NodeId node);
  void stop_serving();
  void override_restart_rule();
  void replace_lost_voter(NodeId node) { raft_.replace_lost_voter(node, record_.member_hint); }
  GroupStatus get_status() const;

 private:
  // What the loss of a group's spilled entries costs: nothing unless the replica comes to lead, one
  // snapshot, or a repeated snapshot.
  enum class SpillPriority { kFollower, kLeader, kSnapshotRecipient };

  void create_record();
  void flush_new_record();
  void continue_installation(const std::shared_ptr<SnapshotInstaller>& installer,
                             const SnapshotMetadata& snapshot, Task on_installed);
  void load_at_startup();
  void load_state_machine(bool is_after_snapshot = false);
  void start_state_machine(StatusOr<std::unique_ptr<StateMachine>> state_machine,
                           bool is_after_snapshot);
  bool can_start_checkpoint() const;
  bool can_append_entries(std::span<const RaftEntry> entries);
  void finish_checkpoint(const Status& status, const SnapshotMetadata& checkpoint, Task on_written);
  LogIndex get_retention_index(LogIndex checkpoint_index) const;
  void update_snapshot_recipients();
  void compact_log();
  bool is_spill_useful() const;
  SpillPriority get_spill_priority() const;
  bool reclaim_spill_capacity();
  bool try_spill_retained_entries();
  void drop_spilled_entries(std::string_view reason);
  // `reason` is logged if a snapshot's recipient needs one of the entries.
  void drop_entries_through(LogIndex index, std::string_view reason);
  void advance_capture();
  void rewrite_log_after(LogIndex index);
  bool is_disk_slow() const;
  void give_up_leadership();
  void request_snapshot();
  bool has_remote_leader() const;
  std::vector<NodeId> list_followers() const;
  LogIndex get_checkpoint_index() const { return record_.checkpoint.position.index; }

  // Runs `work` with exclusive access to the replica's records.
  template <typename Work, typename OnDone>
  void run_store_work(BackgroundQueue queue, Work work, OnDone on_done) {
    is_store_busy_ = true;
    scope_.run_in_background(queue, std::move(work),
                             [this, on_done = std::move(on_done)](auto result) mutable {
                               is_store_busy_ = false;
                               if (host_.find_group(shard_) == this) on_done(std::move(result));
                             });
  }

  ReplicaHostContext& host_;
  SnapshotSender& snapshot_sender_;
  const ShardId shard_;
  ReplicaRecord record_;  // as last written to the store
  RaftHardState hard_state_;
  Raft raft_;
  RaftOutput output_;
  GroupLogWriter log_writer_;
  LogSpill spill_{host_, shard_, raft_, [this] { drop_spilled_entries("the spill file failed"); }};
  // Entries that a member lacks were dropped, so it needs a snapshot in any case.
  bool has_dropped_needed_entries_ = false;
  LogUsage log_usage_;  // as last reported
  size_t checkpointing_bytes_ = 0;

  // The followers to which snapshot_retained_log_bytes applies, each with an index that is not
  // after its snapshot.
  std::map<NodeId, LogIndex> snapshot_recipients_;

  // Until the record is flushed, recovery would ignore the replica's log, so Raft must not run.
  bool is_created_ = false;
  bool is_store_busy_ = false;
  bool is_damaged_ = false;
  uint32_t damage_count_ = 0;
  bool has_unreported_sync_ = false;
  bool is_preferred_bootstrap_member_ = false;
  std::optional<Term> resignation_term_;
  // While set, no entry with a later time is applied.
  std::optional<ClusterTime> capture_time_;
  CaptureCallback on_captured_;

  std::unique_ptr<StateMachineDriver> driver_;  // null until the state machine is loaded
  TaskScope scope_;
};

}  // namespace subspace
