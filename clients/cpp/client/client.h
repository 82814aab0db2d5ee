#pragma once

#include <functional>
#include <memory>

#include "client/client_listener.h"
#include "client/client_options.h"
#include "client/removal_detector.h"
#include "client/requests.h"
#include "client/subscriptions.h"
#include "client/view_mirror.h"
#include "common/prefetch.h"

namespace subspace {

// One login of a player or an operator, which outlives the failure of any node.
//
//   Client client(loop, network, {.addresses = {"127.0.0.1:7400"}, .token = token}, &listener);
//   client.send(warp, [](const v1::Reply& reply) { ... });
//
// Use it on the loop's thread only. Callbacks never run from within send(); they may call any
// method, but not destroy the client. Destroying it runs no handler or listener.
class Client final : private ClusterLink::Owner {
 public:
  // Starts logging in, and keeps trying until close() or a terminal error. `loop`, `network` and
  // `listener` must outlive the client.
  Client(EventLoop& loop, Network& network, ClientOptions options,
         ClientListener* listener = nullptr);

  // Sends a v1::Request or any of its kinds, such as v1::Dock or v1::CreateAccounts, and returns
  // the request id. Requests wait for a connection, and are retried until
  // ClientOptions::request_timeout. `on_reply` runs once. Any error but OUTCOME_UNKNOWN and an
  // operator's PARTLY_APPLIED means that the request had no effect. After 5 s without a connection,
  // an unsent update gets UNAVAILABLE once a later one has the same vessel and stamp.
  template <typename Message>
  uint64_t send(Message message, ReplyHandler on_reply = nullptr) {
    v1::Request request = make_request(std::move(message));
    return send_in_place(request, std::move(on_reply));
  }
  // The same for a caller that reuses `request`. Overwrites its request_id and update_number.
  uint64_t send_in_place(v1::Request& request, ReplyHandler on_reply = nullptr);

  // Disconnects and fails the unanswered requests. The login lasts until login_timeout_ms; send
  // v1::Logout to end it at once, which also closes the client.
  void close(const v1::Error& reason = {}) { on_terminal_error(reason); }

  bool is_connected() const { return link_.is_connected(); }
  bool is_closed() const { return close_reason_ != nullptr; }
  // Why the client closed, or else why its last connection failed.
  const v1::Error& get_last_error() const;
  // Of the current node. Empty while not connected.
  std::string_view get_address() const { return link_.get_address(); }
  // The newest list of nodes that the cluster has sent.
  const std::vector<std::string>& get_advertised_addresses() const {
    return link_.get_advertised_addresses();
  }
  size_t get_unanswered_count() const { return requests_.get_size(); }
  // A hint that a frame follows, which may answer the oldest request.
  void prefetch_oldest_request() const { prefetch_object(requests_.find_oldest()); }

  // The methods below are meaningful from the first Welcome on.

  // The newest Welcome.
  const v1::Welcome& get_welcome() const { return welcome_; }
  const v1::Settings& get_settings() const { return welcome_.settings(); }
  PlayerId get_player_id() const { return PlayerId(welcome_.player_id()); }
  const v1::Focus& get_focus() const { return subscriptions_.get_focus(); }
  // Requires ClientOptions::mirrors_view.
  const ViewMirror& get_view() const;

  // The newest time that the server stated.
  UniverseTime get_time() const { return clock_.get_stated_time(); }
  // get_time() extrapolated along the clock, for rendering. It overshoots a warp that ends early.
  UniverseTime estimate_time() const { return clock_.estimate_time(loop_.get_time()); }
  // The stamp for a Launch, Update or Separate. It is not later than the player's time when the
  // write reaches the server, and never decreases within an epoch. The exception is a stamp taken
  // after the application was paused while the player's time stood still: its write gets
  // INVALID_STAMP.
  UniverseTime get_stamp() { return clock_.issue_stamp(loop_.get_time()); }
  const Clock& get_clock() const { return clock_.get_clock(); }
  // As of get_time(). A warp's start delay counts as warping.
  bool is_warping() const { return clock_.is_warping(); }
  // The player's subspace once any warp has reached its stop_time.
  SubspaceId get_subspace() const { return clock_.get_subspace(); }
  // A Warp, StopWarp or Sync is unanswered. A Sync invalidates the stamps taken before its reply.
  bool is_clock_change_pending() const { return requests_.has_clock_change(); }

 private:
  const v1::Focus& prepare_login_focus() override { return subscriptions_.prepare_login_focus(); }
  bool has_unanswered_request() const override { return requests_.get_size() > 0; }
  Duration get_download_allowance() const override;
  void on_frame(const v1::ServerFrame& frame, MonotonicTime now) override;
  void on_frames_interrupted() override;
  void on_connection_lost(const v1::Error& reason) override;
  void on_terminal_error(const v1::Error& error) override;

  std::optional<v1::Error> check_request(const QueuedRequest& request) const;
  void accept_welcome(const v1::Welcome& welcome, bool is_new_epoch);
  void dispatch_frame(const v1::ServerFrame& frame, MonotonicTime now);
  void accept_reply(const v1::Reply& reply, MonotonicTime now);
  void report_removal(const v1::VesselVersion& removal);
  void drop_untracked_vessels();
  void finish_request(const v1::Reply& reply);
  void fail_request(const QueuedRequest& request, const v1::Error& cause);
  void fail_all_requests(const v1::Error& cause);
  void fail_overridden_requests();
  void fail_superseded_retries();
  void fail_replaced_requests(const std::function<bool(const QueuedRequest&)>& is_replaced);
  void fail_replaced_updates();
  void expire_requests(MonotonicTime now);
  void expire_requests_by_cluster_time();
  Milliseconds get_max_retry_age() const;
  Duration get_request_timeout() const;
  void schedule_flush();
  void flush_requests();
  void update_awaiting_answer();

  EventLoop& loop_;
  const ClientOptions options_;
  // Stands in for a missing listener, and for any listener after on_close().
  ClientListener null_listener_;
  ClientListener* listener_;

  v1::Welcome welcome_;
  // Empty before the first Welcome, and without ClientOptions::plans_flights.
  std::optional<SolarSystem> planning_system_;
  PlayerClock clock_;
  RequestQueue requests_;
  ClientSubscriptions subscriptions_;
  RemovalDetector removal_detector_;
  std::unique_ptr<ViewMirror> view_;
  uint64_t last_request_id_ = 0;
  uint64_t last_update_number_ = 0;
  bool is_flush_posted_ = false;
  std::unique_ptr<v1::Error> close_reason_;
  // Set from on_connection_lost() until the next Welcome.
  std::optional<MonotonicTime> connection_loss_time_;

  ClusterLink link_;
  DeadlineTimer flush_timer_;
  TaskScope tasks_;
};

}  // namespace subspace
