#pragma once

#include "deployment/local_cluster.h"
#include "fixture.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {

// Three `subspace node` processes, with real disks and TLS on loopback. Each has a memory cap of
// 1 GiB, unless it is restarted in another way than by restart_node().
class ProcessClusterTest : public EndToEndTest {
 protected:
  static constexpr Milliseconds kLoginTimeout = 6s;

  void SetUp() override;
  void TearDown() override;
  ClientRuntime get_runtime() override { return *runtime_; }
  ClientOptions make_client_options(const Identity& identity) override;

  virtual void adjust_options(LocalClusterOptions& /*options*/) {}
  // Does not wait for the node.
  void restart_node(NodeId node);
  // `sample` is a metric's name without "subspace_", and its labels.
  double get_metric(NodeId node, const std::string& sample);

  TemporaryDirectory directory_;
  std::unique_ptr<LocalCluster> cluster_;
  std::optional<ClientRuntime> runtime_;
};

}  // namespace subspace
