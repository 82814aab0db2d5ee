#include "gateway/chat/chat_cursor.h"

#include <limits>

#include "common/path_counter.h"
#include "common/prefetch.h"
#include "gateway/admission/cpu_costs.h"
#include "gateway/admission/reply_sizes.h"
#include "gateway/chat/chat_page_reader.h"
#include "gateway/connection/frame_codec.h"

namespace subspace {
namespace {

constexpr size_t kMaxBytesPerFrame = size_t{64} << 10;
constexpr Duration kBacklogRetryDelay = 1s;
// Covers what ClientConnection::schedule_frame() reads.
constexpr size_t kPrefetchedConnectionBytes = 48;

}  // namespace

ChatCursor::ChatCursor(GatewayContext& context, ClientConnection& connection,
                       AccountBudgets& budgets, ChannelAccess& access, const v1::Channel& channel,
                       PendingCursors& pending_cursors)
    : context_(context),
      connection_(connection),
      pending_cursors_(pending_cursors),
      has_access_(!access.check_cached_access(channel)),
      feed_(context.chat.add_subscriber(channel, *this)),
      confirmed_sequence_(channel.has_group_id() ? 0 : std::numeric_limits<uint64_t>::max()),
      budgets_(budgets),
      backlog_reservation_(context.buffers),
      access_(access) {}

ChatCursor::~ChatCursor() {
  pending_cursors_.erase(std::remove(pending_cursors_.begin(), pending_cursors_.end(), this),
                         pending_cursors_.end());
  context_.chat.remove_subscriber(feed_, *this);
}

void ChatCursor::start_after(uint64_t sequence) {
  delivered_sequence_ = sequence;
  discard_backlog();
}

void ChatCursor::update_access() {
  const bool has_access = !access_.check_cached_access(get_channel());
  if (std::exchange(has_access_, has_access) != has_access) discard_backlog();
}

void ChatCursor::confirm_access() {
  const uint64_t sequence = feed_.get_newest_sequence();
  if (confirmed_sequence_ >= sequence || !has_access_ || confirmation_) return;
  const auto on_done = [this, sequence](const Refusal& refusal) {
    confirmation_.reset();
    if (!refusal) confirmed_sequence_ = sequence;
    if (!is_pending_) request_frame(Urgency::kDelivery);
    confirm_access();
  };
  access_.confirm_access(get_channel(), confirmation_.emplace(context_.loop).guard(on_done));
}

void ChatCursor::append_fields(std::string& frame) {
  is_pending_ = false;
  frame.append(redaction_fields_);
  redaction_fields_.clear();
  if (!is_started() || !has_access_) return;
  confirm_access();
  const size_t size_limit = frame.size() + kMaxBytesPerFrame;
  while (append_next_message(frame)) {
    if (frame.size() >= size_limit) return request_frame(Urgency::kDelivery);
  }
  if (*delivered_sequence_ < std::min(feed_.get_newest_sequence(), confirmed_sequence_) &&
      !backlog_read_) {
    request_backlog();
  }
}

bool ChatCursor::append_next_message(std::string& frame) {
  if (backlog_read_ || *delivered_sequence_ >= confirmed_sequence_) return false;
  if (!backlog_.empty()) {
    append_message_field(v1::ServerFrame::kChatMessagesFieldNumber, backlog_.back(), frame);
    delivered_sequence_ = backlog_.back().sequence();
    backlog_.pop_back();
    if (backlog_.empty()) backlog_reservation_.set_bytes(0);
    return true;
  }
  const std::string* encoded = feed_.find_encoded_message(*delivered_sequence_ + 1);
  if (encoded == nullptr) return false;
  frame.append(*encoded);
  ++*delivered_sequence_;
  if (context_.statistics.chat_sampler.should_sample()) record_wait();
  return true;
}

void ChatCursor::record_wait() {
  GatewayStatistics& statistics = context_.statistics;
  WaitHistogram& waits =
      feed_.is_broadcast() ? statistics.chat_broadcast : statistics.chat_delivery;
  waits.add_sample(context_.clock.get_time() - feed_.get_log_time(*delivered_sequence_),
                   WaitSampler::kPeriod);
}

void ChatCursor::prefetch_connection() const {
  prefetch_object(&pending_cursors_);
  prefetch_bytes(&connection_, kPrefetchedConnectionBytes);
}

void ChatCursor::on_channel_advanced(MonotonicTime deadline) {
  if (!has_access_) return;
  confirm_access();
  mark_pending();
  connection_.schedule_frame(deadline);
}

void ChatCursor::mark_pending() {
  if (!std::exchange(is_pending_, true)) pending_cursors_.push_back(this);
}

void ChatCursor::request_frame(Urgency urgency) {
  mark_pending();
  connection_.schedule_frame(urgency);
}

void ChatCursor::on_redaction(const v1::ChatMessage& message) {
  if (!has_access_ && message.sequence() > confirmed_sequence_) return;
  append_message_field(v1::ServerFrame::kChatRedactionsFieldNumber, message, redaction_fields_);
  // The backlog may hold the text.
  discard_backlog();
}

void ChatCursor::request_backlog() {
  if (const Duration delay = budgets_.get_cpu_delay(CpuUse::kChatBacklog); delay > 0s) {
    return on_channel_advanced(context_.loop.get_time() + delay);
  }
  const auto message_count = static_cast<uint32_t>(
      std::min<uint64_t>(feed_.get_newest_sequence() - *delivered_sequence_, kMaxChatReadSize));
  // After a change of leader, all readers of a channel lack the same few messages.
  if (feed_.can_load_messages(*delivered_sequence_ + 1)) {
    if (feed_.load_messages(*delivered_sequence_ + 1, *this))
      budgets_.charge_cpu_time(estimate_lookup_cost(1) + estimate_chat_cost(message_count));
    return;
  }
  backlog_read_.emplace(context_.loop);
  backlog_reservation_.run_when_granted(
      message_count * get_max_chat_message_bytes(context_.settings), context_.loop.get_time(),
      [this, message_count] { read_backlog(message_count); });
}

void ChatCursor::read_backlog(uint32_t message_count) {
  SUBSPACE_COUNT_PATH("chat_backlog_read");
  // In advance, so that leaving the channel does not avoid the charge.
  budgets_.charge_cpu_time(estimate_lookup_cost(1) + estimate_chat_cost(message_count));
  v1::ReadChat request;
  *request.mutable_channel() = get_channel();
  request.set_after_sequence(*delivered_sequence_);
  request.set_limit(message_count);
  context_.shards.read_chat(
      request, backlog_read_->guard([this](const v1::Reply& reply) { accept_backlog(reply); }));
}

void ChatCursor::accept_backlog(const v1::Reply& reply) {
  if (!backlog_reservation_.accept_reply(reply.has_error() ? 0 : reply.ByteSizeLong()))
    return backlog_reservation_.repeat_read(context_.loop.get_time());
  // In an outage of the object store a read fails at once, and each one is charged.
  if (reply.has_error()) {
    backlog_reservation_.set_bytes(0);
    context_.loop.start_timer(kBacklogRetryDelay,
                              backlog_read_->guard([this] { discard_backlog(); }));
    return;
  }
  backlog_read_.reset();
  budgets_.charge_cpu_time(estimate_transfer_cost(reply.ByteSizeLong()));
  if (reply.chat().expired_sequence() > *delivered_sequence_) {
    return connection_.disconnect(
        make_error(v1::SLOW_READER, "chat messages {} to {} expired before they were delivered",
                   *delivered_sequence_ + 1, reply.chat().expired_sequence()));
  }
  backlog_.assign(reply.chat().messages().rbegin(), reply.chat().messages().rend());
  backlog_reservation_.set_bytes(backlog_.empty() ? 0 : reply.ByteSizeLong());
  request_frame(backlog_.empty() ? Urgency::kDelivery : Urgency::kImmediate);
}

void ChatCursor::discard_backlog() {
  backlog_.clear();
  backlog_reservation_.set_bytes(0);
  backlog_read_.reset();
  request_frame(Urgency::kDelivery);
}

}  // namespace subspace
