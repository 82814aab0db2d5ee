// When a node may set a damaged store aside, and when it may delete it.
#include "cluster/placement.h"
#include "common/log.h"
#include "config/text_file.h"
#include "harness/simulated_cluster.h"
#include "server/data_directory.h"
#include "storage/posix_file_system.h"
#include "storage/whole_file.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {
namespace {

constexpr NodeId kNode{1};

class QuarantineTest : public testing::Test {
 protected:
  QuarantineTest() { set_log_level(LogLevel::kOff); }

  // Opens a data directory that has `topology`, but has lost its store.
  static Status open_without_store(const internal::Topology& topology) {
    const TemporaryDirectory directory;
    NodeConfig config;
    config.data_directory = directory.get_path();
    config.node.mesh.local_node = kNode;
    const auto files = open_posix_file_system(directory.get_path()).value();
    SUBSPACE_RETURN_IF_ERROR(
        replace_whole_file(*files, "topology", encode_topology_file(topology)));
    return open_node_store(config, *files).status();
  }

  Simulation simulation_{1};
  SimulatedCluster cluster_{simulation_};
};

TEST_F(QuarantineTest, StoreIsReplacedOnlyIfEveryGroupHasOtherCopies) {
  internal::Topology topology = cluster_.make_topology().value();
  SUBSPACE_EXPECT_OK(open_without_store(topology));

  internal::Placement& placement = *topology.mutable_placements(1);
  placement.add_arriving_nodes(2);
  placement.add_arriving_nodes(3);
  EXPECT_THAT(open_without_store(topology), FailsWith("CURRENT is missing"));
  placement.Clear();
  placement.add_nodes(kNode.value);
  EXPECT_THAT(open_without_store(topology), FailsWith("CURRENT is missing"));
}

TEST_F(QuarantineTest, ExpiredFilesStayUntilTheReplicasHaveCaughtUp) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "store.damaged-1";
  SUBSPACE_ASSERT_OK(write_text_file(file, "the last copy"));
  const auto survives_expiry = [&] {
    simulation_.run_for(20s);
    expire_damaged_files(*cluster_.find_node(kNode), directory.get_path(),
                         std::chrono::system_clock::now() + 1h);
    simulation_.run_for(1s);
    return std::filesystem::exists(file);
  };
  EXPECT_TRUE(survives_expiry());

  SUBSPACE_ASSERT_OK(cluster_.initialize());
  SUBSPACE_ASSERT_OK(cluster_.wait_until_ready());
  cluster_.kill_node(kNode);
  cluster_.kill_node(NodeId(3));
  cluster_.get_machine(kNode).get_disk().wipe();
  SUBSPACE_ASSERT_OK(cluster_.restart_node(kNode));
  EXPECT_TRUE(survives_expiry());

  SUBSPACE_ASSERT_OK(cluster_.restart_node(NodeId(3)));
  EXPECT_FALSE(survives_expiry());
}

}  // namespace
}  // namespace subspace
