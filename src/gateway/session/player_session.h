#pragma once

#include <list>
#include <memory>
#include <optional>

#include "common/hash_map.h"
#include "gateway/chat/joined_channels.h"
#include "gateway/reads/host_reader.h"
#include "gateway/reads/read_queue.h"
#include "gateway/session/own_update.h"
#include "gateway/session/sync_queue.h"

namespace subspace {

// A player's connection. It routes each request to the shard link, the viewer or one of the queues,
// and gathers their output into frames.
class PlayerSession final : public Session, private PlayerListener, private ViewerHost {
 public:
  PlayerSession(GatewayContext& context, ClientConnection& connection, const Identity& identity,
                const v1::Login& login, bool requires_reconnection);
  ~PlayerSession() override;

  void handle_frame(const v1::ClientFrame& frame) override;
  void handle_updates(std::span<const UpdateRequest> requests, MonotonicTime now) override;
  void on_partial_frame() override { link_->report_activity(); }
  bool has_open_ended_warp() const override {
    return get_clock().is_open_ended && get_clock().is_warping(get_log_time());
  }
  void on_large_frame(size_t byte_count) override;
  size_t get_unanswered_count() const override;
  std::optional<Affinity> find_affinity() const override;
  void prefetch_update_state(int level) const override;
  void prefetch_frame_state() const override;
  void prefetch_view_state(int level) const override {
    if (viewer_ == nullptr) return;
    viewer_->prefetch_output(level);
    if (has_applied_update_) viewer_->prefetch_offer(level);
  }
  void append_clock_fields(std::string& frame) override;
  void append_stream_fields(std::string& frame) override;
  void append_status_fields(std::string& frame) override;
  void on_settings_changed(const v1::Settings& previous) override;
  void on_login_timeout() override { link_->end_login(); }

 private:
  struct SubmittedRequest {
    uint64_t request_id;
    MonotonicTime start_time;
    WaitHistogram* histogram;
    bool is_public_chat;
  };

  // A reply that must not precede its landing view.
  struct HeldReply {
    uint64_t request_id;
    MonotonicTime start_time;
    MonotonicTime deadline;
    v1::Reply reply;
  };

  void on_login_granted(const v1::Welcome& welcome) override;
  void on_login_ended(const v1::Error& error) override { connection_.disconnect(error); }
  void on_reply(CallId call, const v1::Reply& reply) override;
  void on_update_reply(const v1::Reply& reply, Duration wait) override;
  void prefetch_reply_state() const override {
    prefetch_object(&connection_);
    prefetch_object(&own_update_);
    context_.scheduler.prefetch_deadline(sender_index_);
  }
  void on_clock_changed() override;
  void on_groups_changed() override { channels_.update_access(); }

  const Clock& get_clock() const override { return link_->get_clock(); }
  ClusterTime get_log_time() const override { return link_->get_log_time(); }
  const LogTimeSource& get_shard() const override { return link_->get_log_time_source(); }
  void on_view_output(const FrameRequest& request) override;
  void on_landing_ready() override;

  void send_welcome(const v1::Welcome& welcome);
  void handle_request(const v1::Request& request, MonotonicTime now);
  void handle_update(const UpdateRequest& request, MonotonicTime now);
  void refuse_request(const v1::Request& request, const v1::Error& error, MonotonicTime now);
  void handle_read(const v1::Request& request, MonotonicTime now);
  // Both charge the account's budgets.
  Refusal admit_read(const v1::Request& request);
  Refusal admit_to_vessel_shard(VesselId vessel, size_t request_bytes);
  Refusal admit_to_shard(Slot slot, size_t request_bytes);
  bool has_capacity_for_landing() const;
  Refusal admit_command(const v1::Request& request);
  void submit_request(const v1::Request& request, MonotonicTime now, WaitHistogram& histogram);

  void send_reply(uint64_t request_id, const v1::Reply& reply);
  void send_reply_after_landing(uint64_t request_id, MonotonicTime start_time,
                                const v1::Reply& reply);
  void append_view_fields(std::string& frame);
  void append_held_replies(std::string& frame);

  GatewayContext& context_;
  ClientConnection& connection_;
  // A copy, so that a delivery does not load the connection.
  const uint32_t sender_index_;
  bool has_unsent_clock_ = false;
  bool has_applied_update_ = false;
  // False only if all unanswered requests are updates at their shard. Frames then read no member
  // after `own_update_`.
  mutable bool may_have_other_requests_ = false;
  std::unique_ptr<PlayerLink> link_;
  // Exists from the Welcome on.
  std::unique_ptr<Viewer> viewer_;
  size_t unanswered_update_count_ = 0;
  // Until the first landing is written.
  std::optional<MonotonicTime> login_time_;
  AccountBudgets budgets_;
  JoinedChannels channels_;
  OwnUpdate own_update_;

  const v1::Focus initial_focus_;
  const ViewerFeatures viewer_features_;
  const bool requests_bodies_;
  HashMap<CallId, SubmittedRequest> submitted_requests_;
  size_t unanswered_join_count_ = 0;
  std::list<HeldReply> held_replies_;
  // Exists from the Welcome on.
  std::optional<SyncQueue> syncs_;
  ReadQueue reads_;
  HostReader host_reader_;

  const PlayerId player_;
  // Null unless the Welcome has had to wait for the CPU budget.
  std::unique_ptr<Timer> welcome_timer_;
};

}  // namespace subspace
