#include "net/socket_stream.h"

#include <sys/epoll.h>

#include <algorithm>

#include "common/prefetch.h"

namespace subspace {

SocketStream::SocketStream(std::shared_ptr<TransportContext> context, Handler& handler)
    : context_(std::move(context)), handler_(&handler) {}

SocketStream::~SocketStream() { release_socket(); }

void SocketStream::start_as_server(UniqueDescriptor socket) {
  socket_ = std::move(socket);
  schedule_handshake_step();
}

void SocketStream::start_as_client(const Address& address) {
  server_host_ = address.host;
  auto on_connected = [this](StatusOr<UniqueDescriptor> socket) {
    const auto self = shared_from_this();
    connector_.reset();
    if (!socket.ok()) return end_input(socket.status());
    socket_ = *std::move(socket);
    schedule_handshake_step();
  };
  connector_ = std::make_unique<Connector>(context_->loop, address, context_->options.source_host,
                                           on_connected);
}

void SocketStream::write(std::string_view bytes) {
  if (state_ != State::kEstablished || is_batching_) {
    if (handler_ != nullptr) early_output_.append(bytes);
  } else if (!tls_) {
    send_or_queue(bytes);
  } else {
    tls_->encrypt(bytes);
    flush_records();
  }
}

void SocketStream::end_batch() {
  is_batching_ = false;
  write(std::exchange(early_output_, {}));
}

size_t SocketStream::measure_undelivered_bytes() const {
  return get_queued_bytes() + get_unacknowledged_bytes(socket_.get());
}

void SocketStream::set_reading_enabled(bool is_enabled) {
  is_reading_enabled_ = is_enabled;
  update_watch();
}

bool SocketStream::detach_from_loop() {
  if (state_ != State::kEstablished) return false;
  context_->loop.watch_descriptor(socket_.get(), 0, *this);
  return true;
}

void SocketStream::attach_to_loop(size_t loop_index) {
  context_ = {context_, &context_->group.at(loop_index)};
  if (tls_) tls_->set_workspace(context_->tls);
  update_watch();
}

void SocketStream::close() {
  if (std::exchange(handler_, nullptr) == nullptr) return;
  if (state_ != State::kEstablished) return release_socket();
  if (tls_) {
    tls_->send_close_notify();
    flush_records();
    tls_.reset();
  }
  state_ = State::kLingering;
  is_reading_enabled_ = true;
  // The timer holds the last reference.
  linger_timer_ = context_->loop.start_timer(
      context_->options.linger_timeout, [self = shared_from_this()] { self->release_socket(); });
  continue_lingering();
}

void SocketStream::on_ready(uint32_t events) {
  const auto self = shared_from_this();
  if (events != EPOLLIN && !output_.empty()) drain_output();
  if (events == EPOLLOUT || state_ == State::kClosed || has_input_ended_) return;
  // Only a server's first step is expensive. Queueing its second behind the first steps of a rush
  // would make every client wait for the whole rush.
  const bool is_server_finishing =
      server_host_.empty() && received_bytes_ > 0 && !is_handshake_step_pending_;
  if (state_ == State::kHandshaking && is_server_finishing) {
    run_handshake_step();
  } else if (state_ == State::kHandshaking) {
    schedule_handshake_step();
  } else if (is_reading_enabled_) {
    receive_bytes();
  }
}

void SocketStream::prefetch_ready_state(int level) const {
  constexpr size_t kPrefetchedHandlerBytes = 128;
  if (handler_ == nullptr) return;
  level == 0 ? prefetch_bytes(handler_, kPrefetchedHandlerBytes)
             : handler_->prefetch_receiver(level - 1);
}

void SocketStream::schedule_handshake_step() {
  if (std::exchange(is_handshake_step_pending_, true)) return;
  state_ = State::kHandshaking;
  update_watch();
  context_->loop.post_low_priority([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->run_handshake_step();
  });
}

void SocketStream::run_handshake_step() {
  // A client that timed out in the queue has joined another one. Serving it here too would make the
  // clients behind it time out as well.
  if (std::exchange(is_handshake_step_pending_, false) && context_->options.tls != nullptr &&
      server_host_.empty() && has_peer_closed(socket_.get())) {
    return end_input(absl::UnavailableError("connection closed by the peer"));
  }
  if (context_->options.tls != nullptr && !tls_) {
    tls_.emplace(*context_->options.tls, server_host_, context_->tls, overhead_meter_);
  }
  receive_bytes();
  update_watch();
}

void SocketStream::receive_bytes() {
  char* const buffer = context_->received.get();
  const ssize_t size =
      recv(socket_.get(), buffer,
           std::min(TransportContext::kReceiveBytes, context_->options.max_receive_bytes), 0);
  if (size == 0) return end_input(absl::UnavailableError("connection closed by the peer"));
  if (size < 0 && errno != EAGAIN) return end_input(make_socket_error("receive", errno));
  std::string_view bytes(buffer, std::max<ssize_t>(size, 0));
  received_bytes_ += bytes.size();

  Status status;
  if (tls_) {
    bytes = tls_->decrypt(bytes, {context_->plaintext.get(), TransportContext::kPlaintextBytes});
    status = tls_->get_status();
  }
  if (state_ == State::kHandshaking && (!tls_ || tls_->is_established())) {
    state_ = State::kEstablished;
    // The first frames share a packet with the last handshake record.
    if (!early_output_.empty()) write(std::exchange(early_output_, {}));
  }
  flush_records();
  if (state_ == State::kEstablished) handler_->on_bytes(bytes);
  if (!status.ok()) end_input(status);
}

void SocketStream::end_input(const Status& reason) {
  has_input_ended_ = true;
  update_watch();
  if (state_ == State::kLingering) continue_lingering();
  if (handler_ != nullptr) handler_->on_end(reason);
}

void SocketStream::flush_records() {
  std::string& records = context_->tls.output;
  if (!records.empty()) send_or_queue(records);
  records.clear();
}

void SocketStream::send_or_queue(std::string_view bytes) {
  if (output_.empty()) bytes.remove_prefix(send_some(bytes));
  if (bytes.empty()) return;
  output_.append(bytes);
  update_watch();
}

void SocketStream::drain_output() {
  output_offset_ += send_some(std::string_view(output_).substr(output_offset_));
  if (output_offset_ < output_.size() / 2) return;
  // Swapping with a copy of the remainder also frees the capacity.
  output_.substr(std::exchange(output_offset_, 0)).swap(output_);
  if (state_ == State::kLingering) continue_lingering();
  update_watch();
}

size_t SocketStream::send_some(std::string_view bytes) {
  const ssize_t size = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  // These bytes are dropped, so no later ones may arrive.
  shutdown(socket_.get(), SHUT_RDWR);
  return bytes.size();
}

void SocketStream::continue_lingering() {
  if (output_.empty()) {
    if (has_input_ended_) return release_socket();
    shutdown(socket_.get(), SHUT_WR);
  }
  update_watch();
}

void SocketStream::update_watch() {
  if (!socket_.is_open()) return;
  const bool is_reading =
      state_ == State::kHandshaking ? !is_handshake_step_pending_ : is_reading_enabled_;
  uint32_t events = 0;
  if (is_reading && !has_input_ended_) events |= EPOLLIN;
  if (!output_.empty()) events |= EPOLLOUT;
  context_->loop.watch_descriptor(socket_.get(), events, *this);
}

void SocketStream::release_socket() {
  state_ = State::kClosed;
  connector_.reset();
  if (socket_.is_open()) context_->loop.watch_descriptor(socket_.get(), 0, *this);
  socket_ = UniqueDescriptor();
  if (linger_timer_) context_->loop.cancel_timer(*std::exchange(linger_timer_, std::nullopt));
}

}  // namespace subspace
