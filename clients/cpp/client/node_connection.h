#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/client_listener.h"
#include "client/client_options.h"
#include "client/connection_race.h"
#include "client/deadline_timer.h"
#include "client/difference_decoder.h"
#include "net/network.h"

namespace subspace {

// One connection of a client: parses frames, reports them to the observer and measures silence.
class NodeConnection final : private ConnectionHandler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // These two may destroy the connection.
    virtual void on_frame(NodeConnection& connection, const v1::ServerFrame& frame) = 0;
    virtual void on_failure(NodeConnection& connection, const v1::Error& reason) = 0;
    // As ConnectionHandler::on_stall().
    virtual void on_stall() = 0;
  };

  NodeConnection(EventLoop& loop, Network& network, std::string address, uint64_t number,
                 const ClientOptions& options, Owner& owner);
  ~NodeConnection() override { report_close({}); }

  const std::string& get_address() const { return address_; }
  bool is_connecting() const { return transport_->is_connecting(); }
  MonotonicTime get_send_time() const { return send_time_; }
  MonotonicTime get_receive_time() const { return receive_time_; }

  // From the start of the connection to its first frame.
  Duration get_handshake_time() const { return handshake_time_.value_or(0s); }
  // For how long the silence timeout had been running when the last frame arrived.
  Duration get_frame_delay() const { return frame_delay_; }

  // Sends the first frame. With `may_race`, add_attempt() is allowed until a node has answered.
  void send_login(std::string bytes, Network& network, bool may_race);
  // Zero unless add_attempt() is allowed.
  size_t count_racing_attempts() const;
  const std::string& get_last_attempt_address() const;
  // Connects to `address` too, and restarts the silence timeout. The first transport to be
  // established is kept.
  void add_attempt(std::string address);

  void send_frame(std::string_view bytes);
  // Tells the observer why the connection is about to be destroyed.
  void report_close(const v1::Error& reason);

  // While a node owes an answer it sends frames more often, so its silence is noticed sooner.
  void set_awaiting_answer(bool is_awaiting);
  MonotonicTime get_silence_deadline(Duration timeout) const;
  // Call at the deadline, from a timer that expired `lateness` late. If the result is false, the
  // deadline is in the future again.
  bool confirm_silence(Duration timeout, Duration lateness);

 private:
  void on_frame(std::string_view bytes) override;
  void prefetch_input_state(int level) const override;
  void on_established() override { race_.reset(); }
  void on_stall() override { owner_.on_stall(); }
  void on_close(const Status& reason) override;
  StatusOr<v1::ServerFrame*> parse_frame(std::string_view bytes,
                                         StackMessage<v1::ServerFrame>& storage,
                                         DecodingBuffer& buffer);
  void adopt_transport(ConnectionRace::Winner winner);
  void record_progress();
  MonotonicTime get_timeout_start() const;

  EventLoop& loop_;
  std::string address_;
  uint64_t number_;
  ClientObserver* observer_;
  FrameParser* const parser_;
  Owner& owner_;
  std::unique_ptr<Connection> transport_;
  std::optional<DifferenceDecoder> decoder_;

  MonotonicTime send_time_;
  MonotonicTime receive_time_;
  Duration frame_delay_{};
  std::optional<MonotonicTime> await_start_time_;
  uint64_t received_bytes_ = 0;
  MonotonicTime upload_end_time_;
  MonotonicTime grace_end_time_;
  int grace_count_ = 0;
  std::optional<Duration> handshake_time_;
  std::unique_ptr<ConnectionRace> race_;
};

}  // namespace subspace
