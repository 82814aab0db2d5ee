#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "gateway/admission/admission_control.h"
#include "gateway/connection/client_connection.h"
#include "gateway/routing/loop_placement.h"
#include "gateway/routing/redirect_policy.h"
#include "gateway/routing/shard_health.h"

namespace subspace {

// One loop's client connections: admits logins, and steers players to the node and the loop that
// serve them best. It is used on that loop.
class Gateway final : private ClientConnection::Owner {
 public:
  // Without a `group`, the gateway gets no connections.
  Gateway(const GatewayDependencies& dependencies, NodeId local_node, const GatewayOptions& options,
          Callback<double()> get_pressure, GatewayGroup* group, size_t group_index);
  ~Gateway() override;

  // Takes over a connection from any client listener.
  void accept_connection(std::unique_ptr<Connection> transport);
  // Tells every client that the settings have changed from `previous`.
  void announce_settings(const v1::Settings& previous);

  // The client addresses of all nodes that are not draining, stopping or fenced. Each client is
  // told some.
  void set_cluster_addresses(std::vector<std::string> addresses);
  RedirectPolicy& get_redirect_policy() { return redirects_; }
  // A draining gateway sends its players to other nodes.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  // Players are redirected as in a drain, but those that do not follow are still served.
  void set_slow(bool is_slow) { is_slow_ = is_slow; }

  // A stopping gateway admits nobody.
  void set_stopping() { is_stopping_ = true; }
  // Suggests another node to the next `player_count` players, and disconnects those that have not
  // followed an earlier suggestion. Call it periodically after set_stopping().
  void hand_over_players(size_t player_count);
  // False if no other node could take a player.
  bool can_hand_over_players() const { return !context_.addresses.empty(); }

  const GatewayContext& get_context() const { return context_; }
  const GatewayStatistics& get_statistics() const { return context_.statistics; }

 private:
  struct Client {
    std::unique_ptr<ClientConnection> connection;
    // Players only.
    std::optional<ShardId> shard;
    PlayerId player;
    uint64_t hinted_crew_key = 0;
    MonotonicTime next_redirect_time;
    MonotonicTime exit_deadline = MonotonicTime::max();
  };

  struct HeldLogin {
    uint64_t client_id;
    Identity identity;
    v1::Login login;
  };

  // What a closed connection's transport is still trying to send.
  struct LingeringOutput {
    LingeringOutput(BufferAdmission& admission, MonotonicTime time)
        : reservation(admission, BufferPool::kOutput), end_time(time) {}

    BufferAdmission::Reservation reservation;
    MonotonicTime end_time;
  };

  void on_login(ClientConnection& connection, const v1::Login& login) override;
  void on_closed(ClientConnection& connection) override;

  Client& add_client(std::unique_ptr<Connection> transport);
  Refusal check_login(const v1::Login& login) const;
  // `affinity` is empty until it has been looked up.
  void admit_player(ClientConnection& connection, const Identity& identity, const v1::Login& login,
                    const std::optional<Affinity>& affinity);
  void resume_held_logins();
  // Returns false if the connection cannot change its loop.
  bool move_login(ClientConnection& connection, const Identity& identity, const v1::Login& login,
                  const Affinity& affinity, size_t loop_index);
  void start_player_session(ClientConnection& connection, const Identity& identity,
                            const v1::Login& login, const std::optional<Affinity>& affinity);
  GatewayGroup::Member& get_group_member() { return group_->get_member(group_index_); }
  static RedirectPolicy::Player describe_player(const Client& client) {
    return {client.player, *client.shard, client.connection->find_affinity()};
  }

  void update_byte_budgets();
  // With `is_paced`, the error states when to retry.
  void disconnect_unreachable_player(ClientConnection& connection, ShardId shard, bool is_paced,
                                     bool is_reconnection);
  void disconnect_unreachable_clients();
  void suggest_redirects();
  // The number of further players that a slow node may redirect now.
  int update_exit_window();
  bool is_shedding_players() const { return is_draining_ || is_slow_; }
  // Returns false if the client's next node must not get another player yet.
  bool visit_for_redirect(Client& client);
  // The same for the loops of this node.
  bool suggest_other_loop(Client& client, const Affinity& affinity);

  GatewayContext context_;
  RedirectPolicy redirects_;
  const NodeId local_node_;
  GatewayGroup* const group_;
  const size_t group_index_;
  // Empty unless the group has several loops.
  std::optional<LoopPlacement> loop_placement_;
  MonotonicTime next_loop_move_time_;
  Callback<double()> get_pressure_;
  AdmissionControl admission_;
  ShardHealth shard_health_;
  bool is_draining_ = false;
  bool is_slow_ = false;
  bool is_stopping_ = false;
  // By client: when a player that was told of the stop is disconnected.
  std::deque<std::pair<uint64_t, MonotonicTime>> handover_deadlines_;
  // By client: when a player that was redirected from this slow node leaves the exit window.
  std::vector<std::pair<uint64_t, MonotonicTime>> pending_exits_;
  // The last client that hand_over_players() visited.
  uint64_t handover_cursor_ = 0;
  // Consecutive samples in which some shard was unreachable.
  uint64_t outage_sample_count_ = 0;
  std::map<uint64_t, Client> clients_;
  // The reconnections that wait while ShardHealth::is_starting().
  std::deque<HeldLogin> held_logins_;
  std::deque<LingeringOutput> lingering_outputs_;
  uint64_t next_client_id_ = 1;
  // The last client that suggest_redirects() visited.
  uint64_t redirect_cursor_ = 0;
  // The clients for which visit_for_redirect() has returned false. Each sample visits them again.
  std::set<uint64_t> postponed_moves_;
  Timer maintenance_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
