#include "support/simulated_socket.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

namespace subspace {
namespace {

Status make_reset_error() { return absl::UnavailableError("connection reset by peer"); }

}  // namespace

class SimulatedSocket::Handle final : public Connection {
 public:
  explicit Handle(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  ~Handle() override { socket_->close(CloseCause::kOwner); }

  void set_handler(ConnectionHandler& handler, size_t max_frame_bytes) override {
    socket_->handler_ = &handler;
    socket_->max_frame_bytes_ = max_frame_bytes;
    socket_->schedule_delivery();
  }

  void send(std::string_view frame) override { socket_->send_frame(frame); }

  size_t get_queued_bytes() const override {
    const size_t buffer_bytes = socket_->fabric_.options_.send_buffer_bytes;
    return std::max(socket_->output_bytes_, buffer_bytes) - buffer_bytes;
  }

  bool is_connecting() const override { return socket_->is_connecting(); }

  void set_reading_paused(bool is_paused) override {
    socket_->is_reading_paused_ = is_paused;
    socket_->schedule_delivery();
  }

  size_t get_loop_index() const override { return loop_index_; }

  bool detach_from_loop() override {
    socket_->handler_ = nullptr;
    return true;
  }

  void attach_to_loop(size_t loop_index) override {
    loop_index_ = loop_index;
    if (socket_->is_open()) socket_->loop_ = socket_->host_.client_loops.at(loop_index);
    socket_->is_delivery_pending_ = false;
  }

 private:
  std::shared_ptr<SimulatedSocket> socket_;
  size_t loop_index_ = 0;
};

SimulatedSocket::SimulatedSocket(NetworkFabric& fabric, SimulatedHost& host,
                                 SimulatedHost* remote_host)
    : fabric_(fabric),
      host_(host),
      remote_host_(remote_host),
      id_(++fabric.last_socket_id_),
      host_power_loss_count_(host.power_loss_count) {}

void SimulatedSocket::connect(uint16_t port) {
  open();
  if (!remote_host_) return end_stream(absl::UnavailableError("address names no simulated host"));
  listener_port_ = port;
  enqueue_segment(Segment::Kind::kHandshake);
  fabric_.events_.schedule(fabric_.options_.connect_timeout, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock(); self && self->is_connecting()) {
      self->end_stream(absl::DeadlineExceededError(fmt::format(
          "connection to {}:{} timed out", self->remote_host_->name, self->listener_port_)));
    }
  });
}

std::unique_ptr<Connection> SimulatedSocket::create_connection() {
  return std::make_unique<Handle>(shared_from_this());
}

void SimulatedSocket::close(CloseCause cause) {
  if (!is_open()) return;
  const auto self = shared_from_this();
  loop_ = nullptr;
  host_.open_sockets.erase(id_);
  discard_input();
  if (end_reason_) return;

  // In a crash, only the segments that had already left the machine survive.
  if (cause != CloseCause::kOwner) truncate_output(get_random().generate_below(output_.size() + 1));
  if (cause == CloseCause::kPowerLoss) return;
  if (!output_.empty()) start_linger_timer();
  enqueue_segment(cause == CloseCause::kOwner ? Segment::Kind::kEndOfStream
                                              : Segment::Kind::kReset);
}

void SimulatedSocket::reset_both_ends() {
  if (end_reason_) return;
  fabric_.scheduler_.count_fault("connection_reset");
  end_stream(make_reset_error());
  if (const auto peer = peer_.lock()) peer->end_stream(make_reset_error());
}

void SimulatedSocket::make_half_open() {
  fabric_.scheduler_.count_fault("connection_half_open");
  is_half_open_ = true;
  if (const auto peer = peer_.lock()) peer->is_half_open_ = true;
}

