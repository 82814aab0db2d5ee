#pragma once

#include <memory>
#include <string>

#include "client/failover_policy.h"
#include "client/node_connection.h"
#include "common/task_scope.h"

namespace subspace {

// Keeps a client logged in at some node: logins, redirects, keepalives and reconnection.
class ClusterLink final : private NodeConnection::Owner {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // The focus for a Login that is about to be sent.
    virtual const v1::Focus& prepare_login_focus() = 0;
    virtual bool has_unanswered_request() const = 0;
    // How long the reply to a request in flight may take to arrive, once it has begun to.
    virtual Duration get_download_allowance() const = 0;
    // A frame with a Welcome starts a new connection; no frame of an earlier one follows it.
    virtual void on_frame(const v1::ServerFrame& frame, MonotonicTime now) = 0;
    // The active connection has ended, even if a move is about to replace it.
    virtual void on_frames_interrupted() = 0;
    virtual void on_connection_lost(const v1::Error& reason) = 0;
    virtual void on_terminal_error(const v1::Error& error) = 0;
  };

  // Starts connecting in a posted task.
  ClusterLink(EventLoop& loop, Network& network, const ClientOptions& options, Owner& owner);

  bool is_connected() const { return active_ != nullptr; }
  std::string_view get_address() const;
  const std::vector<std::string>& get_advertised_addresses() const {
    return policy_.get_advertised_addresses();
  }
  const v1::Error& get_last_error() const { return last_error_; }

  // Both require is_connected().
  void send_frame(std::string_view bytes) { active_->send_frame(bytes); }
  void set_awaiting_answer(bool is_awaiting);

  // Call when a request is waiting for a connection.
  void end_idle_delay();
  void close();

 private:
  void on_frame(NodeConnection& connection, const v1::ServerFrame& frame) override;
  void on_failure(NodeConnection& connection, const v1::Error& reason) override;
  void on_stall() override;

  void start_login_at_any_node(bool declines_redirect);
  void start_login(const std::string& address, bool declines_redirect, bool may_race = false);
  void follow_login_redirect(const std::string& address);
  void recover_from_failure(const v1::Error& reason, Duration connection_age);
  bool is_token_fresh() const;
  // Then repeats the move to `move_address`, unless that is empty.
  void refresh_token(std::string move_address = {});
  void check_deadlines(Duration lateness);
  void check_silence(NodeConnection* connection, Duration lateness);
  bool can_add_attempt(const NodeConnection& connection) const;
  void add_attempt(NodeConnection& connection);
  Duration get_silence_timeout(const NodeConnection& connection) const;
  void schedule_check();

  EventLoop& loop_;
  Network& network_;
  const ClientOptions& options_;
  Owner& owner_;
  FailoverPolicy policy_;

  uint64_t client_id_;
  uint64_t login_id_ = 0;
  std::string routing_hint_;
  uint64_t connection_count_ = 0;
  // Empty until ClientOptions::token has been replaced.
  std::string refreshed_token_;
  // No Welcome has followed the last refresh, so a refusal of the fresh token is final.
  bool is_token_unproven_ = false;
  std::optional<MonotonicTime> token_refresh_time_;
  Duration keepalive_interval_{};
  // Of the last connection that was welcomed; at first a guess.
  Duration handshake_time_ = 1s;
  bool has_declined_redirect_ = false;
  // The owner has had a Welcome, and no on_connection_lost() since.
  bool is_reported_connected_ = false;
  bool is_closed_ = false;
  v1::Error last_error_;

  // `active_` has received its Welcome and `candidate_` is waiting for one. Both exist during a
  // move.
  std::unique_ptr<NodeConnection> active_;
  std::unique_ptr<NodeConnection> candidate_;
  std::optional<MonotonicTime> welcome_time_;
  MonotonicTime reconnect_time_ = kNoDeadline;
  // The part of the wait until `reconnect_time_` that a request cancels.
  Duration idle_delay_{};
  DeadlineTimer timer_;
  TaskScope tasks_;
};

}  // namespace subspace
