#include "net/datagram_connection.h"

#include <algorithm>
#include <vector>

#include "common/bytes.h"
#include "common/path_counter.h"
#include "common/prefetch.h"

namespace subspace {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kSkipPrefix = "\0\3"sv;

// The handler does not see control messages, and so cannot charge for their size.
constexpr size_t kMaxControlMessageBytes = 256;
// A client asks for datagrams after this many frames, so a redirected login never does.
constexpr uint64_t kFramesBeforeRequest = 4;
// About TCP's initial congestion window. A faster flow moves to the stream.
constexpr size_t kMaxUnacknowledgedBytes = size_t{12} << 10;
// Longer than the 200 ms between a pilot's updates, which then carry every acknowledgement.
constexpr Duration kAcknowledgementDelay = 250ms;
// While frames keep arriving, each reveals the loss of its predecessor, so a client acknowledges up
// to this much later. A failed path is still repaired within the 1.8 s that clients tolerate.
constexpr Duration kMaxPostponement = 650ms;
constexpr size_t kMaxPostponedBytes = kMaxUnacknowledgedBytes / 4;
// A client's keepalive is an empty frame. Its acknowledgement waits this much longer, for the frame
// that a node sends at least once a second.
constexpr Duration kKeepalivePostponement = 800ms;
// The stream may overtake the acknowledgement that was sent before it.
constexpr Duration kMaxAcknowledgementSkew = 100ms;
// Two round trips are added to it.
constexpr Duration kRepairTimeout = 400ms;
// TCP retransmits after 200 ms and a round trip, and again after twice that. An announced frame
// has stalled if it misses the first, and its stream is reset if it then misses the second. Two
// round trips are added to each timeout.
constexpr Duration kAnnouncedFrameTimeout = 250ms;
constexpr Duration kStalledFrameTimeout = 400ms;
constexpr Duration kReorderTimeout = 10ms;
constexpr size_t kMaxReorderedFrames = 4;
// Keeps a datagram from overtaking the stream, and a run of large frames from alternating routes.
constexpr Duration kDelayAfterStreamFrame = 30ms;
// Keeps middleboxes from closing the stream as idle. Only a client applies it, since TCP
// acknowledges its frame in the other direction.
constexpr Duration kMaxStreamIdleTime = 30s;
// A stream that has been idle for this long may have died unnoticed.
constexpr Duration kMaxUnannouncedIdleTime = 2s;
// Just under the time between two keepalives of a node.
constexpr Duration kStreamStallTimeout = 900ms;
constexpr Duration kMaxDeadlineLateness = 50ms;
constexpr size_t kPrefetchedFrameBytes = 128;
constexpr size_t kPrefetchedStreamBytes = 32;
constexpr size_t kPrefetchedHandlerBytes = 256;

}  // namespace

std::unique_ptr<DatagramConnection> DatagramConnection::accept_stream(
    std::unique_ptr<Connection> stream, ServerLoops loops) {
  const ServerLoop& loop = loops->at(stream->get_loop_index());
  auto connection = std::make_unique<DatagramConnection>(std::move(stream), loop.dispatcher);
  connection->start_as_server(loop.socket);
  connection->server_loops_ = std::move(loops);
  return connection;
}

DatagramConnection::DatagramConnection(std::unique_ptr<Connection> stream,
                                       std::shared_ptr<DatagramDispatcher> dispatcher)
    : stream_(std::move(stream)),
      dispatcher_(std::move(dispatcher)),
      id_(dispatcher_->add_target(*this)),
      negotiation_(dispatcher_->get_entropy()) {}

DatagramConnection::~DatagramConnection() {
  if (!unacknowledged_frames_.empty()) send_on_stream(std::nullopt, dispatcher_->get_time());
  if (dispatcher_ != nullptr) dispatcher_->remove_target(id_);
}

bool DatagramConnection::detach_from_loop() {
  if (!server_loops_ || !negotiation_.awaits_request() || !stream_->detach_from_loop())
    return false;
  std::exchange(dispatcher_, nullptr)->remove_target(id_);
  return true;
}

