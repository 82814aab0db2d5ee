#pragma once

#include <memory>
#include <string>

#include "common/timer.h"
#include "net/client_address_policy.h"
#include "net/frame_codec.h"
#include "net/network.h"
#include "net/socket_stream.h"

namespace subspace {

// The Connection over a SocketStream and a FrameCodec. It buffers only an incomplete frame, or
// what had already been received when delivery was paused.
class FramedConnection final : public Connection, private SocketStream::Handler {
 public:
  FramedConnection(const std::shared_ptr<TransportContext>& context,
                   const FrameCodecFactory& make_codec);
  ~FramedConnection() override;

  // `on_handshake` runs once, later, and may destroy the connection.
  void start_as_server(UniqueDescriptor socket, Callback<void(const Status&)> on_handshake);
  // If `address` is an error, it is passed to on_close().
  void start_as_client(const StatusOr<Address>& address);
  void set_client_address(ClientAddressPolicy::Lease lease) { client_address_ = std::move(lease); }
  int get_descriptor() const { return stream_->get_descriptor(); }

  void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) override;
  void send(std::string_view frame) override { codec_->send_frame(frame); }
  void send_batch(std::span<const std::string_view> frames) override;
  void send_ping() override { codec_->send_ping(); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  size_t measure_undelivered_bytes() const override { return stream_->measure_undelivered_bytes(); }
  void prefetch_send_state(int level) const override;
  uint64_t get_received_bytes() const override { return stream_->get_received_bytes(); }
  size_t measure_unread_bytes() const override { return stream_->measure_unread_bytes(); }
  bool is_connecting() const override { return stream_->is_connecting(); }
  std::string get_client_address() const override {
    return client_address_ ? client_address_->format_text() : "";
  }
  void set_reading_paused(bool is_paused) override;
  size_t get_loop_index() const override { return stream_->get_context().loop_index; }
  bool detach_from_loop() override;
  void attach_to_loop(size_t loop_index) override;

 private:
  void on_bytes(std::string_view bytes) override;
  void on_end(const Status& reason) override;
  void prefetch_receiver(int level) const override;

  bool can_deliver() const { return handler_ != nullptr && !is_paused_ && !is_closed_; }
  void create_delivery_timer();
  void update_delivery();

  // These return false if a callback has destroyed the connection.
  bool advance_handshake(std::string_view& input);
  bool deliver_frames(std::string_view& input);
  template <typename Function>
  bool run_callback(Function function);

  const std::shared_ptr<SocketStream> stream_;
  const std::unique_ptr<FrameCodec> codec_;
  ConnectionHandler* handler_ = nullptr;
  size_t max_frame_bytes_ = 0;
  // The bound on the size of the incomplete frame, if that is a long one.
  size_t long_frame_bytes_ = 0;
  bool is_handshaking_ = true;
  bool is_paused_ = false;
  bool is_closed_ = false;
  // Points to a local of run_callback() while a callback runs.
  bool* is_destroyed_ = nullptr;
  std::string input_;
  // Reported after the frames in `input_`.
  Status end_reason_;

  Callback<void(const Status&)> on_handshake_;
  Timer handshake_timer_;
  // Empty while the connection is detached.
  std::optional<Timer> delivery_timer_;
  ClientAddressPolicy::Lease client_address_;
};

}  // namespace subspace
