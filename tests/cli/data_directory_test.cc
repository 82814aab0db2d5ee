// Restarts and restores with damaged files or changed options.
#include <fstream>

#include <absl/strings/match.h>

#include "cli/cli_fixture.h"
#include "config/text_file.h"
#include "support/sample_vessel.h"

namespace subspace {
namespace {

class DataDirectoryTest : public Cli {
 protected:
  static constexpr NodeId kNode{1};

  // Starts a cluster, and launches `vessel` in it.
  void start_cluster(size_t node_count) {
    LocalClusterOptions options{.directory = get_path("cluster"), .program = SUBSPACE_PROGRAM};
    options.nodes.resize(node_count);
    options.settings.set_shard_count(2);
    options.settings.set_max_chat_bytes(100);
    cluster = LocalCluster::open(options).value();
    SUBSPACE_ASSERT_OK(cluster->start());
    vessel = connect_player(cluster->get_directory())->launch(make_landed_vessel()).value();
  }

  std::filesystem::path get_data_path(const std::string& name) const {
    return get_path("cluster/node1/data/" + name);
  }

  // Moves the entries whose names start with `prefix`.
  static void move_entries(const std::filesystem::path& source, const std::string& prefix,
                           const std::filesystem::path& destination) {
    std::filesystem::create_directories(destination);
    for (const auto& entry : std::filesystem::directory_iterator(source)) {
      const std::string name = entry.path().filename();
      if (name.starts_with(prefix)) std::filesystem::rename(entry.path(), destination / name);
    }
  }

  void flip_bit(const std::string& name) const {
    std::fstream file(get_data_path(name), std::ios::in | std::ios::out | std::ios::binary);
    const auto byte = static_cast<char>(file.get() ^ 1);
    ASSERT_TRUE(file.seekp(0).put(byte));
  }

  void expect_start_to_fail(const std::string& text) {
    EXPECT_THAT(cluster->start(), FailsWith(text));
    cluster->kill_node(kNode);
  }

  void expect_start_to_recover_vessel() {
    SUBSPACE_ASSERT_OK(cluster->start());
    EXPECT_TRUE(connect_player(cluster->get_directory())->get_vessel(vessel).ok());
  }

  std::unique_ptr<LocalCluster> cluster;
  VesselId vessel;
};

TEST_F(DataDirectoryTest, SingleNodeNamesAMissingFileAndKeepsItsData) {
  start_cluster(1);
  for (const std::filesystem::path name : {"store/CURRENT", "store/MANIFEST", "store", "log-"}) {
    SCOPED_TRACE(name);
    cluster->stop_node(kNode);
    const std::filesystem::path parent = get_data_path(name.parent_path());
    move_entries(parent, name.filename(), get_path("saved"));
    expect_start_to_fail(name);
    expect_start_to_fail("or restore a backup");
    move_entries(get_path("saved"), "", parent);
    expect_start_to_recover_vessel();
  }
}

TEST_F(DataDirectoryTest, PeersReplaceAStoreThatLacksAFile) {
  start_cluster(3);
  for (const char* prefix : {"CURRENT", "MANIFEST"}) {
    cluster->stop_node(kNode);
    move_entries(get_data_path("store"), prefix, get_path("saved"));
    expect_start_to_recover_vessel();
  }
  EXPECT_TRUE(std::filesystem::exists(get_data_path("store.damaged-2/CURRENT")));
}

TEST_F(DataDirectoryTest, CorruptBlockOfSeveralShardsCostsAtMostOneExit) {
  start_cluster(3);
  cluster->stop_node(kNode);
  int damaged_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(get_data_path("store"))) {
    // The properties of a table file end the key rocksdb.column.family.name with the table's name.
    if (entry.path().extension() != ".sst" ||
        !absl::StrContains(read_text_file(entry).value(), "namestate"))
      continue;
    flip_bit("store" / entry.path().filename());
    ++damaged_count;
  }
  ASSERT_GT(damaged_count, 0);
  if (!cluster->start().ok()) {
    EXPECT_TRUE(std::filesystem::exists(get_data_path("store/CORRUPT")));
    cluster->kill_node(kNode);
  }
  expect_start_to_recover_vessel();
}

TEST_F(DataDirectoryTest, TopologyIsRepairedFromItsCopy) {
  start_cluster(1);
  for (const char* name : {"topology", "topology.copy", "topology"}) {
    cluster->kill_node(kNode);
    flip_bit(name);
    expect_start_to_recover_vessel();
  }
  cluster->kill_node(kNode);
  flip_bit("topology");
  flip_bit("topology.copy");
  expect_start_to_fail("the topology file of any running node");
}

TEST_F(DataDirectoryTest, NodeRefusesKeysThatCannotChange) {
  start_cluster(1);
  cluster->kill_node(kNode);
  std::vector<std::string>& overrides = cluster->get_node_options(kNode).config_overrides;
  overrides = {"node_id=2"};
  expect_start_to_fail("node_id 2 differs from 1");
  overrides = {"gateway_only=true"};
  expect_start_to_fail("gateway_only true differs from false");
  overrides = {"machine=rack7"};
  expect_start_to_fail(R"(machine "rack7" differs from "local1")");
  overrides.clear();
  expect_start_to_recover_vessel();
}

TEST_F(DataDirectoryTest, UpRefusesOptionsThatARestartCannotApply) {
  start_cluster(1);
  cluster.reset();
  const auto restart_with = [&](const std::string& option) {
    return run_program({"cluster", "up", "--cluster", get_path("cluster"), option}).status();
  };
  EXPECT_THAT(restart_with("--nodes=3"), FailsWith("--nodes 3 cannot change"));
  EXPECT_THAT(restart_with("--gateways=1"), FailsWith("--gateways 1 cannot change"));
  EXPECT_THAT(restart_with("--first-port=9000"), FailsWith("--first-port 9000 cannot change"));
  EXPECT_THAT(restart_with("--no-tls"), FailsWith("--no-tls cannot change"));
  EXPECT_THAT(restart_with("--setting=max_warp_rate=1000"),
              FailsWith("max_warp_rate 1000 differs from the universe's 100000"));
}

TEST_F(DataDirectoryTest, RestoreAppliesChangedSettings) {
  start_cluster(1);
  const std::string backup = get_path("backup");
  SUBSPACE_ASSERT_OK(run_on(*cluster, {"backup", "create", backup}).status());
  EXPECT_THAT(run_on(*cluster, {"backup", "restore", backup, "--setting=shard_count=3"}).status(),
              FailsWith("shard_count 3 differs from the universe's 2"));
  cluster.reset();

  const auto process =
      spawn_program({"cluster", "up", "--cluster", get_path("copy"), "--nodes=1", "--restore",
                     backup, "--setting=max_warp_rate=1000", "--setting=shard_count=2"},
                    get_path("up.log"));
  SUBSPACE_ASSERT_OK(wait_for_text(get_path("up.log"), "The cluster is ready."));
  const auto player = connect_player(ClusterDirectory::open(get_path("copy")).value());
  EXPECT_TRUE(player->get_vessel(vessel).ok());
  EXPECT_THAT(player->warp(1001).error().message(), testing::HasSubstr("max_warp_rate 1000"));
  EXPECT_EQ(player->log_in()->settings().max_chat_bytes(), 100);
}

}  // namespace
}  // namespace subspace