void DatagramConnection::attach_to_loop(size_t loop_index) {
  stream_->attach_to_loop(loop_index);
  const ServerLoop& loop = server_loops_->at(loop_index);
  dispatcher_ = loop.dispatcher;
  id_ = dispatcher_->add_target(*this);
  negotiation_ = DatagramNegotiation(dispatcher_->get_entropy());
  start_as_server(loop.socket);
}

void DatagramConnection::set_handler(ConnectionHandler& handler, size_t max_frame_bytes) {
  handler_ = &handler;
  max_frame_bytes_ = max_frame_bytes;
  stream_->set_handler(*this, max_frame_bytes);
}

void DatagramConnection::send(std::string_view frame) {
  const MonotonicTime now = dispatcher_->get_recent_time();
  is_last_frame_on_datagram_ = can_send_datagram(frame.size(), now);
  if (!is_last_frame_on_datagram_) {
    announce_if_idle(sent_count_, now);
    return send_on_stream(frame, now);
  }
  const bool is_first = unacknowledged_frames_.empty();
  append_length_prefixed(unacknowledged_frames_, frame);
  ++sent_count_;
  if (is_first) restart_repair_deadline(now);
  repair_deadline_ =
      std::min(now + get_repair_timeout(), is_client_ ? repair_deadline_ : max_repair_deadline_);
  // An empty frame is a keepalive, which gets no reply.
  if (is_client_ && !frame.empty())
    tail_loss_probe_.on_request_sent(now, path_->get_round_trip_time());
  datagram_send_time_ = now;
  send_packet(Packet::Type::kFrame, sent_count_ - 1, frame);
}

size_t DatagramConnection::get_queued_bytes() const {
  const size_t size = is_stream_drained_ ? 0 : stream_->get_queued_bytes();
  is_stream_drained_ = size == 0;
  return size;
}

void DatagramConnection::prefetch_deadlines_and_path(size_t path_bytes) const {
  const char* start = reinterpret_cast<const char*>(&bytes_to_acknowledge_);
  prefetch_bytes(start, reinterpret_cast<const char*>(&path_) + path_bytes - start);
  // The flag of the optional, and the stream's indexes after it.
  prefetch_bytes(reinterpret_cast<const char*>(&stream_send_index_) - 8, 24);
}

// For a frame on the stream.
void DatagramConnection::prefetch_input_state(int level) const {
  if (level > 0) return is_closed_ ? void() : handler_->prefetch_input_state(level - 1);
  prefetch_deadlines_and_path(0);
  prefetch_bytes(handler_, kPrefetchedHandlerBytes);
}

void DatagramConnection::prefetch_send_state(int level) const {
  if (level == 0) {
    prefetch_deadlines_and_path(DatagramPath::kSendBytes);
    if (!is_last_frame_on_datagram_) prefetch_bytes(stream_.get(), kPrefetchedStreamBytes);
  } else if (is_last_frame_on_datagram_) {
    path_->prefetch_write_key(kPrefetchedFrameBytes);
    dispatcher_->prefetch_deadline(id_);
    prefetch_bytes(unacknowledged_frames_.data() + unacknowledged_frames_.size(),
                   kPrefetchedFrameBytes);
  } else {
    stream_->prefetch_send_state(0);
  }
}

void DatagramConnection::set_reading_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) stream_deadline_ = MonotonicTime::max();
  stream_->set_reading_paused(is_paused);
}

// An invalid control message is passed on, and the handler refuses it like any malformed frame.
void DatagramConnection::on_frame(std::string_view frame) {
  if (is_closed_) return;
  is_stream_stalled_ = false;
  stream_deadline_ = MonotonicTime::max();
  end_repair_postponement();
  if (frame.starts_with('\0') && accept_control_message(frame)) return;
  if (stream_receive_index_++ < received_count_) {
    // A longer frame cannot repeat a datagram, and must not evade the handler's rate limit.
    if (frame.size() <= DatagramPath::kMaxFrameBytes) return;
  } else if (++received_count_ == kFramesBeforeRequest && negotiation_.needs_offer()) {
    stream_->send(DatagramNegotiation::encode_request(id_));
  }
  deliver_frame(frame);
}

