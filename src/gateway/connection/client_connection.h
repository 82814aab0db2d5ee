#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/token_bucket.h"
#include "gateway/admission/speculative_upload.h"
#include "gateway/admission/transfer_buffer.h"
#include "gateway/gateway_context.h"
#include "gateway/session/session.h"
#include "net/network.h"

namespace subspace {

// The frames of one client: parsing, assembly, keepalives, timeouts and backpressure in both
// directions. What the frames mean is its Session's concern.
class ClientConnection final : private ConnectionHandler,
                               private FrameSender,
                               private DeadlineHandler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Must call start_session(), redirect_login() or disconnect().
    virtual void on_login(ClientConnection& connection, const v1::Login& login) = 0;
    // Must destroy the connection, in a later task.
    virtual void on_closed(ClientConnection& connection) = 0;
  };

  ClientConnection(uint64_t id, std::unique_ptr<Connection> transport, GatewayContext& context,
                   Owner& owner);
  ~ClientConnection() override { context_.liveness_timers.remove_owner(liveness_index_); }

  uint64_t get_id() const { return id_; }
  bool is_open() const { return transport_ != nullptr; }
  std::string get_client_address() const {
    return is_open() ? transport_->get_client_address() : "";
  }
  bool is_logged_in() const { return is_logged_in_; }
  bool is_awaiting_answer() const { return !is_logged_in_ || session_->get_unanswered_count() > 0; }
  // Requires a session.
  std::optional<Affinity> find_affinity() const { return session_->find_affinity(); }

  // Replaces any earlier session.
  void start_session(std::unique_ptr<Session> session, bool is_operator);
  // Completes `welcome` with what the node knows, and from then on accepts requests.
  void send_welcome(v1::Welcome welcome, bool includes_bodies);
  // Sends `reply` as the answer to `request_id`.
  void send_reply(uint64_t request_id, const v1::Reply& reply);
  void schedule_frame(Urgency urgency) { context_.scheduler.schedule_frame(*this, urgency); }
  void schedule_frame(MonotonicTime deadline) {
    context_.scheduler.schedule_frame(*this, deadline);
  }
  using FrameSender::get_sender_index;
  void announce_settings(const v1::Settings& previous);
  void suggest_redirect(std::string_view address);
  // The next frame states it, if it is new and not empty.
  void set_standby_address(std::string_view address);
  // The next frame carries it.
  void add_routing_hint(const Affinity& affinity);
  // The next frame lists the cluster's addresses. None is scheduled, because a keepalive is due.
  void advertise_addresses() { has_unsent_addresses_ = true; }

  void restart_login_timeout() { receive_time_ = context_.loop.get_time(); }

  // True while the client reads more slowly than the server writes.
  bool is_congested() const;
  // For how long the frame that is being handled has waited for the input budget.
  Duration get_upload_wait() const { return upload_wait_; }
  // The connection's part of the output budget.
  size_t get_buffered_output_bytes() const { return output_buffer_.reservation.get_bytes(); }

  // Closes the connection, and returns its transport detached from the loop. Returns null, and
  // changes nothing, if the transport cannot move. Call it before the Welcome, from its own task.
  std::unique_ptr<Connection> take_transport();

  // Both send a last frame and close the connection. Every method is harmless afterwards.
  void redirect_login(std::string_view address);
  void disconnect(const v1::Error& error);

 private:
  struct Congestion {
    int64_t delivered_bytes;
    MonotonicTime progress_time;
  };

  void on_frame(std::string_view bytes) override;
  void prefetch_input_state(int level) const override;
  void on_long_frame(size_t max_bytes) override;
  void on_close(const Status& reason) override;
  void assemble_frame(MonotonicTime now, std::string& buffer) override;
  void send_frame(MonotonicTime now) override;
  void prefetch_direct_state() const override;
  void prefetch_indirect_state() const override;
  void prefetch_view_state(int level) const override {
    if (session_ != nullptr) session_->prefetch_view_state(level);
  }

  void end_speculative_upload(MonotonicTime now);
  void handle_protobuf_frame(std::string_view bytes);
  void charge_input(size_t request_count, size_t frame_bytes);
  Refusal check_frame(const v1::ClientFrame& frame) const;
  void write_pending_fields();
  // Between these two, a caller may append fields to the frame.
  std::string& begin_frame(bool includes_streams, MonotonicTime now);
  void finish_frame(const std::string& frame, MonotonicTime now);
  // Rises as the client reads, and falls by the framing of each frame. It costs a system call.
  int64_t measure_delivered_bytes() const;
  bool is_reader_stalled();
  // Set if the client holds a buffer that others wait for, and transfers too little.
  Refusal check_transfer_rates(MonotonicTime now);
  void update_output_buffer(size_t queued_bytes, MonotonicTime now);
  void update_backpressure(MonotonicTime now);
  // Enforces the timeout, and schedules keepalives.
  void on_deadline(MonotonicTime now) override;
  void prefetch_deadline_state() const override { transport_->get_received_bytes(); }
  void close_transport();

  const uint64_t id_;
  GatewayContext& context_;
  Owner& owner_;
  // Null once closed.
  std::unique_ptr<Connection> transport_;

  // Null unless a frame is between assemble_frame() and send_frame().
  const std::string* assembled_frame_ = nullptr;
  // Encoded fields for the next frame.
  std::string pending_fields_;
  bool is_operator_ = false;
  bool is_service_ = false;
  bool is_logged_in_ = false;
  bool has_unsent_addresses_ = false;
  bool has_unsent_standby_address_ = false;
  bool has_unsent_settings_ = false;
  bool is_reading_paused_ = false;
  TokenBucket<MonotonicTime> input_limiter_;
  // The highest max_pending_requests that the client may still be going by.
  uint32_t former_max_pending_requests_ = 0;
  std::optional<Congestion> congestion_;
  // At, and since, the last liveness check.
  uint64_t received_bytes_ = 0;
  bool has_received_frame_ = false;
  MonotonicTime receive_time_;
  MonotonicTime send_time_;
  MonotonicTime next_cluster_time_report_ = MonotonicTime::min();
  const uint32_t liveness_index_;

  std::unique_ptr<Session> session_;

  int64_t sent_bytes_ = 0;
  // Received since all requests were last answered.
  size_t unanswered_bytes_ = 0;
  TransferBuffer input_buffer_{context_.buffers, BufferPool::kInput};
  // Null unless input_buffer_ waits for its reservation.
  std::unique_ptr<SpeculativeUpload> speculative_upload_;
  Duration upload_wait_{};
  TransferBuffer output_buffer_{context_.buffers, BufferPool::kOutput};
  std::string standby_address_;
};

}  // namespace subspace
