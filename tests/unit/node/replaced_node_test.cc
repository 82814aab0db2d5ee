#include "tiering/object_names.h"
#include "unit/node/cluster_fixture.h"

namespace subspace {
namespace {

using ReplacedNode = LoadedCluster;

TEST_P(ReplacedNode, KeepsTheRegistrationOfItsSuccessor) {
  SimulatedClusterOptions options{.has_object_store = true};
  options.node.history.tiering.upload_interval = 2s;
  start_cluster(options);
  const NodeId node(3);
  const Incarnation successor{.number = UINT64_MAX, .boot_id = 1};
  NodeContext& peer = cluster_->find_node(NodeId(1))->get_context();
  peer.mesh.get_processes().record_incarnation(node, successor);
  simulation_.run_for(2s);
  ASSERT_THAT(cluster_->find_node(node)->check_membership(), FailsWith("another process"));

  const std::string name = make_cluster_prefix(peer.topologies.find_topology()->cluster_id()) +
                           make_registration_name(node, successor.boot_id);
  cluster_->get_bucket().objects[name] = "registered\n";
  simulation_.run_for(10s);
  EXPECT_TRUE(cluster_->get_bucket().objects.contains(name));
}

TEST_P(ReplacedNode, KeepsTheRegistrationOfItsSuccessorWhileItReachesNoPeer) {
  SimulatedClusterOptions options{.has_object_store = true};
  options.node.history.tiering.upload_interval = 2s;
  start_cluster(options);
  simulation_.get_network().isolate_host("node3");
  simulation_.run_for(20s);
  const std::string name =
      make_cluster_prefix(cluster_->find_node(NodeId(1))->find_topology()->cluster_id()) +
      make_registration_name(NodeId(3), /*boot_id=*/1);
  cluster_->get_bucket().objects[name] = "registered\n";
  simulation_.run_for(10s);
  EXPECT_TRUE(cluster_->get_bucket().objects.contains(name));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplacedNode, testing::Values(1));

}  // namespace
}  // namespace subspace
