#include <gtest/gtest.h>

#include "common/log.h"
#include "harness/simulated_cluster.h"

namespace subspace {
namespace {

constexpr ShardId kShard{0};

// A cluster of one shard, whose only chat message is in the stores and not in memory.
class ChatRepairTest : public testing::Test {
 protected:
  static SimulatedClusterOptions make_options() {
    set_log_level(LogLevel::kOff);
    SimulatedClusterOptions options;
    options.settings.set_shard_count(1);
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.initialize().ok() && cluster_.wait_until_ready().ok());
    channel_.set_name("general");
    ASSERT_TRUE(cluster_.connect_player(PlayerId(1))->send_chat(channel_, "hello").ok());
    simulation_.run_for(30s);
    for (const NodeId node : cluster_.list_nodes()) ASSERT_TRUE(cluster_.restart_node(node).ok());
    simulation_.run_for(30s);

    const NodeId leader =
        cluster_.find_node(NodeId(1))->get_context().router.find_leader(kShard).value();
    leader_machine_ = &cluster_.get_machine(leader);
    const auto cursor = leader_machine_->get_store().create_cursor(Table::kChat);
    cursor->seek_at_or_after(make_shard_prefix(kShard));
    ASSERT_TRUE(cursor->is_valid());
    key_ = cursor->get_key();
    original_value_ = cursor->get_value();
  }

  void expect_read_to_repair_record() {
    const Result<v1::ChatResult> page = cluster_.connect_player(PlayerId(1))->read_chat(channel_);
    ASSERT_TRUE(page.ok());
    ASSERT_EQ(page.value().messages_size(), 1);
    EXPECT_EQ(page.value().messages(0).text(), "hello");
    simulation_.run_for(30s);
    EXPECT_EQ(leader_machine_->get_store().get(Table::kChat, key_).value_or(""), original_value_);
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_, make_options()};
  v1::Channel channel_;
  SimulatedMachine* leader_machine_ = nullptr;
  std::string key_;
  std::string original_value_;
};

TEST_F(ChatRepairTest, RecordThatFailsItsChecksumRebuildsTheReplica) {
  ASSERT_TRUE(leader_machine_->get_disk().corrupt_record(Table::kChat, key_));
  expect_read_to_repair_record();
}

TEST_F(ChatRepairTest, MalformedRecordRebuildsTheReplica) {
  WriteBatch batch;
  batch.put(Table::kChat, key_, "\xff");
  ASSERT_TRUE(leader_machine_->get_store().write(batch).ok());
  expect_read_to_repair_record();
}

}  // namespace
}  // namespace subspace
