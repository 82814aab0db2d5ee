#include "process_fixture.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {
namespace {

class ReadinessTest : public ProcessClusterTest {
 protected:
  void adjust_options(LocalClusterOptions& options) override {
    options.nodes.resize(5);
    options.settings.set_shard_count(5);
  }

  Status request_path(NodeId node, const std::string& path) {
    return cluster_->get_directory().make_admin_client(node).send_request("GET", path).status();
  }
};

TEST_F(ReadinessTest, ShardThatIsLostElsewhereFailsNoProbe) {
  const auto topology = cluster_->get_directory()
                            .make_admin_client(NodeId(1))
                            .get_message<internal::Topology>("/v1/cluster/topology")
                            .value();
  const auto& replicas = topology.placements(0).nodes();
  const NodeId last_replica(replicas[2]);
  cluster_->kill_node(NodeId(replicas[0]));
  cluster_->kill_node(NodeId(replicas[1]));
  for (const NodeId node : cluster_->list_nodes()) {
    if (cluster_->get_pid(node) == 0) continue;
    EXPECT_TRUE(poll_until([&] { return !request_path(node, "/v1/cluster/ready").ok(); }));
    EXPECT_TRUE(poll_until([&] { return request_path(node, "/readyz").ok(); }))
        << request_path(node, "/readyz");
  }

  // A node that reaches no shard at all must get no players.
  for (const NodeId node : cluster_->list_nodes()) {
    if (node != last_replica) cluster_->kill_node(node);
  }
  EXPECT_TRUE(poll_until([&] { return !request_path(last_replica, "/readyz").ok(); }));
}

}  // namespace
}  // namespace subspace
