// Which versions and definitions remain after a change of the retention, and after cleanup.

#include <gtest/gtest.h>

#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

constexpr VesselId kVessel{1};

class RetentionTest : public testing::Test {
 protected:
  RetentionTest() {
    get_shard().append(std::make_shared<Version>(
        generator.make_launch(kVessel, generator.generate_orbit(kEarth, UniverseTime()), {})));
  }

  ShardHistory& get_shard() { return *node.shards[0]; }

  void append_coast(int update_count) {
    for (; update_count > 0; --update_count) {
      const VersionPtr head = get_shard().find_head(kVessel);
      get_shard().append(std::make_shared<Version>(generator.make_update(
          *head, generator.continue_motion(head->motion, head->stamp + 200ms))));
    }
  }

  void change_definition(char hash_byte) {
    const VersionPtr head = get_shard().find_head(kVessel);
    v1::VesselAttributes attributes;
    attributes.set_definition_hash(std::string(32, hash_byte));
    get_shard().store_definition(attributes.definition_hash(), "craft");
    get_shard().append(std::make_shared<Version>(VersionGenerator::make_event(
        *head, v1::WRITE_KIND_CHANGE_DEFINITION, head->stamp + 200ms, {}, attributes)));
  }

  // Gives the checkpoint and the expiry of files their chances to drop something.
  void advance_to(Milliseconds log_time) {
    node.set_log_time(ClusterTime() + log_time);
    node.checkpoint_all();
    node.simulation.run_for(1min);
  }

  size_t count_versions() { return node.read_versions({kVessel}).value().versions.size(); }

  void expect_definitions_of_all_versions() {
    const VersionRange range = node.read_versions({kVessel}).value();
    for (const VersionPtr& version : range.versions) {
      const std::string hash = version->attributes->decode().definition_hash();
      ASSERT_TRUE(hash.empty() || node.read_definition(kVessel, hash).ok())
          << "sequence " << version->sequence;
    }
  }

  HistoryNode node{1, {.shard_count = 1, .exact_retention = 30s, .cleanup_record_limit = 4}};
  VersionGenerator generator{1};
};

TEST_F(RetentionTest, RaisedRetentionAppliesToAnIdleVessel) {
  append_coast(50);
  advance_to(0s);
  node.set_exact_retention(1h);
  advance_to(59min);
  EXPECT_EQ(count_versions(), 51);
  advance_to(60min);
  EXPECT_EQ(count_versions(), 2);
}

TEST_F(RetentionTest, UnlimitedRetentionKeepsEarlierDetailAndAddsNone) {
  append_coast(50);
  advance_to(0s);
  const size_t detail_chunk_count = node.list_keys(Table::kDetail).size();
  node.set_exact_retention(-1ms);
  node.restart_process();
  append_coast(50);
  advance_to(1s);
  advance_to(24h);
  EXPECT_EQ(count_versions(), 101);
  EXPECT_EQ(node.list_keys(Table::kDetail).size(), detail_chunk_count);
}

TEST_F(RetentionTest, ExpiredVersionsDoNotReturnAfterARaiseOrARestart) {
  append_coast(50);
  advance_to(0s);
  advance_to(40s);
  ASSERT_EQ(count_versions(), 2);
  node.set_exact_retention(1h);
  EXPECT_EQ(count_versions(), 2);
  node.restart_process();
  advance_to(41s);
  EXPECT_EQ(count_versions(), 2);
}

TEST_F(RetentionTest, DetailDoesNotOutliveItsDefinition) {
  for (const char hash_byte : {'a', 'b'}) {
    change_definition(hash_byte);
    append_coast(20);
  }
  advance_to(0s);
  get_shard().set_cleanup_floor(get_shard().find_head(kVessel)->stamp - 1s);
  for (int round = 0; round < 3; ++round) advance_to(1s);
  EXPECT_FALSE(node.read_definition(kVessel, std::string(32, 'a')).ok());
  expect_definitions_of_all_versions();
  EXPECT_EQ(count_versions(), 21);
}

TEST_F(RetentionTest, KeyframesDoNotOutliveTheirDefinitionWhileCleanupHasABacklog) {
  node.set_exact_retention(-1ms);
  for (const char hash_byte : {'a', 'b'}) {
    change_definition(hash_byte);
    append_coast(1500);
  }
  advance_to(0s);
  get_shard().set_cleanup_floor(get_shard().find_head(kVessel)->stamp);
  for (int round = 0; round < 20; ++round) {
    advance_to(1s);
    ASSERT_NO_FATAL_FAILURE(expect_definitions_of_all_versions());
  }
  EXPECT_FALSE(node.read_definition(kVessel, std::string(32, 'a')).ok());
}

}  // namespace
}  // namespace subspace
