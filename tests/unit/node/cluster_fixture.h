#pragma once

#include <memory>
#include <vector>

#include "harness/simulated_cluster.h"
#include "support/sample_vessel.h"
#include "support/status_matchers.h"

namespace subspace {

// A ready cluster on which several players keep launching vessels.
class LoadedCluster : public testing::TestWithParam<uint64_t> {
 protected:
  void start_cluster(SimulatedClusterOptions options = {});

  internal::ClusterStatus get_status() { return cluster_->get_status().value(); }
  [[nodiscard]] bool wait_for_status(bool (*predicate)(const internal::ClusterStatus&));
  [[nodiscard]] bool wait_until_healthy();

  // From now on, updates `max_view_gap_` with the feeds of `node`, which must keep running.
  void sample_view_gap(NodeId node, Duration gap = {});

  // Stops the load, and expects each player to own exactly the vessels that were acknowledged.
  void verify_launches();

  Simulation simulation_{GetParam()};
  std::unique_ptr<SimulatedCluster> cluster_;
  Duration max_write_latency_{};
  Duration max_view_gap_{};

 private:
  struct Player {
    std::unique_ptr<BlockingClient> client;
    std::vector<uint64_t> vessel_ids;
  };

  void launch_vessel(Player& player);

  std::vector<Player> players_;
  bool is_load_running_ = true;
  int pending_count_ = 0;
};

}  // namespace subspace