void DatagramConnection::on_close(const Status& reason) {
  if (!std::exchange(is_closed_, true)) handler_->on_close(reason);
}

void DatagramConnection::on_datagram(const Datagram& datagram, MonotonicTime now) {
  ++received_datagram_count_;
  received_datagram_bytes_ += datagram.bytes.size();
  if (!path_ || is_closed_) return;
  std::array<char, kMaxDatagramBytes> buffer;
  const std::optional<Packet> packet = path_->open_packet(datagram, buffer);
  if (!packet) return;
  if (packet->type == Packet::Type::kReset) return reset_connection();
  accept_acknowledgement(packet->received_count, now);
  // Refusing datagrams moves the peer to the stream. If that is dead, the owner then sees silence.
  // A probe states no count.
  if (packet->type != Packet::Type::kProbe)
    is_stream_stalled_ = detect_stream_stall(packet->received_count, now);
  if (packet->type == Packet::Type::kProbe && !is_stream_stalled_)
    send_limited_packet(Packet::Type::kEcho, packet->number, now);
  if (packet->type == Packet::Type::kEcho) path_->accept_echo(packet->number, now);
  if (packet->type == Packet::Type::kGap && !unacknowledged_frames_.empty()) {
    path_->record_gap(now);
    repair_loss(now);
  }
  if (packet->type == Packet::Type::kAnnouncement && packet->number >= stream_receive_index_)
    await_stream_bytes(now);
  if (packet->type == Packet::Type::kStall) handler_->on_stall();
  path_->send_probe_if_due(now, dispatcher_->get_entropy());
  if (packet->type != Packet::Type::kFrame) return;
  if (packet->number >= received_count_) return accept_frame(*packet, now);
  // A tail loss probe: the request has arrived, so its reply may have been lost.
  if (!is_client_) repeat_newest_frame(now);
}

void DatagramConnection::accept_frame(const Packet& packet, MonotonicTime now) {
  // The stream's backpressure and size limit apply when the frame is sent again.
  if (is_paused_ || is_stream_stalled_ || packet.frame.size() > max_frame_bytes_) {
    return report_gap(now);
  }
  if (packet.number == received_count_) {
    count_datagram_frame(packet.frame.size(), now);
    return deliver_frame(packet.frame);
  }
  if (reorder_buffer_ == nullptr) {
    reorder_buffer_ = std::make_shared<ReorderBuffer>();
    reorder_buffer_->deadline = now + kReorderTimeout;
    publish_deadline();
  }
  if (reorder_buffer_->frames_by_index.size() == kMaxReorderedFrames) return report_gap(now);
  reorder_buffer_->frames_by_index.emplace(packet.number, packet.frame);
  // As in TCP's RACK, only a path that reorders delays the repair of its losses.
  if (!path_->has_seen_reordering() || reorder_buffer_->deadline == MonotonicTime::max())
    report_gap(now);
}

void DatagramConnection::count_datagram_frame(size_t frame_size, MonotonicTime now) {
  ++received_count_;
  MonotonicTime deadline = now + kAcknowledgementDelay;
  if (is_client_ && allows_postponement_) {
    if (acknowledgement_deadline_ == MonotonicTime::max()) {
      bytes_to_acknowledge_ = 0;
      max_acknowledgement_deadline_ = deadline + kMaxPostponement;
    }
    acknowledgement_deadline_ = std::min(deadline, max_acknowledgement_deadline_);
    bytes_to_acknowledge_ += frame_size;
    if (bytes_to_acknowledge_ > kMaxPostponedBytes)
      max_acknowledgement_deadline_ = acknowledgement_deadline_;
  } else {
    if (allows_postponement_ && frame_size == 0) deadline += kKeepalivePostponement;
    acknowledgement_deadline_ = std::min(deadline, acknowledgement_deadline_);
  }
  publish_deadline();
}

