#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/admission_control.h"
#include "gateway/client_connection.h"
#include "gateway/shard_health.h"

namespace subspace {

// A node's client connections: admits logins, and steers players to the node that serves them best.
// It is used on the event loop.
class Gateway final : private ClientConnection::Owner {
 public:
  Gateway(const GatewayDependencies& dependencies, NodeId local_node, const GatewayOptions& options,
          Callback<double()> get_pressure);

  // Takes over a connection from any client listener.
  void accept_connection(std::unique_ptr<Connection> transport);

  // The client addresses of all nodes that are neither draining nor fenced. Each client is told
  // some.
  void set_cluster_addresses(std::vector<std::string> addresses);
  // By shard: the node that will lead it once the cluster has settled.
  void set_preferred_leaders(std::vector<NodeId> leaders) {
    preferred_leaders_ = std::move(leaders);
  }
  // A draining gateway sends its players to other nodes.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }

  // Suggests `address` to up to `player_count` players that have not moved recently.
  void redirect_players(std::string_view address, size_t player_count);

  const GatewayStatistics& get_statistics() const { return context_.statistics; }

 private:
  struct Client {
    std::unique_ptr<ClientConnection> connection;
    // Players only.
    std::optional<ShardId> shard;
    MonotonicTime next_redirect_time;
  };

  void on_login(ClientConnection& connection, const v1::Login& login) override;
  void on_closed(ClientConnection& connection) override;

  Refusal check_login(const v1::Login& login) const;
  void admit_player(ClientConnection& connection, PlayerId player, const v1::Login& login);
  // Empty if the players of `shard` should stay on this node.
  std::string_view choose_redirect_address(ShardId shard) const;

  bool has_preferred_leader(ShardId shard) const;

  void disconnect_unreachable_clients();
  void suggest_redirects();
  // Returns false if the client's leader must not get another player yet.
  bool visit_for_redirect(Client& client);
  bool try_redirect(Client& client, std::string_view address);

  GatewayContext context_;
  const NodeId local_node_;
  AdmissionControl admission_;
  ShardHealth shard_health_;
  bool is_draining_ = false;
  std::vector<NodeId> preferred_leaders_;
  // Consecutive samples in which some shard was unreachable.
  uint64_t outage_sample_count_ = 0;
  std::map<uint64_t, Client> clients_;
  uint64_t next_client_id_ = 1;
  // By leader: when the next player may be sent there.
  std::map<NodeId, MonotonicTime> next_redirect_times_;
  // The last client that suggest_redirects() visited.
  uint64_t redirect_cursor_ = 0;
  Timer maintenance_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
