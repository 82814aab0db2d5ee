#include "cluster/peer_link.h"

#include <fmt/core.h>

#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr size_t kMaxHelloBytes = 1024;
constexpr Duration kPublishInterval = 1ms;

}  // namespace

PeerLink::PeerLink(Context& context, std::unique_ptr<Connection> connection, bool is_outgoing,
                   NodeId relay)
    : context_(context),
      connection_(std::move(connection)),
      is_outgoing_(is_outgoing),
      relay_(relay),
      deferred_flush_timer_(context.loop, [this] { flush_messages(); }),
      publish_timer_(context.loop, [this] { publish_queued_bytes(); }),
      scope_(context.loop) {
  shared_state_->id = ++context.last_link_id;
  connection_->set_handler(*this, kMaxHelloBytes);
  connection_->send(encode_peer_hello(context_.identity));
}

size_t PeerLink::get_queued_bytes() const {
  return frame_.get_message_bytes() + connection_->get_queued_bytes();
}

size_t PeerLink::get_bounded_bytes() const {
  const size_t queued_bytes = get_queued_bytes();
  return queued_bytes - std::min(queued_bytes, largest_message_bytes_);
}

void PeerLink::tick() {
  const bool has_hello = peer_.node != NodeId();
  time_since_send_ += kPeerTickPeriod;
  time_since_receive_ += kPeerTickPeriod;
  // On a slow link one long frame may take longer than the timeout.
  const uint64_t received_bytes = connection_->get_received_bytes();
  if (std::exchange(received_bytes_at_tick_, received_bytes) != received_bytes && has_hello) {
    time_since_receive_ = {};
  }

  const PeerLinkOptions& options = context_.options;
  const Duration timeout = has_hello ? options.silence_timeout : options.hello_timeout;
  if (time_since_receive_ >= timeout) {
    SUBSPACE_COUNT_PATH("peer_link_timed_out");
    context_.owner.on_link_failure(
        *this, absl::UnavailableError(fmt::format("nothing received for {} ms", timeout / 1ms)));
  } else if (has_hello && send_status_.ok() && time_since_send_ >= options.keepalive_interval) {
    send_frame();
  }
}

void PeerLink::on_frame(std::string_view bytes) {
  ++context_.counters.frames_received;
  context_.counters.bytes_received += bytes.size();
  const Status status = peer_.node == NodeId() ? receive_hello(bytes) : receive_messages(bytes);
  if (!status.ok()) context_.owner.on_link_failure(*this, status);
}

void PeerLink::on_close(const Status& reason) { context_.owner.on_link_failure(*this, reason); }

Status PeerLink::receive_hello(std::string_view bytes) {
  SUBSPACE_ASSIGN_OR_RETURN(peer_, decode_peer_hello(bytes));
  shared_state_->scene_loop_count = peer_.scene_loop_count;
  received_hello_ = bytes;
  time_since_receive_ = {};
  connection_->set_handler(*this, kMaxPeerFrameBytes);
  context_.owner.on_link_hello(*this);
  return absl::OkStatus();
}

Status PeerLink::receive_messages(std::string_view bytes) {
  PeerFrame& frame = context_.decoded_frame;
  const bool is_hello = bytes == received_hello_;
  if (!is_hello && !decode_peer_frame(bytes, frame)) {
    return absl::InvalidArgumentError(fmt::format("malformed frame of {} bytes", bytes.size()));
  }
  if (is_hello || frame.sequence <= received_sequence_) {
    SUBSPACE_COUNT_PATH("peer_frame_duplicated");
    ++context_.counters.duplicate_frames;
    return absl::OkStatus();
  }
  if (frame.sequence != ++received_sequence_) {
    SUBSPACE_COUNT_PATH("peer_frame_lost");
    return absl::DataLossError(
        fmt::format("frame has sequence {}, expected {}", frame.sequence, received_sequence_));
  }

  time_since_receive_ = {};
  // A node without a topology links with any cluster, and must not carry time from one to another.
  const bool is_foreign = peer_.cluster_id != 0 && peer_.cluster_id != context_.identity.cluster_id;
  if (!is_foreign && !is_outdated_ && !context_.removed_nodes.contains(peer_.node)) {
    context_.clock.raise_to(frame.cluster_time);
  }
  context_.counters.messages_received += frame.messages.size();
  for (const PeerMessage& message : frame.messages) {
    if (message.service == Service::kProcesses ? is_foreign : is_outdated_) continue;
    if (!context_.owner.on_link_message(*this, message)) {
      return absl::InvalidArgumentError(
          fmt::format("malformed message for service {}", static_cast<int>(message.service)));
    }
  }
  return absl::OkStatus();
}

void PeerLink::on_message_appended(Service service) {
  ++context_.counters.messages_sent;
  if (get_bounded_bytes() > context_.options.max_queued_bytes) {
    SUBSPACE_COUNT_PATH("peer_queue_overflowed");
    send_status_ = absl::ResourceExhaustedError(fmt::format(
        "send queue of {} bytes exceeds max_queued_bytes {} at a message for service {}",
        get_queued_bytes(), context_.options.max_queued_bytes, static_cast<int>(service)));
  } else if (frame_.get_message_bytes() >= kPeerFrameFlushBytes) {
    send_frame();
  } else if (service == Service::kFeedServer || service == Service::kFeedClient) {
    if (is_flush_posted_ || deferred_flush_timer_.is_running()) return;
    const MonotonicTime flush_time = send_time_ + context_.options.feed_frame_interval;
    const MonotonicTime now = context_.loop.get_time();
    if (flush_time > now) return deferred_flush_timer_.start(flush_time - now);
  }
  post_flush();
}

void PeerLink::fail_later(Status reason) {
  send_status_.Update(std::move(reason));
  post_flush();
}

void PeerLink::post_flush() {
  if (!std::exchange(is_flush_posted_, true)) scope_.post([this] { flush_messages(); });
}

void PeerLink::flush_messages() {
  is_flush_posted_ = false;
  if (is_closed()) return;
  if (!send_status_.ok()) {
    context_.owner.on_link_failure(*this, send_status_);
  } else if (frame_.get_message_bytes() > 0) {
    send_frame();
  }
}

void PeerLink::send_frame() {
  const std::string_view bytes = frame_.finish(++sent_sequence_, context_.clock.get_time());
  connection_->send(bytes);
  ++context_.counters.frames_sent;
  context_.counters.bytes_sent += bytes.size();
  frame_.clear();
  deferred_flush_timer_.stop();
  send_time_ = context_.loop.get_time();
  time_since_send_ = {};
  publish_queued_bytes();
}

void PeerLink::publish_queued_bytes() {
  if (is_closed()) return;
  const size_t byte_count = get_queued_bytes();
  shared_state_->queued_bytes.store(byte_count, std::memory_order_relaxed);
  if (byte_count >= context_.options.get_congestion_bytes() / 16)
    publish_timer_.start(kPublishInterval);
}

}  // namespace subspace