void DatagramConnection::deliver_frame(std::string_view frame) {
  // It also expires if the connection is destroyed.
  const std::weak_ptr<ReorderBuffer> buffer = reorder_buffer_;
  handler_->on_frame(frame);
  while (!buffer.expired()) {
    const std::optional<std::string> next_frame = take_buffered_frame();
    if (!next_frame) return;
    SUBSPACE_COUNT_PATH("datagram_reordered");
    count_datagram_frame(next_frame->size(), dispatcher_->get_time());
    handler_->on_frame(*next_frame);
  }
}

std::optional<std::string> DatagramConnection::take_buffered_frame() {
  auto& frames = reorder_buffer_->frames_by_index;
  const auto first = frames.erase(frames.begin(), frames.lower_bound(received_count_));
  std::optional<std::string> frame;
  if (first != frames.end() && first->first == received_count_ && !is_paused_ &&
      first->second.size() <= max_frame_bytes_) {
    frame = std::move(frames.extract(first).mapped());
  }
  if (frames.empty()) reorder_buffer_.reset();
  return frame;
}

// The peer repeats the buffered frames too, but the missing datagram may arrive before the stream.
void DatagramConnection::report_gap(MonotonicTime now) {
  if (reorder_buffer_ != nullptr) reorder_buffer_->deadline = MonotonicTime::max();
  send_limited_packet(Packet::Type::kGap, 0, now);
}

void DatagramConnection::send_limited_packet(Packet::Type type, uint64_t number, MonotonicTime now,
                                             std::string_view frame) {
  if (answer_budget_.is_exhausted(now)) return;
  answer_budget_.consume_tokens(1, now);
  send_packet(type, number, frame);
}

void DatagramConnection::on_deadline(MonotonicTime now) {
  if (reorder_buffer_ != nullptr && reorder_buffer_->deadline <= now) report_gap(now);
  if (tail_loss_probe_.get_deadline() <= now) {
    SUBSPACE_COUNT_PATH("tail_loss_probe");
    tail_loss_probe_.on_probe_sent();
    repeat_newest_frame(now);
  }
  if (acknowledgement_deadline_ <= now) send_packet(Packet::Type::kAcknowledgement);
  if (repair_deadline_ <= now) {
    path_->record_failure(now);
    repair_loss(now);
  }
  if (stream_deadline_ <= now) check_stream_progress(now);
  publish_deadline();
}

void DatagramConnection::prefetch_receive_state(size_t datagram_size, int level) const {
  const bool has_frame = datagram_size > DatagramPath::kMaxOverheadBytes && handler_ != nullptr;
  if (level > 0) {
    if (level == 1 && path_) path_->prefetch_read_key(datagram_size);
    // A client reads this count with every frame. Here the loads of a batch overlap.
    if (level == 1 && is_client_) stream_->get_received_bytes();
    if (has_frame && !is_closed_) handler_->prefetch_input_state(level - 1);
    return;
  }
  prefetch_deadlines_and_path(DatagramPath::kReceiveBytes);
  prefetch_bytes(unacknowledged_frames_.data(),
                 std::min(unacknowledged_frames_.size(), kPrefetchedFrameBytes));
  dispatcher_->prefetch_deadline(id_);
  if (is_client_) __builtin_prefetch(stream_.get());
  if (has_frame) prefetch_bytes(handler_, kPrefetchedHandlerBytes);
}

bool DatagramConnection::accept_control_message(std::string_view message) {
  if (message.size() > kMaxControlMessageBytes) return false;
  if (message.starts_with(kSkipPrefix)) return accept_skip(message.substr(kSkipPrefix.size()));
  auto outcome = negotiation_.accept_message(message, id_);
  if (!outcome) return false;
  if (!outcome->reply.empty()) stream_->send(outcome->reply);
  if (outcome->path) {
    allows_postponement_ = outcome->allows_postponement;
    path_.emplace(std::move(*outcome->path), dispatcher_->get_workspace());
    path_->send_probe_if_due(dispatcher_->get_time(), dispatcher_->get_entropy());
  }
  return true;
}

