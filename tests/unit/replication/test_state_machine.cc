#include "unit/replication/test_state_machine.h"

#include <gtest/gtest.h>

namespace subspace {

StatusOr<std::unique_ptr<StateMachine>> TestStateMachine::load(ShardId shard,
                                                               const KeyValueReader& store,
                                                               ShardHistory& history,
                                                               TestStateMachine*& registration) {
  auto machine = std::make_unique<TestStateMachine>(shard, history, registration);
  for (uint64_t index = 0;; ++index) {
    SUBSPACE_ASSIGN_OR_RETURN(auto command, store.get(get_table(index), make_key(shard, index)));
    if (!command) return machine;
    EXPECT_EQ(*command, history.commands.at(index));
    machine->commands_.push_back(*std::move(command));
  }
}

TestStateMachine::~TestStateMachine() {
  if (replica_) registration_ = nullptr;
}

Table TestStateMachine::get_table(uint64_t command_index) {
  return static_cast<Table>(1 + command_index % (kTableCount - 1));
}

std::string TestStateMachine::make_key(ShardId shard, uint64_t command_index) {
  std::string key = make_shard_prefix(shard);
  append_big_endian(key, command_index);
  return key;
}

void TestStateMachine::start(Replica& replica, LogIndex index, ClusterTime time) {
  EXPECT_EQ(std::exchange(registration_, this), nullptr);
  replica_ = &replica;
  index_ = index;
  time_ = time;
  checkpointed_count_ = commands_.size();
}

Status TestStateMachine::apply(LogIndex index, ClusterTime time,
                               std::span<const std::string_view> commands) {
  SUBSPACE_RETURN_IF_ERROR(apply_error_);
  EXPECT_EQ(index.value, std::exchange(index_, index).value + 1);
  EXPECT_GE(time.value, std::exchange(time_, time).value);
  for (const std::string_view command : commands) {
    if (commands_.size() == history_.commands.size()) record_new_command(command);
    EXPECT_EQ(command, history_.commands[commands_.size()]) << "shard " << shard_.value;
    commands_.emplace_back(command);
  }
  return absl::OkStatus();
}

void TestStateMachine::record_new_command(std::string_view command) {
  history_.commands.emplace_back(command);
  ByteReader reader(command);
  uint64_t& applied_count = history_.applied_counts.at(reader.read_varint());
  EXPECT_EQ(reader.read_varint(), applied_count++);
}

void TestStateMachine::on_role_change() {
  if (!replica_->is_leader()) return;
  EXPECT_TRUE(replica_->is_serving());
  leadership_ = history_.applied_counts.size();
  history_.applied_counts.push_back(0);
  proposed_count_ = 0;
}

Checkpoint TestStateMachine::begin_checkpoint() {
  EXPECT_FALSE(std::exchange(is_checkpoint_running_, true));
  WriteBatch changes;
  for (size_t& index = checkpointed_count_; index < commands_.size(); ++index) {
    changes.put(get_table(index), make_key(shard_, index), commands_[index]);
  }
  return {.encode =
              [changes = std::move(changes), shard = shard_](const KeyValueReader& store,
                                                             WriteBatch& batch) {
                batch = changes;
                // Real checkpoints read earlier ones, and so can encounter corruption.
                return store.get(get_table(0), make_key(shard, 0)).status();
              },
          .on_written = [this] { is_checkpoint_running_ = false; }};
}

bool TestStateMachine::propose_command(size_t padding_bytes) {
  std::string command;
  append_varint(command, leadership_);
  append_varint(command, proposed_count_);
  command.append(padding_bytes, 'x');
  if (!replica_->propose(command)) return false;
  ++proposed_count_;
  return true;
}

void TestStateMachine::check_read_barrier(Callback<void(bool)> on_done) {
  replica_->pass_read_barrier([this, expected_count = history_.commands.size(),
                               on_done = std::move(on_done)](bool has_passed) mutable {
    EXPECT_TRUE(!has_passed || commands_.size() >= expected_count);
    on_done(has_passed);
  });
}

}  // namespace subspace
