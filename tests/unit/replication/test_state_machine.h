#pragma once

#include <map>
#include <string>
#include <vector>

#include "replication/state_machine.h"

namespace subspace {

class TestStateMachine;

// What any replica of one shard has ever applied. It survives every crash.
struct ShardHistory {
  std::vector<std::string> commands;
  // For each leadership, the number of its commands that have been applied.
  std::vector<uint64_t> applied_counts;
};

// A list of commands, stored across all tables. It fails the test if it diverges from `history`, if
// a leader's commands commit with a gap, or if the host breaks the StateMachine contract.
class TestStateMachine final : public StateMachine {
 public:
  // `registration` points to the state machine from its start until its destruction.
  static StatusOr<std::unique_ptr<StateMachine>> load(ShardId shard, const KeyValueReader& store,
                                                      ShardHistory& history,
                                                      TestStateMachine*& registration);
  TestStateMachine(ShardId shard, ShardHistory& history, TestStateMachine*& registration)
      : shard_(shard), history_(history), registration_(registration) {}
  ~TestStateMachine() override;

  static Table get_table(uint64_t command_index);
  static std::string make_key(ShardId shard, uint64_t command_index);

  void start(Replica& replica, LogIndex index, ClusterTime time) override;
  Status apply(LogIndex index, ClusterTime time,
               std::span<const std::string_view> commands) override;
  void on_role_change() override;
  bool needs_checkpoint() const override { return get_command_count() >= checkpointed_count_ + 25; }
  Checkpoint begin_checkpoint() override;

  bool propose_command(size_t padding_bytes = 40);
  // Fails the test if the barrier passes before everything that any replica has applied by now.
  void check_read_barrier(Callback<void(bool)> on_done);

  // Every later entry fails with `error`.
  void set_apply_error(Status error) { apply_error_ = std::move(error); }
  Replica& get_replica() const { return *replica_; }
  size_t get_command_count() const { return commands_.size(); }

 private:
  void record_new_command(std::string_view command);

  const ShardId shard_;
  ShardHistory& history_;
  TestStateMachine*& registration_;
  Replica* replica_ = nullptr;
  Status apply_error_;
  LogIndex index_;
  ClusterTime time_;
  std::vector<std::string> commands_;
  size_t checkpointed_count_ = 0;
  bool is_checkpoint_running_ = false;
  uint64_t leadership_ = 0;
  uint64_t proposed_count_ = 0;
};

}  // namespace subspace