// Each skip passes a delivered frame, so control messages cannot evade the handler's rate limit.
bool DatagramConnection::accept_skip(std::string_view message) {
  const uint64_t index = ByteReader(message).read_varint();
  if (index <= stream_receive_index_ || index > received_count_) return false;
  stream_receive_index_ = index;
  return true;
}

bool DatagramConnection::can_send_datagram(size_t frame_size, MonotonicTime now) {
  if (!path_ || is_closed_) return false;
  path_->send_probe_if_due(now, dispatcher_->get_entropy());

  return path_->is_validated() && frame_size <= DatagramPath::kMaxFrameBytes &&
         unacknowledged_frames_.size() + frame_size <= kMaxUnacknowledgedBytes &&
         now > stream_idle_time_ && (!is_client_ || now < stream_idle_time_ + kMaxStreamIdleTime) &&
         get_queued_bytes() == 0;
}

void DatagramConnection::send_packet(Packet::Type type, uint64_t number, std::string_view frame) {
  path_->send_packet({type, received_count_, number, frame});
  acknowledgement_deadline_ = MonotonicTime::max();
  publish_deadline();
}

void DatagramConnection::repeat_newest_frame(MonotonicTime now) {
  if (unacknowledged_frames_.empty() || !path_->is_validated()) return;
  std::string_view frame;
  for (ByteReader reader(unacknowledged_frames_); !reader.is_empty();)
    frame = reader.read_length_prefixed();
  send_limited_packet(Packet::Type::kFrame, sent_count_ - 1, now, frame);
}

void DatagramConnection::announce_if_idle(uint64_t frame_index, MonotonicTime now) {
  if (path_ && now > stream_idle_time_ + kMaxUnannouncedIdleTime)
    send_packet(Packet::Type::kAnnouncement, frame_index);
}

void DatagramConnection::send_on_stream(std::optional<std::string_view> frame, MonotonicTime now) {
  if (is_client_ && allows_postponement_ && acknowledgement_deadline_ != MonotonicTime::max())
    send_packet(Packet::Type::kAcknowledgement);
  if (frame && stream_send_index_ == sent_count_) {
    stream_->send(*frame);
  } else {
    std::string skip(kSkipPrefix);
    append_varint(skip, first_unacknowledged_index_);
    std::vector<std::string_view> frames;
    if (stream_send_index_ < first_unacknowledged_index_) frames.emplace_back(skip);
    for (ByteReader reader(unacknowledged_frames_); !reader.is_empty();) {
      frames.push_back(reader.read_length_prefixed());
    }
    if (frame) frames.push_back(*frame);
    stream_->send_batch(frames);
    unacknowledged_frames_.clear();
    repair_deadline_ = MonotonicTime::max();
    tail_loss_probe_.cancel_probe();
    publish_deadline();
  }
  if (frame) ++sent_count_;
  stream_send_index_ = first_unacknowledged_index_ = sent_count_;
  // Only a frame beyond the congestion window spends round trips on its way.
  const bool is_long = frame && frame->size() > kMaxUnacknowledgedBytes && path_;
  stream_idle_time_ =
      std::max(stream_idle_time_,
               now + kDelayAfterStreamFrame + (is_long ? 2 * path_->get_round_trip_time() : 0ns));
  is_stream_drained_ = false;
}

void DatagramConnection::accept_acknowledgement(uint64_t received_count, MonotonicTime now) {
  if (received_count <= first_unacknowledged_index_ || received_count > sent_count_) return;
  const uint64_t acknowledged_count =
      received_count - std::exchange(first_unacknowledged_index_, received_count);
  if (received_count == sent_count_) {
    path_->limit_round_trip_time(now - datagram_send_time_);
    unacknowledged_frames_.clear();
    repair_deadline_ = MonotonicTime::max();
    tail_loss_probe_.on_acknowledged(now);
  } else {
    ByteReader reader(unacknowledged_frames_);
    for (uint64_t count = 0; count < acknowledged_count; ++count) reader.read_length_prefixed();
    unacknowledged_frames_.erase(0, unacknowledged_frames_.size() - reader.get_remainder().size());
    restart_repair_deadline(now);
  }
  publish_deadline();
}

