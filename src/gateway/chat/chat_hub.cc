#include "gateway/chat/chat_hub.h"

#include <ranges>

#include "common/path_counter.h"
#include "common/prefetch.h"
#include "gateway/chat/chat_page_reader.h"
#include "gateway/connection/frame_codec.h"

namespace subspace {
namespace {

constexpr size_t kMaxRecentMessages = 1024;
constexpr Duration kRecentMessageRetention = 5s;
// Fewer read the shard one by one, within their own budgets.
constexpr size_t kMinSubscriberCountForLoad = 8;
constexpr Duration kLoadRetryDelay = 1s;
constexpr size_t kPrefetchDistance = 6;
constexpr size_t kPrefetchedSubscriberBytes = 48;

}  // namespace

ChatFeed::ChatFeed(EventLoop& loop, const FrameScheduler& scheduler, ShardClient& shards,
                   v1::Channel channel)
    : loop_(loop), scheduler_(scheduler), shards_(shards), channel_(std::move(channel)) {
  shards_.subscribe(channel_, *this);
}

ChatFeed::~ChatFeed() { shards_.unsubscribe(channel_); }

const std::string* ChatFeed::find_encoded_message(uint64_t sequence) const {
  const uint64_t age = newest_sequence_ - sequence;
  if (sequence > newest_sequence_ || age >= recent_messages_.size()) return nullptr;
  return &recent_messages_[recent_messages_.size() - 1 - age].encoded;
}

bool ChatFeed::can_load_messages(uint64_t first_sequence) const {
  return subscribers_.size() >= kMinSubscriberCountForLoad && first_sequence > expired_sequence_ &&
         first_sequence < get_first_recent_sequence() &&
         newest_sequence_ - first_sequence < kMaxRecentMessages / 2;
}

bool ChatFeed::load_messages(uint64_t first_sequence, ChatSubscriber& subscriber) {
  subscriber.is_awaiting_load_ = true;
  // Older messages may be in an object store that fails, so no subscriber waits for them.
  if (load_ && first_sequence <= first_loaded_sequence_) return false;
  first_loaded_sequence_ = first_sequence;
  SUBSPACE_COUNT_PATH("chat_backlog_shared");
  v1::ReadChat request;
  *request.mutable_channel() = channel_;
  request.set_after_sequence(first_sequence - 1);
  request.set_limit(get_first_recent_sequence() - first_sequence);
  read_chat_page(
      shards_, std::move(request),
      load_.emplace(loop_).guard([this](const v1::Reply& reply) { accept_loaded_page(reply); }));
  return true;
}

void ChatFeed::accept_loaded_page(const v1::Reply& reply) {
  if (reply.has_error()) {
    loop_.start_timer(kLoadRetryDelay, load_->guard([this] { end_load(); }));
    return;
  }
  expired_sequence_ = reply.chat().expired_sequence();
  // A page that starts after expired messages may overlap the recent ones.
  for (const v1::ChatMessage& message : reply.chat().messages() | std::views::reverse) {
    if (message.sequence() + 1 == get_first_recent_sequence() &&
        recent_messages_.size() < kMaxRecentMessages) {
      recent_messages_.push_front(encode_message(message));
    }
  }
  end_load();
}

void ChatFeed::end_load() {
  if (!load_) return;
  load_.reset();
  const DeadlineSeries deadlines =
      scheduler_.spread_chat_deadlines(is_broadcast(), subscribers_.size());
  for (ChatSubscriber* subscriber : subscribers_) {
    if (std::exchange(subscriber->is_awaiting_load_, false))
      subscriber->on_channel_advanced(deadlines.get_deadline(subscriber->index_));
  }
}

ChatFeed::RecentMessage ChatFeed::encode_message(const v1::ChatMessage& message) const {
  RecentMessage recent{.receive_time = loop_.get_time(),
                       .log_time = ClusterTime(message.cluster_time())};
  append_message_field(v1::ServerFrame::kChatMessagesFieldNumber, message, recent.encoded);
  return recent;
}

void ChatFeed::on_subscribed(uint64_t newest_sequence) {
  // Any of them may have been redacted while this node was detached.
  recent_messages_.clear();
  end_load();
  if (newest_sequence <= newest_sequence_) return;
  newest_sequence_ = newest_sequence;
  notify_subscribers();
}

void ChatFeed::on_chat_message(const v1::ChatMessage& message, bool is_broadcast) {
  is_broadcast_ = is_broadcast;
  if (message.sequence() <= newest_sequence_) return;
  if (message.sequence() != newest_sequence_ + 1) recent_messages_.clear();
  newest_sequence_ = message.sequence();
  recent_messages_.push_back(encode_message(message));
  if (recent_messages_.size() > kMaxRecentMessages) recent_messages_.pop_front();
  notify_subscribers();
}

void ChatFeed::drop_old_messages(MonotonicTime now) {
  while (!load_ && !recent_messages_.empty() &&
         now - recent_messages_.front().receive_time > kRecentMessageRetention) {
    recent_messages_.pop_front();
  }
}

void ChatFeed::on_chat_redaction(const v1::ChatMessage& message) {
  // A subscriber that has yet to get the message now reads it from the shard, without its text.
  while (find_encoded_message(message.sequence()) != nullptr) recent_messages_.pop_front();
  end_load();
  for (ChatSubscriber* subscriber : subscribers_) subscriber->on_redaction(message);
}

void ChatFeed::notify_subscribers() {
  const size_t count = subscribers_.size();
  const DeadlineSeries deadlines = scheduler_.spread_chat_deadlines(is_broadcast(), count);
  for (size_t index = 0; index < count; ++index) {
    prefetch_bytes(subscribers_[std::min(index + 2 * kPrefetchDistance, count - 1)],
                   kPrefetchedSubscriberBytes);
    subscribers_[std::min(index + kPrefetchDistance, count - 1)]->prefetch_connection();
    subscribers_[index]->on_channel_advanced(deadlines.get_deadline(index));
  }
}

ChatHub::ChatHub(EventLoop& loop, const FrameScheduler& scheduler, ShardClient& shards)
    : loop_(loop),
      scheduler_(scheduler),
      shards_(shards),
      expiry_timer_(
          loop,
          [this] {
            const MonotonicTime now = loop_.get_time();
            for (auto& [key, feed] : feeds_) feed.drop_old_messages(now);
          },
          SchedulingClass::kBackground) {
  expiry_timer_.start_periodic(kRecentMessageRetention / 2);
}

size_t ChatHub::count_held_messages() const {
  size_t count = 0;
  for (const auto& [key, feed] : feeds_) count += feed.recent_messages_.size();
  return count;
}

ChatFeed& ChatHub::add_subscriber(const v1::Channel& channel, ChatSubscriber& subscriber) {
  ChatFeed& feed =
      feeds_.try_emplace(make_channel_key(channel), loop_, scheduler_, shards_, channel)
          .first->second;
  subscriber.index_ = feed.subscribers_.size();
  feed.subscribers_.push_back(&subscriber);
  shards_.set_reader_count(channel, feed.subscribers_.size());
  return feed;
}

void ChatHub::remove_subscriber(ChatFeed& feed, ChatSubscriber& subscriber) {
  feed.subscribers_.back()->index_ = subscriber.index_;
  feed.subscribers_[subscriber.index_] = feed.subscribers_.back();
  feed.subscribers_.pop_back();
  if (feed.subscribers_.empty()) {
    feeds_.erase(make_channel_key(feed.get_channel()));
  } else {
    shards_.set_reader_count(feed.get_channel(), feed.subscribers_.size());
  }
}

}  // namespace subspace
