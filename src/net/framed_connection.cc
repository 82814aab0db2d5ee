#include "net/framed_connection.h"

#include <fmt/core.h>

#include "common/check.h"
#include "common/prefetch.h"

namespace subspace {

FramedConnection::FramedConnection(const std::shared_ptr<TransportContext>& context,
                                   const FrameCodecFactory& make_codec)
    : stream_(std::make_shared<SocketStream>(context, static_cast<Handler&>(*this))),
      codec_(make_codec(*stream_)),
      handshake_timer_(context->loop, [this, timeout = context->options.handshake_timeout] {
        on_end(absl::DeadlineExceededError(
            fmt::format("no connection within handshake_timeout {} ms", timeout / 1ms)));
      }) {
  create_delivery_timer();
  handshake_timer_.start(context->options.handshake_timeout);
}

FramedConnection::~FramedConnection() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
  codec_->send_close();
  stream_->close();
}

void FramedConnection::start_as_server(UniqueDescriptor socket,
                                       Callback<void(const Status&)> on_handshake) {
  on_handshake_ = std::move(on_handshake);
  stream_->start_as_server(std::move(socket));
}

void FramedConnection::start_as_client(const StatusOr<Address>& address) {
  if (address.ok()) {
    stream_->start_as_client(*address);
  } else {
    on_end(address.status());
  }
}

void FramedConnection::set_handler(ConnectionHandler& handler, size_t max_frame_bytes) {
  handler_ = &handler;
  max_frame_bytes_ = max_frame_bytes;
  update_delivery();
}

void FramedConnection::send_batch(std::span<const std::string_view> frames) {
  stream_->begin_batch();
  Connection::send_batch(frames);
  stream_->end_batch();
}

void FramedConnection::prefetch_send_state(int level) const {
  if (level > 0) return;
  prefetch_object(codec_.get());
  prefetch_object(stream_.get());
}

void FramedConnection::set_reading_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) != is_paused) update_delivery();
}

bool FramedConnection::detach_from_loop() {
  SUBSPACE_CHECK(is_destroyed_ == nullptr);
  if (is_closed_ || !codec_->can_change_loop() || !stream_->detach_from_loop()) return false;
  handler_ = nullptr;
  delivery_timer_.reset();
  return true;
}

void FramedConnection::attach_to_loop(size_t loop_index) {
  stream_->attach_to_loop(loop_index);
  create_delivery_timer();
}

void FramedConnection::create_delivery_timer() {
  delivery_timer_.emplace(stream_->get_context().loop, [this] { on_bytes({}); });
}

void FramedConnection::on_bytes(std::string_view bytes) {
  // As a local, the buffer outlives a callback that destroys the connection.
  std::string buffer;
  if (!input_.empty()) {
    buffer.swap(input_);
    bytes = buffer.append(bytes);
  }
  if (is_handshaking_ && !advance_handshake(bytes)) return;
  if (!is_handshaking_ && !deliver_frames(bytes)) return;
  if (bytes.empty() || is_closed_) return;
  if (buffer.empty()) {
    input_ = bytes;
  } else {
    input_.swap(buffer.erase(0, buffer.size() - bytes.size()));
  }
  // Growth by doubling would allocate up to four times the frame. The last read may pass its end.
  // The first quarter does grow that way, because the handler may pause an upload that proves slow.
  if (can_deliver() && input_.capacity() < long_frame_bytes_ &&
      input_.size() >= long_frame_bytes_ / 4) {
    input_.reserve(long_frame_bytes_ + 2 * kLongFrameBytes);
  }
}

void FramedConnection::on_end(const Status& reason) {
  end_reason_.Update(reason);
  on_bytes({});
}

void FramedConnection::prefetch_receiver(int level) const {
  if (!can_deliver()) return;
  if (level > 0) return handler_->prefetch_input_state(level - 1);
  prefetch_bytes(codec_.get(), 32);
  prefetch_bytes(handler_, 192);
}

void FramedConnection::update_delivery() {
  if (is_handshaking_) return;
  stream_->set_reading_enabled(can_deliver());
  // Within a callback, on_bytes() is about to deliver what is buffered.
  if (can_deliver() && is_destroyed_ == nullptr) delivery_timer_->start(Duration());
}

bool FramedConnection::advance_handshake(std::string_view& input) {
  const StatusOr<bool> is_complete =
      end_reason_.ok() ? codec_->advance_handshake(input) : end_reason_;
  if (is_complete.ok() && !*is_complete) return true;
  end_reason_ = is_complete.status();
  is_handshaking_ = false;
  handshake_timer_.stop();
  if (!is_complete.ok()) stream_->close();
  const bool is_outgoing = !on_handshake_;
  if (!is_outgoing &&
      !run_callback([&] { std::exchange(on_handshake_, nullptr)(is_complete.status()); })) {
    return false;
  }
  if (is_outgoing && is_complete.ok() && handler_ != nullptr &&
      !run_callback([&] { handler_->on_established(); })) {
    return false;
  }
  stream_->set_reading_enabled(can_deliver());
  return true;
}

bool FramedConnection::deliver_frames(std::string_view& input) {
  std::string storage;
  while (can_deliver()) {
    FrameCodec::DecodeResult result = codec_->decode_frame(input, max_frame_bytes_, storage);
    long_frame_bytes_ = result.long_frame_bytes;
    if (result.frame) {
      stream_->get_overhead_meter().on_frame_delivered();
      if (!run_callback([&] { handler_->on_frame(*result.frame); })) return false;
      continue;
    }
    result.status.Update(end_reason_);
    if (result.status.ok()) {
      return long_frame_bytes_ == 0 ||
             run_callback([&] { handler_->on_long_frame(long_frame_bytes_); });
    }
    is_closed_ = true;
    stream_->set_reading_enabled(false);
    return run_callback([&] { handler_->on_close(result.status); });
  }
  return true;
}

template <typename Function>
bool FramedConnection::run_callback(Function function) {
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  function();
  if (is_destroyed) return false;
  is_destroyed_ = nullptr;
  return true;
}

}  // namespace subspace