bool SimulatedSocket::try_resume(double reset_probability) {
  // A kernel that has lost power retransmits nothing.
  if (has_lost_power()) truncate_output(0);
  if (output_.empty()) return true;
  if (is_path_blocked()) return false;
  if (get_random().generate_bool(reset_probability)) reset_both_ends();
  is_transmission_pending_ = false;
  schedule_transmission(get_random().generate_duration(fabric_.options_.retransmission_delay));
  return true;
}

void SimulatedSocket::open() {
  loop_ = host_.loop;
  host_.open_sockets.emplace(id_, shared_from_this());
}

bool SimulatedSocket::is_connecting() const {
  return !output_.empty() && output_.front().kind == Segment::Kind::kHandshake;
}

bool SimulatedSocket::is_path_blocked() const {
  if (!host_.can_reach(*remote_host_)) return true;
  if (remote_host_->can_reach(host_)) return false;
  // Without an open peer the outcome is a reply, an acceptance or a reset, which cannot arrive.
  const auto peer = peer_.lock();
  return !peer || !peer->is_open();
}

Duration SimulatedSocket::generate_latency() {
  DurationRange latency = fabric_.options_.latency;
  for (const SimulatedHost* host : {&host_, remote_host_}) {
    latency.min += host->frame_faults.extra_latency.min;
    latency.max += host->frame_faults.extra_latency.max;
  }
  return get_random().generate_duration(latency);
}

void SimulatedSocket::send_frame(std::string_view frame) {
  if (!is_open() || end_reason_) return;
  ++host_.traffic.frame_count;
  host_.traffic.byte_count += frame.size();
  fabric_.scheduler_.add_to_trace(frame);

  const auto inject_fault = [this](double FrameFaults::* probability, std::string_view name) {
    const auto get_probability = [&](const FrameFaults& faults) {
      return faults.port == 0 || faults.port == listener_port_ ? faults.*probability : 0;
    };
    const bool is_injected = get_random().generate_bool(
        std::max(get_probability(host_.frame_faults), get_probability(remote_host_->frame_faults)));
    if (is_injected) fabric_.scheduler_.count_fault(name);
    return is_injected;
  };
  if (inject_fault(&FrameFaults::loss_probability, "frame_lost")) return;
  enqueue_segment(Segment::Kind::kFrame, frame);
  if (inject_fault(&FrameFaults::duplication_probability, "frame_duplicated")) {
    enqueue_segment(Segment::Kind::kFrame, frame);
  }
}

void SimulatedSocket::enqueue_segment(Segment::Kind kind, std::string_view bytes) {
  const Duration delay = generate_latency() + (is_open() ? loop_->get_output_delay() : 0ns);
  output_.push_back({kind, fabric_.scheduler_.get_time() + delay, std::string(bytes)});
  output_bytes_ += bytes.size();
  schedule_transmission();
}

void SimulatedSocket::truncate_output(size_t segment_count) {
  for (; output_.size() > segment_count; output_.pop_back()) {
    output_bytes_ -= output_.back().bytes.size();
  }
}

// The timer also keeps the socket alive while it waits for the peer's receive window.
void SimulatedSocket::start_linger_timer() {
  fabric_.events_.schedule(fabric_.options_.linger_timeout, [self = shared_from_this()] {
    if (self->output_.empty()) return;
    self->truncate_output(0);
    if (!self->has_lost_power()) self->enqueue_segment(Segment::Kind::kReset);
  });
}

void SimulatedSocket::schedule_transmission(Duration min_delay) {
  if (output_.empty() || std::exchange(is_transmission_pending_, true)) return;
  const Duration delay = output_.front().arrival_time - fabric_.scheduler_.get_time();
  fabric_.events_.schedule(std::max(delay, min_delay),
                           [self = shared_from_this()] { self->transmit_segments(); });
}

void SimulatedSocket::transmit_segments() {
  if (is_half_open_) return;
  bool is_window_open = true;
  while (is_window_open && !output_.empty() &&
         output_.front().arrival_time <= fabric_.scheduler_.get_time()) {
    if (is_path_blocked()) return fabric_.stalled_sockets_.push_back(shared_from_this());
    is_window_open = transmit_first_segment();
  }
  is_transmission_pending_ = false;
  if (is_window_open) schedule_transmission();
}

