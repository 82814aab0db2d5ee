#pragma once

#include "fixture.h"
#include "harness/simulated_cluster.h"
#include "support/status_matchers.h"

namespace subspace {

// Three production nodes in virtual time. The cluster starts on first use, so a test may change
// options_ before it creates a client.
class SimulatedClusterTest : public EndToEndTest {
 protected:
  SimulatedCluster& get_cluster() {
    if (!cluster_) {
      cluster_.emplace(simulation_, options_);
      SUBSPACE_EXPECT_OK(cluster_->initialize());
      SUBSPACE_EXPECT_OK(cluster_->wait_until_ready());
    }
    return *cluster_;
  }

  ClientRuntime get_runtime() override { return get_cluster().make_client_runtime(); }
  ClientOptions make_client_options(const Identity& identity) override {
    return get_cluster().make_client_options(identity);
  }

  BlockingClient& connect_to_node(const Identity& identity, size_t node_index) {
    ClientOptions options = make_client_options(identity);
    options.addresses = {options.addresses.at(node_index)};
    options.follows_redirects = options.uses_advertised_addresses = false;
    BlockingClient& client = create_client(std::move(options));
    EXPECT_GRANTED(client.log_in());
    return client;
  }

  SimulatedClusterOptions options_;
  Simulation simulation_;

 private:
  std::optional<SimulatedCluster> cluster_;
};

}  // namespace subspace
