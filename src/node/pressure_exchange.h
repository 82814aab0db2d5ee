#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "cluster/peer_network.h"
#include "common/timer.h"
#include "gateway/admission/admission_control.h"
#include "subspace/internal/topology.pb.h"

namespace subspace {

// Data nodes that are under pressure tell all nodes, several times a second. Silence means none.
class PressureExchange final : private PeerHandler {
 public:
  PressureExchange(EventLoop& loop, PeerNetwork& network,
                   std::function<double()> get_local_pressure);
  ~PressureExchange() override;

  void set_topology(const internal::Topology& topology);
  // The higher of this node's and the data nodes', which every player loads through scenes and
  // replication. Any loop may call it.
  double get_pressure() const {
    const double cluster_pressure = cluster_pressure_;
    return std::max(get_local_pressure_(), cluster_pressure);
  }

 private:
  struct Report {
    double pressure = 0;
    MonotonicTime expiry_time;
  };

  bool on_message(Endpoint sender, std::string_view message) override;
  void send_reports();
  void update_cluster_pressure();

  EventLoop& loop_;
  PeerNetwork& network_;
  std::function<double()> get_local_pressure_;
  // Empty on a gateway-only node.
  std::vector<NodeId> receivers_;
  size_t data_node_count_ = 0;
  std::map<NodeId, Report> reports_;
  std::atomic<double> cluster_pressure_ = 0;
  Timer timer_;
};

}  // namespace subspace
