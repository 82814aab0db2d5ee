#include "client/node_connection.h"

#include <functional>

#include "client/frame_parser.h"
#include "model/protocol.h"
#include "model/refusal.h"

namespace subspace {
namespace {

constexpr Duration kMinGracePeriod = 50ms;
constexpr int kMaxGraceCount = 4;

}  // namespace

NodeConnection::NodeConnection(EventLoop& loop, Network& network, std::string address,
                               uint64_t number, const ClientOptions& options, Owner& owner)
    : loop_(loop),
      address_(std::move(address)),
      number_(number),
      observer_(options.observer),
      parser_(options.frame_parser),
      owner_(owner),
      transport_(network.connect(address_)),
      send_time_(loop.get_time()),
      receive_time_(send_time_),
      await_start_time_(send_time_) {
  if (options.accepts_differences && parser_ == nullptr) decoder_.emplace();
  transport_->set_handler(*this, kMaxServerFrameBytes);
  if (observer_ != nullptr) observer_->on_connection_open(number_, address_);
}

void NodeConnection::send_login(std::string bytes, Network& network, bool may_race) {
  send_frame(bytes);
  if (!may_race) return;
  race_ = std::make_unique<ConnectionRace>(network, std::move(bytes),
                                           std::bind_front(&NodeConnection::adopt_transport, this));
}

size_t NodeConnection::count_racing_attempts() const {
  return race_ != nullptr && received_bytes_ == 0 ? 1 + race_->get_attempt_count() : 0;
}

const std::string& NodeConnection::get_last_attempt_address() const {
  return count_racing_attempts() > 1 ? race_->get_last_address() : address_;
}

void NodeConnection::add_attempt(std::string address) {
  race_->add_attempt(std::move(address), loop_.get_time());
  record_progress();
}

void NodeConnection::adopt_transport(ConnectionRace::Winner winner) {
  address_ = std::move(winner.address);
  transport_ = std::move(winner.transport);
  send_time_ = winner.start_time;
  transport_->set_handler(*this, kMaxServerFrameBytes);
  transport_->send(race_->get_first_frame());
  race_.reset();
  record_progress();
}

void NodeConnection::send_frame(std::string_view bytes) {
  if (observer_ != nullptr) {
    StackMessage<v1::ClientFrame> storage;
    const v1::ClientFrame* frame = storage.parse_bytes(bytes);
    observer_->on_frame_sent(number_, frame ? *frame : v1::ClientFrame::default_instance(), bytes);
  }
  transport_->send(bytes);
  send_time_ = loop_.get_time();
  // A node owes no answer before a request has arrived whole, which takes a while for a long frame.
  if (bytes.size() > kLongFrameBytes) {
    upload_end_time_ = std::max(upload_end_time_, send_time_) +
                       Duration(1s) * std::ssize(bytes) / kMinUploadBytesPerSecond;
  }
}

void NodeConnection::report_close(const v1::Error& reason) {
  if (observer_ != nullptr) std::exchange(observer_, nullptr)->on_connection_close(number_, reason);
}

void NodeConnection::set_awaiting_answer(bool is_awaiting) {
  if (!is_awaiting) {
    await_start_time_.reset();
    upload_end_time_ = {};
  } else if (!await_start_time_) {
    await_start_time_ = send_time_;
  }
}

MonotonicTime NodeConnection::get_timeout_start() const {
  const MonotonicTime keepalive_time = receive_time_ + kServerKeepaliveInterval;
  return std::clamp(std::max(await_start_time_.value_or(keepalive_time), upload_end_time_),
                    receive_time_, keepalive_time);
}

MonotonicTime NodeConnection::get_silence_deadline(Duration timeout) const {
  return std::max(get_timeout_start() + timeout, grace_end_time_);
}

bool NodeConnection::confirm_silence(Duration timeout, Duration lateness) {
  if (transport_->get_received_bytes() != received_bytes_) record_progress();
  const MonotonicTime now = loop_.get_time();
  if (now < get_silence_deadline(timeout)) return false;
  // After a stall of this loop, the node's frames may be waiting in the socket. The verdict needs
  // one more period in which the loop polled and was on time.
  if (grace_count_ >= (lateness > kMinGracePeriod ? kMaxGraceCount : 1)) return true;
  ++grace_count_;
  grace_end_time_ = now + std::max(kMinGracePeriod, std::min(lateness, timeout));
  return false;
}

void NodeConnection::prefetch_input_state(int level) const {
  if (level > 0 && parser_ != nullptr) parser_->prefetch_state(level - 1);
  if (level > 0) return;
  prefetch_object(this);
  __builtin_prefetch(parser_);
  __builtin_prefetch(transport_.get());
  __builtin_prefetch(observer_);
  __builtin_prefetch(&owner_);
}

void NodeConnection::on_frame(std::string_view bytes) {
  // With many clients in a process, its lines arrive while the frame is parsed.
  prefetch_input_state(0);
  record_progress();
  // Only the Login has been sent so far.
  if (!handshake_time_) {
    handshake_time_ = receive_time_ - send_time_;
    race_.reset();
  }
  StackMessage<v1::ServerFrame> storage;
  DecodingBuffer buffer;
  const StatusOr<v1::ServerFrame*> frame = parse_frame(bytes, storage, buffer);
  if (!frame.ok()) return on_close(frame.status());
  if (observer_ != nullptr) observer_->on_frame_received(number_, **frame, bytes);
  owner_.on_frame(*this, **frame);
}

StatusOr<v1::ServerFrame*> NodeConnection::parse_frame(std::string_view bytes,
                                                       StackMessage<v1::ServerFrame>& storage,
                                                       DecodingBuffer& buffer) {
  if (parser_ != nullptr) return parser_->parse_frame(bytes, storage);
  v1::ServerFrame* frame = storage.parse_bytes(bytes);
  if (frame == nullptr) return absl::DataLossError("a frame is not a ServerFrame");
  if (decoder_ && frame->has_view())
    SUBSPACE_RETURN_IF_ERROR(decoder_->decode_update(*frame->mutable_view(), buffer));
  return frame;
}

void NodeConnection::on_close(const Status& reason) {
  owner_.on_failure(*this, make_error(v1::UNAVAILABLE, "the connection to {} failed: {}", address_,
                                      std::string(reason.message())));
}

void NodeConnection::record_progress() {
  const MonotonicTime now = loop_.get_time();
  frame_delay_ = now - get_timeout_start();
  receive_time_ = now;
  received_bytes_ = transport_->get_received_bytes();
  grace_count_ = 0;
}

}  // namespace subspace
