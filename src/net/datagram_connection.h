#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/datagram_dispatcher.h"
#include "net/datagram_negotiation.h"
#include "net/network.h"
#include "net/tail_loss_probe.h"

namespace subspace {

// A Connection that sends small frames as datagrams, which cost the kernel half as much as TCP
// segments. Everything else is left to its encrypted stream: large frames, bursts, backpressure and
// the repair of any loss. Before a frame goes on the stream, so do all unacknowledged frames, and
// therefore a receiver may drop any datagram. See docs/datagrams.md.
//
// Frames must not begin with a zero byte, which no protobuf message does.
class DatagramConnection final : public Connection,
                                 private ConnectionHandler,
                                 private DatagramDispatcher::Target {
 public:
  using ServerSocket = DatagramNegotiation::ServerSocket;
  using ClientSocket = DatagramNegotiation::ClientSocket;
  using ClientSocketFactory = DatagramNegotiation::ClientSocketFactory;

  struct ServerLoop {
    std::shared_ptr<DatagramDispatcher> dispatcher;
    ServerSocket socket;
  };
  // Indexed like the loops of the stream's network.
  using ServerLoops = std::shared_ptr<const std::vector<ServerLoop>>;

  // Starts a server's connection that can change its loop until the client asks for datagrams.
  static std::unique_ptr<DatagramConnection> accept_stream(std::unique_ptr<Connection> stream,
                                                           ServerLoops loops);

  DatagramConnection(std::unique_ptr<Connection> stream,
                     std::shared_ptr<DatagramDispatcher> dispatcher);
  ~DatagramConnection() override;

  // One of these precedes set_handler().
  void start_as_server(ServerSocket socket) { negotiation_.start_as_server(std::move(socket)); }
  void start_as_client(ClientSocketFactory open_socket) {
    is_client_ = true;
    negotiation_.start_as_client(std::move(open_socket));
  }
  const Connection& get_stream() const { return *stream_; }
  uint64_t get_received_datagram_count() const { return received_datagram_count_; }
  uint64_t get_received_datagram_bytes() const { return received_datagram_bytes_; }

  void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) override;
  void send(std::string_view frame) override;
  size_t get_queued_bytes() const override;
  size_t measure_undelivered_bytes() const override { return stream_->measure_undelivered_bytes(); }
  void prefetch_send_state(int level) const override;
  uint64_t get_received_bytes() const override { return stream_->get_received_bytes(); }
  size_t measure_unread_bytes() const override { return stream_->measure_unread_bytes(); }
  bool is_connecting() const override { return stream_->is_connecting(); }
  void set_reading_paused(bool is_paused) override;
  std::string get_client_address() const override { return stream_->get_client_address(); }
  size_t get_loop_index() const override { return stream_->get_loop_index(); }
  bool detach_from_loop() override;
  void attach_to_loop(size_t loop_index) override;

 private:
  // Frames that have overtaken another.
  struct ReorderBuffer {
    std::map<uint64_t, std::string> frames_by_index;
    // The missing frame then counts as lost. MonotonicTime::max() once the gap is reported.
    MonotonicTime deadline;
  };

  void on_frame(std::string_view frame) override;
  void on_established() override { handler_->on_established(); }
  void on_long_frame(size_t max_bytes) override {
    if (!is_closed_) handler_->on_long_frame(max_bytes);
  }
  void on_close(const Status& reason) override;
  void on_datagram(const Datagram& datagram, MonotonicTime now) override;
  void on_deadline(MonotonicTime now) override;
  void prefetch_receive_state(size_t datagram_size, int level) const override;
  void prefetch_deadlines_and_path(size_t path_bytes) const;
  void prefetch_input_state(int level) const override;

  // Each returns false if `message` is malformed or not expected.
  bool accept_control_message(std::string_view message);
  bool accept_skip(std::string_view message);

