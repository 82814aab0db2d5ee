#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/network.h"
#include "support/network_fabric.h"

namespace subspace {

// The kernel's side of one end of a connection: it keeps sending and receiving while the process is
// paused, and outlives its Connection until the queued segments are delivered. A segment stays in
// the sender's queue until it arrives, so a partition also stalls what is already in flight.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  enum class CloseCause { kOwner, kProcessKill, kPowerLoss };

  // The socket ignores all calls until it is opened. `remote_host` is null for an unknown address.
  SimulatedSocket(NetworkFabric& fabric, SimulatedHost& host, SimulatedHost* remote_host);

  // Opens the socket and starts the handshake.
  void connect(uint16_t port);
  // The handle whose destructor closes the socket.
  std::unique_ptr<Connection> create_connection();
  void close(CloseCause cause);

  void reset_both_ends();
  void make_half_open();
  // For a stalled socket. Returns false if its path is still blocked.
  bool try_resume(double reset_probability);

 private:
  class Handle;

  struct Segment {
    enum class Kind : uint8_t { kHandshake, kFrame, kEndOfStream, kReset };

    Kind kind;
    Duration arrival_time;
    std::string bytes;
  };

  void open();
  bool is_open() const { return loop_ != nullptr; }
  bool has_lost_power() const { return host_.power_loss_count != host_power_loss_count_; }
  bool is_connecting() const;
  bool is_path_blocked() const;
  SeededRandom& get_random() { return fabric_.scheduler_.get_random(); }
  Duration generate_latency();

  void send_frame(std::string_view frame);
  void enqueue_segment(Segment::Kind kind, std::string_view bytes = {});
  void truncate_output(size_t segment_count);
  void start_linger_timer();
  void schedule_transmission(Duration min_delay = 0ns);
  void transmit_segments();
  // Returns false if the peer's receive window is full.
  bool transmit_first_segment();
  void complete_handshake();

  // The handler gets `reason` after the frames that have already arrived.
  void end_stream(Status reason);
  void discard_input();
  void reopen_window();
  void schedule_delivery();
  bool can_deliver() const;
  void deliver_input();

  NetworkFabric& fabric_;
  SimulatedHost& host_;
  SimulatedHost* remote_host_;
  uint64_t id_;
  uint64_t host_power_loss_count_;
  uint16_t listener_port_ = 0;
  SimulatedEventLoop* loop_ = nullptr;
  std::weak_ptr<SimulatedSocket> peer_;

  std::list<Segment> output_;
  size_t output_bytes_ = 0;
  bool is_transmission_pending_ = false;  // scheduled, running or stalled
  bool is_half_open_ = false;

  std::list<Segment> input_;
  size_t input_bytes_ = 0;
  std::optional<Status> end_reason_;
  ConnectionHandler* handler_ = nullptr;
  size_t max_frame_bytes_ = 0;
  bool is_reading_paused_ = false;
  bool is_delivery_pending_ = false;
  bool is_discarding_input_ = false;
  bool is_peer_waiting_for_window_ = false;
};

}  // namespace subspace
