#pragma once

#include "deployment/local_cluster.h"
#include "fixture.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace subspace {

// Three `subspace node` processes, with real disks and TLS on loopback. Until it is restarted,
// each has a memory cap of 1 GiB.
class ProcessClusterTest : public EndToEndTest {
 protected:
  static constexpr Milliseconds kLoginTimeout = 6s;

  void SetUp() override;
  void TearDown() override;
  ClientRuntime get_runtime() override { return *runtime_; }
  ClientOptions make_client_options(const Identity& identity) override;

  TemporaryDirectory directory_;
  std::unique_ptr<LocalCluster> cluster_;
  std::optional<ClientRuntime> runtime_;
};

}  // namespace subspace