  void accept_frame(const Packet& packet, MonotonicTime now);
  void count_datagram_frame(size_t frame_size, MonotonicTime now);
  // Also delivers the buffered frames that follow `frame`. The handler may destroy the connection.
  void deliver_frame(std::string_view frame);
  std::optional<std::string> take_buffered_frame();
  void report_gap(MonotonicTime now);
  // For the answers to datagrams that deliver no frame, which the handler cannot charge.
  void send_limited_packet(Packet::Type type, uint64_t number, MonotonicTime now,
                           std::string_view frame = {});

  bool can_send_datagram(size_t frame_size, MonotonicTime now);
  void send_packet(Packet::Type type, uint64_t number = 0, std::string_view frame = {});
  void repeat_newest_frame(MonotonicTime now);
  void announce_if_idle(uint64_t frame_index, MonotonicTime now);
  // Sends the unacknowledged frames, and then `frame` if there is one.
  void send_on_stream(std::optional<std::string_view> frame, MonotonicTime now);
  void accept_acknowledgement(uint64_t received_count, MonotonicTime now);
  // Returns true once the peer has lacked the same frame of the stream for too long.
  bool detect_stream_stall(uint64_t received_count, MonotonicTime now);
  // The peer has announced a frame that it sent on the stream.
  void await_stream_bytes(MonotonicTime now);
  void check_stream_progress(MonotonicTime now);
  void report_stall();
  void reset_connection();
  void repair_loss(MonotonicTime now);
  Duration get_repair_timeout() const;
  void restart_repair_deadline(MonotonicTime now);
  // The peer uses the stream, perhaps because the path has failed.
  void end_repair_postponement();
  void publish_deadline();

  const std::unique_ptr<Connection> stream_;
  // Null while the connection is detached.
  std::shared_ptr<DatagramDispatcher> dispatcher_;
  uint32_t id_;
  bool is_client_ = false;
  // The client may postpone its acknowledgements, and the server waits for them.
  bool allows_postponement_ = false;
  bool is_paused_ = false;
  bool is_closed_ = false;
  bool is_stream_stalled_ = false;
  bool has_reported_stall_ = false;
  // Only a hint of the next frame's route.
  bool is_last_frame_on_datagram_ = false;
  // Spares the usual send a look at the stream, which is not in the cache.
  mutable bool is_stream_drained_ = true;
  ConnectionHandler* handler_ = nullptr;
  size_t max_frame_bytes_ = 0;
  uint64_t received_datagram_count_ = 0;
  uint64_t received_datagram_bytes_ = 0;

  // Frames are numbered from zero in each direction.
  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  // Frames from this index on were sent only as datagrams. They are kept, length-prefixed.
  uint64_t first_unacknowledged_index_ = 0;
  std::string unacknowledged_frames_;
  MonotonicTime repair_deadline_ = MonotonicTime::max();
  MonotonicTime acknowledgement_deadline_ = MonotonicTime::max();
  // When `repair_deadline_` was last restarted.
  MonotonicTime unacknowledged_since_;
  // Each further frame postpones these two deadlines, up to these limits.
  MonotonicTime max_repair_deadline_;
  MonotonicTime max_acknowledgement_deadline_;
  size_t bytes_to_acknowledge_ = 0;
  TailLossProbe tail_loss_probe_;
  // If the stream has received only `stream_received_bytes_` by then, it is reported as stalled,
  // and at the second deadline it is reset.
  MonotonicTime stream_deadline_ = MonotonicTime::max();
  MonotonicTime datagram_send_time_;
  // When the frames sent on the stream are expected to have left.
  MonotonicTime stream_idle_time_;
  // Null while it would be empty.
  std::shared_ptr<ReorderBuffer> reorder_buffer_;
  std::optional<DatagramPath> path_;

  // The indexes of the stream's next frames.
  uint64_t stream_send_index_ = 0;
  uint64_t stream_receive_index_ = 0;
  // The last frame of the stream that the peer was found to lack, and when that was first seen.
  std::optional<uint64_t> lacked_index_;
  MonotonicTime lacked_since_;
  uint64_t stream_received_bytes_ = 0;
  TokenBucket<MonotonicTime> answer_budget_{10ms, 2s};
  DatagramNegotiation negotiation_;
  ServerLoops server_loops_;
};

}  // namespace subspace
