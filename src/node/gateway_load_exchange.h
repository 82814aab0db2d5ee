#pragma once

#include <map>

#include "common/timer.h"
#include "node/node_context.h"
#include "subspace/internal/peer.pb.h"

namespace subspace {

// Tells every node the loads of the pool's members, which may have no links to each other. Each
// node polls the leader of shard 0, and includes its own load if it takes players. The leader
// answers with the loads that it has heard recently. All of it is soft state.
class GatewayLoadExchange final : private PeerHandler {
 public:
  // `get_load` is empty unless this node takes players as a member of the pool.
  GatewayLoadExchange(NodeContext& node, Callback<std::optional<internal::GatewayLoad>()> get_load,
                      Callback<void(const internal::GatewayLoads&)> on_loads);
  ~GatewayLoadExchange() override;

 private:
  struct Report {
    internal::GatewayLoad load;
    MonotonicTime time;
  };

  bool on_message(Endpoint sender, std::string_view bytes) override;
  Duration get_poll_interval() const;
  bool is_expired(MonotonicTime time) const;
  void send_poll();
  void answer_poll(NodeId sender, const internal::GatewayLoads& poll);

  NodeContext& node_;
  Callback<std::optional<internal::GatewayLoad>()> get_load_;
  Callback<void(const internal::GatewayLoads&)> on_loads_;
  MonotonicTime answer_time_;
  std::map<NodeId, Report> reports_;
  Timer timer_;
};

}  // namespace subspace