bool DatagramConnection::detect_stream_stall(uint64_t received_count, MonotonicTime now) {
  if (received_count >= first_unacknowledged_index_) return false;
  if (std::exchange(lacked_index_, received_count) != received_count) lacked_since_ = now;
  return now - lacked_since_ >= kStreamStallTimeout;
}

void DatagramConnection::await_stream_bytes(MonotonicTime now) {
  if (is_paused_) return;
  stream_received_bytes_ = stream_->get_received_bytes();
  has_reported_stall_ = false;
  stream_deadline_ = now + kAnnouncedFrameTimeout + 2 * path_->get_round_trip_time();
  publish_deadline();
}

void DatagramConnection::check_stream_progress(MonotonicTime now) {
  const Duration lateness = now - std::exchange(stream_deadline_, MonotonicTime::max());
  if (is_closed_ || stream_->get_received_bytes() != stream_received_bytes_) return;
  // After a stall of this loop, the bytes may be waiting in the socket.
  if (lateness > kMaxDeadlineLateness) return await_stream_bytes(now);
  if (!has_reported_stall_) {
    stream_deadline_ = now - lateness + kStalledFrameTimeout + 2 * path_->get_round_trip_time();
    return report_stall();
  }
  // Datagrams are being refused, so the owner already sees silence and applies its own timeout.
  if (is_stream_stalled_) return;
  // A deadline must not destroy a connection, so the peer's answer closes this one.
  send_packet(Packet::Type::kReset);
}

void DatagramConnection::report_stall() {
  has_reported_stall_ = true;
  send_packet(Packet::Type::kStall);
  handler_->on_stall();
}

void DatagramConnection::reset_connection() {
  SUBSPACE_COUNT_PATH("dead_stream_reset");
  send_packet(Packet::Type::kReset);
  on_close(absl::UnavailableError("datagrams arrive, but the stream delivers no bytes"));
}

void DatagramConnection::repair_loss(MonotonicTime now) {
  SUBSPACE_COUNT_PATH("datagram_repair");
  announce_if_idle(sent_count_ - 1, now);
  send_on_stream(std::nullopt, now);
  // Until then, more reports of the same gap may arrive.
  stream_idle_time_ += path_->get_round_trip_time();
}

Duration DatagramConnection::get_repair_timeout() const {
  // An empty frame is kept as one byte.
  const bool has_only_keepalives =
      is_client_ && allows_postponement_ &&
      unacknowledged_frames_.size() == sent_count_ - first_unacknowledged_index_;
  return kRepairTimeout + 2 * path_->get_round_trip_time() +
         (has_only_keepalives ? kKeepalivePostponement : 0ms);
}

void DatagramConnection::restart_repair_deadline(MonotonicTime now) {
  unacknowledged_since_ = now;
  max_repair_deadline_ = repair_deadline_ = now + get_repair_timeout();
  if (!is_client_ && allows_postponement_) max_repair_deadline_ += kMaxPostponement;
}

// The client acknowledges whenever it uses the stream, which restarts the deadline.
void DatagramConnection::end_repair_postponement() {
  if (is_client_ || !allows_postponement_ || unacknowledged_frames_.empty()) return;
  const MonotonicTime deadline = std::max(unacknowledged_since_ + get_repair_timeout(),
                                          dispatcher_->get_time() + kMaxAcknowledgementSkew);
  max_repair_deadline_ = std::min(max_repair_deadline_, deadline);
  repair_deadline_ = std::min(repair_deadline_, deadline);
  publish_deadline();
}

void DatagramConnection::publish_deadline() {
  const MonotonicTime deadline = std::min({repair_deadline_, acknowledgement_deadline_,
                                           stream_deadline_, tail_loss_probe_.get_deadline()});
  dispatcher_->set_deadline(
      id_, reorder_buffer_ == nullptr ? deadline : std::min(deadline, reorder_buffer_->deadline));
}

}  // namespace subspace
