#include "gateway/connection/client_connection.h"

#include <algorithm>
#include <array>

#include "common/prefetch.h"
#include "gateway/connection/frame_codec.h"
#include "gateway/connection/update_frame.h"
#include "model/account_limits.h"
#include "model/default_settings.h"
#include "model/protocol.h"
#include "model/welcome.h"

namespace subspace {
namespace {

// Bytes queued beyond the socket's buffer at which view and chat output is held back.
constexpr size_t kCongestionBytes = size_t{32} << 10;
// A congested client that reads nothing for this long is disconnected.
constexpr Milliseconds kSlowReaderTimeout = 15s;
// Keeps a frame of several large replies below kMaxServerFrameBytes.
constexpr size_t kMaxPendingBytes = size_t{256} << 10;
// Replies cannot coalesce, so past this many queued bytes the server stops reading requests.
constexpr size_t kMaxQueuedReplyBytes = size_t{8} << 20;
// A longer frame is sent at once, so that the output budget counts it before the next is assembled.
constexpr size_t kMaxBatchedFrameBytes = 4096;
constexpr size_t kPrefetchedTransportBytes = 192;
constexpr size_t kPrefetchedSessionBytes = 192;
constexpr size_t kBytesPerInputToken = 4096;
constexpr size_t kMaxAdvertisedAddresses = 16;
constexpr Duration kIdleFrameInterval = kServerKeepaliveInterval * 9 / 10;

// Twice what the rate limits admit: a client that merely exceeds one is told so by its refusals,
// and only a flood is slowed down.
TokenBucket<MonotonicTime> make_input_limiter(const AccountLimits& limits) {
  const uint64_t rate = 2 * (uint64_t{limits.get_updates_per_second()} +
                             limits.get_commands_per_second() + limits.get_reads_per_second());
  return {Duration(1s) / rate, 5s};
}

// A node that knows no leader is cut off or fenced, and its topology may be of any age.
bool knows_any_leader(const GatewayContext& context) {
  for (uint32_t shard = 0; shard < context.settings.shard_count(); ++shard) {
    if (context.router.find_leader(ShardId(shard))) return true;
  }
  return false;
}

void append_address_fields(const GatewayContext& context, std::string& frame) {
  const std::vector<std::string>& addresses = context.addresses;
  const uint32_t first_index = context.loop.generate_random();
  for (size_t offset = 0; offset < std::min(addresses.size(), kMaxAdvertisedAddresses); ++offset) {
    append_bytes_field(v1::ServerFrame::kAddressesFieldNumber,
                       addresses[(first_index + offset) % addresses.size()], frame);
  }
}

}  // namespace

ClientConnection::ClientConnection(uint64_t id, std::unique_ptr<Connection> transport,
                                   GatewayContext& context, Owner& owner)
    : FrameSender(context.scheduler),
      id_(id),
      context_(context),
      owner_(owner),
      transport_(std::move(transport)),
      input_limiter_(make_input_limiter({context.settings})),
      receive_time_(context.loop.get_time()),
      send_time_(receive_time_),
      liveness_index_(context.liveness_timers.add_owner(*this)) {
  transport_->set_handler(*this, kMaxLoginFrameBytes);
  context.liveness_timers.set_deadline(liveness_index_, send_time_ + kIdleFrameInterval);
}

void ClientConnection::start_session(std::unique_ptr<Session> session, bool is_operator) {
  session_ = std::move(session);
  is_operator_ = is_operator;
  schedule_frame(Urgency::kKeepalive);
}

void ClientConnection::send_welcome(v1::Welcome welcome, bool includes_bodies) {
  if (transport_ == nullptr) return;
  if (includes_bodies) append_bodies(context_.validator.get_solar_system(), welcome);
  welcome.set_protocol_version(kProtocolVersion);
  welcome.set_epoch(context_.options.epoch);
  *welcome.mutable_settings() = fill_default_settings(context_.settings);
  append_message_field(v1::ServerFrame::kWelcomeFieldNumber, welcome, pending_fields_);
  advertise_addresses();
  is_logged_in_ = true;
  is_service_ = welcome.is_service();
  input_limiter_ = make_input_limiter({context_.settings, is_service_});
  receive_time_ = context_.loop.get_time();
  transport_->set_handler(*this, kMaxClientFrameBytes);
  schedule_frame(Urgency::kImmediate);
}

void ClientConnection::send_reply(uint64_t request_id, const v1::Reply& reply) {
  if (transport_ == nullptr) return;
  if (reply.has_error() && v1::ErrorCode_IsValid(reply.error().code())) {
    ++context_.statistics.refusal_counts[reply.error().code()];
  }
  // A definition gets a frame of its own, which saves a copy.
  if (reply.definition().content().size() > kCongestionBytes) {
    const MonotonicTime now = context_.loop.get_time();
    std::string& frame = begin_frame(false, now);
    append_reply_field(request_id, reply, frame);
    finish_frame(frame, now);
    return update_backpressure(now);
  }
  append_reply_field(request_id, reply, pending_fields_);
  if (pending_fields_.size() > kMaxPendingBytes) write_pending_fields();
  schedule_frame(Urgency::kImmediate);
}

void ClientConnection::announce_settings(const v1::Settings& previous) {
  if (transport_ == nullptr) return;
  input_limiter_ = make_input_limiter({context_.settings, is_service_});
  if (session_ != nullptr) session_->on_settings_changed(previous);
  if (!is_logged_in_) return;
  former_max_pending_requests_ =
      std::max(former_max_pending_requests_, previous.max_pending_requests());
  has_unsent_settings_ = true;
  schedule_frame(Urgency::kDelivery);
}

void ClientConnection::suggest_redirect(std::string_view address) {
  ++context_.statistics.redirect_count;
  append_bytes_field(v1::ServerFrame::kRedirectAddressFieldNumber, address, pending_fields_);
  // On a node that lacks CPU, deliveries queue for seconds.
  schedule_frame(Urgency::kImmediate);
}

void ClientConnection::add_routing_hint(const Affinity& affinity) {
  append_bytes_field(v1::ServerFrame::kRoutingHintFieldNumber, encode_routing_hint(affinity),
                     pending_fields_);
}

void ClientConnection::set_standby_address(std::string_view address) {
  if (address.empty() || address == standby_address_) return;
  standby_address_ = address;
  has_unsent_standby_address_ = true;
}

bool ClientConnection::is_congested() const {
  return transport_ == nullptr || transport_->get_queued_bytes() > kCongestionBytes;
}

std::unique_ptr<Connection> ClientConnection::take_transport() {
  if (!transport_->detach_from_loop()) return nullptr;
  std::unique_ptr<Connection> transport = std::move(transport_);
  close_transport();
  return transport;
}

void ClientConnection::redirect_login(std::string_view address) {
  if (transport_ == nullptr) return;
  suggest_redirect(address);
  write_pending_fields();
  close_transport();
}

void ClientConnection::disconnect(const v1::Error& error) {
  if (transport_ == nullptr) return;
  if (v1::ErrorCode_IsValid(error.code())) ++context_.statistics.disconnect_counts[error.code()];
  append_message_field(v1::ServerFrame::kDisconnectFieldNumber, error, pending_fields_);
  write_pending_fields();
  close_transport();
}

void ClientConnection::on_frame(std::string_view bytes) {
  ++context_.statistics.received_frame_count;
  has_received_frame_ = true;
  receive_time_ = context_.loop.get_recent_time();
  unanswered_bytes_ += bytes.size();
  // From here on, the budget counts the frame's requests among the unanswered calls.
  if (bytes.size() > kLongFrameBytes) {
    input_buffer_.reservation.set_bytes(0);
    end_speculative_upload(receive_time_);
  }

  std::vector<UpdateRequest>& updates = context_.update_buffer;
  if (is_logged_in_ && !is_operator_ &&
      parse_update_frame(bytes, context_.settings.max_pending_requests(), updates)) {
    charge_input(updates.size(), bytes.size());
    session_->handle_updates(updates, receive_time_);
  } else {
    handle_protobuf_frame(bytes);
  }
  if (bytes.size() > kLongFrameBytes) upload_wait_ = {};
  if (transport_ != nullptr) update_backpressure(receive_time_);
}

void ClientConnection::prefetch_input_state(int level) const {
  if (level == 0) {
    prefetch_object(this);
    prefetch_bytes(session_.get(), kPrefetchedSessionBytes);
  } else if (level < 3 && session_ != nullptr) {
    session_->prefetch_update_state(level - 1);
  }
}

void ClientConnection::on_long_frame(size_t max_bytes) {
  BufferAdmission::Reservation& reservation = input_buffer_.reservation;
  if (reservation.get_bytes() > 0) return;
  if (reservation.is_waiting()) return update_backpressure(context_.loop.get_time());
  speculative_upload_ = std::make_unique<SpeculativeUpload>(
      context_.buffers, max_bytes, transport_->get_received_bytes(), context_.loop.get_time());
  reservation.run_when_granted(max_bytes, context_.loop.get_time(), [this](MonotonicTime now) {
    end_speculative_upload(now);
    input_buffer_.restart_timeout(static_cast<int64_t>(transport_->get_received_bytes()), now);
    update_backpressure(now);
  });
  update_backpressure(context_.loop.get_time());
}

void ClientConnection::end_speculative_upload(MonotonicTime now) {
  if (speculative_upload_ != nullptr) upload_wait_ = speculative_upload_->get_paused_duration(now);
  speculative_upload_.reset();
}

void ClientConnection::handle_protobuf_frame(std::string_view bytes) {
  alignas(8) std::array<char, 2048> arena_block;
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  v1::ClientFrame& frame = *google::protobuf::Arena::CreateMessage<v1::ClientFrame>(&arena);
  Refusal refusal = parse_client_frame(
      bytes, is_operator_ ? kMaxOperatorFrameFields : kMaxPlayerFrameFields, frame);
  if (!refusal) refusal = check_frame(frame);
  if (refusal) return disconnect(*refusal);

  if (!is_operator_) charge_input(frame.requests_size(), bytes.size());
  if (session_ == nullptr) {
    owner_.on_login(*this, frame.login());
  } else if (is_logged_in_) {
    if (bytes.size() > kBytesPerInputToken) session_->on_large_frame(bytes.size());
    session_->handle_frame(frame);
  }
}

void ClientConnection::charge_input(size_t request_count, size_t frame_bytes) {
  input_limiter_.consume_tokens(
      std::max<size_t>(request_count, 1) + frame_bytes / kBytesPerInputToken, receive_time_);
}

Refusal ClientConnection::check_frame(const v1::ClientFrame& frame) const {
  if (frame.has_login() != (session_ == nullptr)) {
    return make_error(v1::MALFORMED_FRAME, "login must be in the first frame and in no other");
  }
  if (!is_logged_in_ && !frame.requests().empty()) {
    return make_error(v1::MALFORMED_FRAME, "a request was sent before the Welcome");
  }
  if (frame.requests_size() >
      int64_t{std::max(context_.settings.max_pending_requests(), former_max_pending_requests_)}) {
    return make_error(v1::LIMIT_EXCEEDED,
                      "request count {} of one frame exceeds max_pending_requests {}",
                      frame.requests_size(), context_.settings.max_pending_requests());
  }
  return {};
}

void ClientConnection::on_close(const Status& reason) {
  if (!absl::IsResourceExhausted(reason)) return close_transport();
  disconnect(make_error(v1::LIMIT_EXCEEDED, "{}", std::string(reason.message())));
}

void ClientConnection::assemble_frame(MonotonicTime now, std::string& buffer) {
  if (transport_ == nullptr) return;
  transport_->prefetch_send_state(1);
  if (const Refusal refusal = check_transfer_rates(now)) return disconnect(*refusal);
  if (!is_congested()) {
    congestion_.reset();
    const std::string& frame = begin_frame(true, now);
    if (frame.size() <= kMaxBatchedFrameBytes) {
      assembled_frame_ = &buffer.assign(frame);
      return;
    }
    finish_frame(frame, now);
  } else if (is_reader_stalled()) {
    return disconnect(make_error(v1::SLOW_READER, "the client read nothing for {} ms",
                                 kSlowReaderTimeout.count()));
  } else {
    if (!pending_fields_.empty()) write_pending_fields();
    send_time_ = now;
  }
  update_backpressure(now);
}

void ClientConnection::send_frame(MonotonicTime now) {
  if (assembled_frame_ == nullptr) return;
  finish_frame(*std::exchange(assembled_frame_, nullptr), now);
  update_backpressure(now);
}

void ClientConnection::prefetch_direct_state() const {
  prefetch_bytes(transport_.get(), kPrefetchedTransportBytes);
  prefetch_bytes(session_.get(), kPrefetchedSessionBytes);
}

void ClientConnection::prefetch_indirect_state() const {
  if (transport_ != nullptr) transport_->prefetch_send_state(0);
  if (session_ != nullptr) session_->prefetch_frame_state();
}

void ClientConnection::write_pending_fields() {
  const MonotonicTime now = context_.loop.get_time();
  finish_frame(begin_frame(false, now), now);
}

std::string& ClientConnection::begin_frame(bool includes_streams, MonotonicTime now) {
  // Frames must leave in the order of their assembly.
  send_frame(now);
  std::string& frame = context_.frame_buffer;
  frame = pending_fields_;
  pending_fields_.clear();
  if (pending_fields_.capacity() > 1024) pending_fields_.shrink_to_fit();
  if (is_logged_in_) {
    if (has_unsent_addresses_ && knows_any_leader(context_)) {
      has_unsent_addresses_ = false;
      append_address_fields(context_, frame);
    }
    if (std::exchange(has_unsent_standby_address_, false))
      append_bytes_field(v1::ServerFrame::kStandbyAddressFieldNumber, standby_address_, frame);
    if (std::exchange(has_unsent_settings_, false)) {
      append_message_field(v1::ServerFrame::kSettingsFieldNumber,
                           fill_default_settings(context_.settings), frame);
    }
    if (now >= next_cluster_time_report_) {
      next_cluster_time_report_ = now + kIdleFrameInterval;
      append_cluster_time_field(context_.clock.get_time(), frame);
    }
    session_->append_clock_fields(frame);
    includes_streams ? session_->append_stream_fields(frame)
                     : session_->append_status_fields(frame);
  }
  return frame;
}

void ClientConnection::finish_frame(const std::string& frame, MonotonicTime now) {
  transport_->send(frame);
  sent_bytes_ += std::ssize(frame);
  send_time_ = now;
  ++context_.statistics.sent_frame_count;
  context_.statistics.sent_bytes += frame.size();
}

int64_t ClientConnection::measure_delivered_bytes() const {
  return sent_bytes_ - static_cast<int64_t>(transport_->measure_undelivered_bytes());
}

bool ClientConnection::is_reader_stalled() {
  const Congestion current{measure_delivered_bytes(), context_.loop.get_time()};
  if (!congestion_ || current.delivered_bytes > congestion_->delivered_bytes) congestion_ = current;
  congestion_->delivered_bytes = current.delivered_bytes;
  return current.progress_time - congestion_->progress_time > kSlowReaderTimeout;
}

Refusal ClientConnection::check_transfer_rates(MonotonicTime now) {
  const auto make_refusal = [](v1::ErrorCode code, std::string_view verb) {
    return make_error(
        code, "the client {} less than {} bytes in {} ms while others wait for memory", verb,
        TransferBuffer::kMinProgressBytes, TransferBuffer::kProgressTimeout.count());
  };
  if (input_buffer_.is_reserved() &&
      input_buffer_.should_revoke(static_cast<int64_t>(transport_->get_received_bytes()), now)) {
    return make_refusal(v1::UNAVAILABLE, "sent");
  }
  if (output_buffer_.is_reserved() &&
      output_buffer_.should_revoke(measure_delivered_bytes(), now)) {
    return make_refusal(v1::SLOW_READER, "read");
  }
  return {};
}

void ClientConnection::update_output_buffer(size_t queued_bytes, MonotonicTime now) {
  const size_t excess_bytes = queued_bytes - std::min(queued_bytes, kCongestionBytes);
  if (!output_buffer_.is_reserved()) {
    if (excess_bytes == 0) return;
    output_buffer_.restart_timeout(measure_delivered_bytes(), now);
  }
  output_buffer_.reservation.set_bytes(excess_bytes);
}

void ClientConnection::update_backpressure(MonotonicTime now) {
  const size_t queued_bytes = transport_->get_queued_bytes();
  update_output_buffer(queued_bytes, now);
  const size_t unanswered_count = session_->get_unanswered_count();
  if (unanswered_count == 0) unanswered_bytes_ = 0;
  const bool is_upload_paused =
      speculative_upload_ != nullptr &&
      !speculative_upload_->record_progress(transport_->get_received_bytes(),
                                            session_->has_open_ended_warp(), now);
  // Many small requests and replies can exhaust a budget too. That stops only those who use it.
  const bool awaits_budget =
      is_upload_paused ||
      (unanswered_bytes_ > kLongFrameBytes && !input_buffer_.is_reserved() &&
       context_.buffers.is_exhausted(BufferPool::kInput)) ||
      (output_buffer_.is_reserved() && context_.buffers.is_exhausted(BufferPool::kOutput));
  const bool should_pause = unanswered_count >= context_.settings.max_pending_requests() ||
                            queued_bytes > kMaxQueuedReplyBytes || awaits_budget ||
                            input_limiter_.is_exhausted(now);
  if (should_pause != is_reading_paused_) transport_->set_reading_paused(should_pause);
  // The client is not silent while the server declines to listen.
  if (is_reading_paused_) receive_time_ = now;
  is_reading_paused_ = should_pause;

  if (should_pause || congestion_ || is_congested()) {
    // No event reports the end of either condition, so they are polled.
    schedule_frame(Urgency::kDelivery);
  } else if (unanswered_count > 0 || !is_logged_in_ || input_buffer_.is_reserved() ||
             speculative_upload_ != nullptr) {
    schedule_frame(Urgency::kKeepalive);
  }
}

void ClientConnection::on_deadline(MonotonicTime now) {
  const Milliseconds timeout(context_.settings.login_timeout_ms());
  // A client cannot send keepalives in the middle of a long frame.
  // While reading is paused, its activity shows only in the socket.
  const size_t unread_bytes = is_reading_paused_ ? transport_->measure_unread_bytes() : 0;
  const uint64_t bytes = transport_->get_received_bytes() + unread_bytes;
  if (is_logged_in_ && bytes > received_bytes_ && !has_received_frame_) {
    receive_time_ = now;
    session_->on_partial_frame();
  }
  received_bytes_ = bytes;
  has_received_frame_ = false;
  if (now - receive_time_ >= timeout) {
    // The client has sent its Login, and rightly awaits the Welcome.
    if (session_ != nullptr && !is_logged_in_) {
      return disconnect(make_error(
          v1::UNAVAILABLE, "the cluster did not decide the login within login_timeout_ms {}",
          timeout.count()));
    }
    if (is_logged_in_) session_->on_login_timeout();
    return disconnect(make_error(v1::LOGIN_TIMED_OUT, "no frame arrived within login_timeout_ms {}",
                                 timeout.count()));
  }
  // A hidden browser tab runs no timers, but the browser answers pings.
  const Duration max_silence = get_client_keepalive_interval(context_.settings);
  if (is_logged_in_ && now - receive_time_ + kIdleFrameInterval >= max_silence) {
    transport_->send_ping();
  }
  MonotonicTime keepalive_time = send_time_ + kIdleFrameInterval;
  if (keepalive_time <= now) {
    // On a saturated loop deliveries queue for seconds, and the client would reconnect.
    const bool is_overdue = now - send_time_ > kServerKeepaliveInterval;
    if (session_ != nullptr) schedule_frame(is_overdue ? Urgency::kImmediate : Urgency::kDelivery);
    keepalive_time = now + kPendingKeepaliveInterval;
  }
  context_.liveness_timers.set_deadline(liveness_index_,
                                        std::min(keepalive_time, receive_time_ + timeout));
}

void ClientConnection::close_transport() {
  SUBSPACE_CHECK(assembled_frame_ == nullptr);
  transport_.reset();
  input_buffer_.reservation.set_bytes(0);
  speculative_upload_.reset();
  context_.liveness_timers.set_deadline(liveness_index_, MonotonicTime::max());
  owner_.on_closed(*this);
}

}  // namespace subspace
