#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/connector.h"
#include "net/tcp_network.h"
#include "net/tls_session.h"

namespace subspace {

// Shared by the connections of one network and loop, so that an idle connection owns no buffer.
struct TransportContext {
  static constexpr size_t kReceiveBytes = size_t{256} << 10;
  static constexpr size_t kPlaintextBytes = kReceiveBytes + kMaxTlsRecordBytes;

  EpollLoop& loop;
  const TcpOptions options;
  // The contexts of all loops of the network, which share one owner.
  std::deque<TransportContext>& group;
  const size_t loop_index;
  std::unique_ptr<char[]> received = std::make_unique_for_overwrite<char[]>(kReceiveBytes);
  std::unique_ptr<char[]> plaintext = std::make_unique_for_overwrite<char[]>(kPlaintextBytes);
  std::string outgoing_frame;
  TlsWorkspace tls;
};

// A byte stream over TCP, with or without TLS. A write costs one send() and a readiness event one
// recv(). It is shared, because it outlives its owner while it lingers after close().
class SocketStream final : public std::enable_shared_from_this<SocketStream>,
                           private DescriptorHandler {
 public:
  // Callbacks never run from within a SocketStream method, and may call close().
  class Handler {
   public:
    // The first call, which may pass no bytes, means that the stream is established.
    virtual void on_bytes(std::string_view bytes) = 0;
    virtual void on_end(const Status& reason) = 0;
    // A hint that on_bytes() follows, for each level of the pointers that it will load.
    virtual void prefetch_receiver(int /*level*/) const {}

   protected:
    ~Handler() = default;
  };

  SocketStream(std::shared_ptr<TransportContext> context, Handler& handler);
  ~SocketStream() override;

  void start_as_server(UniqueDescriptor socket);
  void start_as_client(const Address& address);

  // A failed write is not reported: reading reports the failure, after any bytes that preceded it.
  void write(std::string_view bytes);
  // The writes between these two share one send().
  void begin_batch() { is_batching_ = true; }
  void end_batch();
  int get_descriptor() const { return socket_.get(); }
  size_t get_queued_bytes() const { return early_output_.size() + output_.size() - output_offset_; }
  size_t measure_undelivered_bytes() const;
  uint64_t get_received_bytes() const { return received_bytes_; }
  size_t measure_unread_bytes() const { return get_unread_bytes(socket_.get()); }
  bool is_connecting() const { return connector_ && connector_->is_connecting(); }
  OverheadMeter& get_overhead_meter() { return overhead_meter_; }
  void set_reading_enabled(bool is_enabled);
  TransportContext& get_context() const { return *context_; }

  // As in Connection.
  bool detach_from_loop();
  void attach_to_loop(size_t loop_index);

  // No callback follows. An established stream sends its queue and then discards input until the
  // peer closes too, because closing with unread input would reset the connection and lose output.
  void close();

 private:
  enum class State { kConnecting, kHandshaking, kEstablished, kLingering, kClosed };

  void on_ready(uint32_t events) override;
  void prefetch_ready_state(int level) const override;
  void schedule_handshake_step();
  void run_handshake_step();
  void receive_bytes();
  void end_input(const Status& reason);

  void flush_records();
  void send_or_queue(std::string_view bytes);
  void drain_output();
  size_t send_some(std::string_view bytes);

  void continue_lingering();
  void update_watch();
  void release_socket();

  std::shared_ptr<TransportContext> context_;
  Handler* handler_;
  UniqueDescriptor socket_;
  State state_ = State::kConnecting;
  bool is_reading_enabled_ = true;
  bool is_handshake_step_pending_ = false;
  bool has_input_ended_ = false;
  bool is_batching_ = false;
  uint64_t received_bytes_ = 0;
  OverheadMeter overhead_meter_;

  // Bytes that the socket has not accepted, from `output_offset_` on.
  std::string output_;
  size_t output_offset_ = 0;
  // Plaintext written before the stream was established, or during a batch.
  std::string early_output_;
  std::optional<TlsSession> tls_;

  std::unique_ptr<Connector> connector_;
  std::string server_host_;
  std::optional<TimerId> linger_timer_;
};

}  // namespace subspace