bool SimulatedSocket::transmit_first_segment() {
  const Segment& segment = output_.front();
  const auto peer = peer_.lock();
  if (segment.kind == Segment::Kind::kHandshake) {
    complete_handshake();
  } else if (!peer || (!peer->is_open() && peer->output_.empty())) {
    end_stream(make_reset_error());
  } else if (segment.kind != Segment::Kind::kFrame) {
    peer->end_stream(segment.kind == Segment::Kind::kReset
                         ? make_reset_error()
                         : absl::UnavailableError("connection closed by peer"));
    output_.pop_front();
  } else if (peer->is_discarding_input_) {
    output_bytes_ -= segment.bytes.size();
    output_.pop_front();
  } else if (peer->input_bytes_ >= fabric_.options_.receive_window_bytes) {
    peer->is_peer_waiting_for_window_ = true;
    return false;
  } else {
    output_bytes_ -= segment.bytes.size();
    peer->input_bytes_ += segment.bytes.size();
    peer->input_.splice(peer->input_.end(), output_, output_.begin());
    peer->schedule_delivery();
  }
  return true;
}

void SimulatedSocket::complete_handshake() {
  output_.pop_front();
  const auto listener = remote_host_->listeners.find(listener_port_);
  if (listener == remote_host_->listeners.end() || listener->second.expired()) {
    return end_stream(absl::UnavailableError(
        fmt::format("connection to {}:{} refused", remote_host_->name, listener_port_)));
  }
  ++host_.traffic.connection_count;
  const auto peer = std::make_shared<SimulatedSocket>(fabric_, *remote_host_, &host_);
  peer->open();
  peer->listener_port_ = listener_port_;
  peer->peer_ = weak_from_this();
  peer_ = peer;
  if (is_open()) {
    loop_->post([self = shared_from_this()] {
      if (self->handler_ && !self->is_discarding_input_) self->handler_->on_established();
    });
  }
  peer->loop_->post([handler = listener->second, connection = peer->create_connection()]() mutable {
    if (const auto on_accept = handler.lock()) (*on_accept)(std::move(connection));
  });
}

void SimulatedSocket::end_stream(Status reason) {
  if (!end_reason_) end_reason_ = std::move(reason);
  truncate_output(0);
  schedule_delivery();
}

void SimulatedSocket::discard_input() {
  is_discarding_input_ = true;
  input_.clear();
  input_bytes_ = 0;
  reopen_window();
}

void SimulatedSocket::reopen_window() {
  if (!std::exchange(is_peer_waiting_for_window_, false)) return;
  if (const auto peer = peer_.lock()) peer->schedule_transmission(generate_latency());
}

void SimulatedSocket::schedule_delivery() {
  if (!can_deliver() || std::exchange(is_delivery_pending_, true)) return;
  loop_->post([self = shared_from_this(), loop = loop_] {
    if (self->loop_ != loop) return;
    // A callback may pause reading, destroy the connection or crash the process.
    while (self->can_deliver()) self->deliver_input();
    self->is_delivery_pending_ = false;
  });
}

bool SimulatedSocket::can_deliver() const {
  return handler_ && !is_reading_paused_ && !is_discarding_input_ &&
         (!input_.empty() || end_reason_);
}

void SimulatedSocket::deliver_input() {
  if (input_.empty()) {
    discard_input();
    return handler_->on_close(*end_reason_);
  }
  const std::string frame = std::move(input_.front().bytes);
  input_.pop_front();
  input_bytes_ -= frame.size();
  reopen_window();
  if (frame.size() <= max_frame_bytes_) return handler_->on_frame(frame);
  discard_input();
  handler_->on_close(absl::ResourceExhaustedError(
      fmt::format("frame of {} bytes exceeds max_frame_bytes {}", frame.size(), max_frame_bytes_)));
}

}  // namespace subspace
