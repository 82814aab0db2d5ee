#pragma once

#include "common/buffer_trimmer.h"
#include "common/task_scope.h"
#include "raft/raft.h"
#include "replication/host_context.h"
#include "replication/read_barrier_queue.h"

namespace subspace {

// Connects one loaded state machine to its Raft group: batches its commands into entries, applies
// committed entries, and tracks its role and read barriers. It has the state machine's lifetime.
class StateMachineDriver final : public Replica {
 public:
  // `state_machine` was loaded from `checkpoint`.
  StateMachineDriver(ReplicaHostContext& host, ShardId shard, Raft& raft, const LogUsage& log_usage,
                     std::unique_ptr<StateMachine> state_machine,
                     const SnapshotMetadata& checkpoint);

  // After a snapshot, the replica announces a lag until its state machine has loaded. After a
  // restart it first waits, since all may be loading, and the first to finish would get every feed.
  void start(bool is_after_snapshot);
  // Tells the state machine and the router that the replica neither leads nor serves.
  void stop();
  // See ReplicaHost::stop_serving().
  void stop_serving() { can_serve_as_follower_ = false; }

  bool is_leader() const override { return leader_term_.has_value(); }
  bool is_serving() const override { return is_serving_; }
  bool propose(std::string_view command) override {
    return add_command(command, RoundCause::kCommand);
  }
  bool propose_update(std::string_view command) override {
    return add_command(command, RoundCause::kUpdate);
  }
  void set_idle_interval(Duration interval) override;
  void pass_read_barrier(Callback<void(bool)> on_done) override;
  void request_rebuild(const Status& cause) override;

  void on_tick();
  bool can_propose_entry() const;
  // Makes one entry of the commands accepted so far, if can_propose_entry().
  void propose_entry();
  // Returns the bytes applied, which exceed `max_bytes` by at most one entry.
  size_t apply_entries(size_t max_bytes, std::optional<ClusterTime> max_time);
  // False while no entry awaits its application.
  bool is_next_entry_after(ClusterTime time) const;
  void record_read_results(std::span<const RaftReadResult> results);
  void complete_read_barriers();
  bool needs_checkpoint() const { return state_machine_->needs_checkpoint(); }
  Checkpoint begin_checkpoint();

  LogIndex get_applied_index() const { return applied_position_.index; }
  ClusterTime get_applied_time() const { return applied_time_; }

 private:
  bool add_command(std::string_view command, RoundCause cause);
  bool is_term_current() const;
  // Does not wait for the next round.
  void propose_full_entry();
  Status apply_entry(const RaftEntry& entry);
  void update_lag();
  void update_role();
  void set_role(std::optional<Term> leader_term, bool is_serving);

  ReplicaHostContext& host_;
  const ShardId shard_;
  Raft& raft_;
  const LogUsage& log_usage_;

  LogPosition applied_position_;
  ClusterTime applied_time_;
  // A reloaded state machine must not serve an older state than its predecessor did.
  const LogIndex min_serving_index_;
  std::optional<Term> leader_term_;
  bool is_serving_ = false;
  bool can_serve_as_follower_ = true;

  std::string pending_commands_;  // length-prefixed, all accepted in leader_term_
  BufferTrimmer trimmer_;
  // From this tick on, loading counts as a lag.
  uint64_t load_deadline_tick_ = 0;
  bool is_entry_due_ = false;
  uint32_t idle_ticks_;
  uint64_t last_entry_tick_ = 0;
  std::vector<std::string_view> decoded_commands_;

  // Destroyed before the members that Replica's accessors read, and after its callbacks.
  std::unique_ptr<StateMachine> state_machine_;
  ReadBarrierQueue read_barriers_;
  TaskScope scope_;
};

}  // namespace subspace
