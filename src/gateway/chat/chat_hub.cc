#include "gateway/chat/chat_hub.h"

#include "common/prefetch.h"
#include "gateway/connection/frame_codec.h"

namespace subspace {
namespace {

constexpr size_t kMaxRecentMessages = 1024;
constexpr Duration kRecentMessageRetention = 5s;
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

void ChatFeed::on_subscribed(uint64_t newest_sequence) {
  // Any of them may have been redacted while this node was detached.
  recent_messages_.clear();
  if (newest_sequence <= newest_sequence_) return;
  newest_sequence_ = newest_sequence;
  notify_subscribers();
}

void ChatFeed::on_chat_message(const v1::ChatMessage& message, bool is_broadcast) {
  is_broadcast_ = is_broadcast;
  if (message.sequence() <= newest_sequence_) return;
  if (message.sequence() != newest_sequence_ + 1) recent_messages_.clear();
  newest_sequence_ = message.sequence();

  const MonotonicTime now = loop_.get_time();
  RecentMessage& recent = recent_messages_.emplace_back(
      RecentMessage{.receive_time = now, .log_time = ClusterTime(message.cluster_time())});
  append_message_field(v1::ServerFrame::kChatMessagesFieldNumber, message, recent.encoded);
  if (recent_messages_.size() > kMaxRecentMessages) recent_messages_.pop_front();
  notify_subscribers();
}

void ChatFeed::drop_old_messages(MonotonicTime now) {
  while (!recent_messages_.empty() &&
         now - recent_messages_.front().receive_time > kRecentMessageRetention) {
    recent_messages_.pop_front();
  }
}

void ChatFeed::on_chat_redaction(const v1::ChatMessage& message) {
  // A subscriber that has yet to get the message now reads it from the shard, without its text.
  while (find_encoded_message(message.sequence()) != nullptr) recent_messages_.pop_front();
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
