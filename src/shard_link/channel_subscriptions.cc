#include "shard_link/channel_subscriptions.h"

#include "shard/chat/channel_key.h"

namespace subspace {

void ChannelSubscriptions::add_subscription(const v1::Channel& channel, ChannelListener& listener) {
  subscriptions_[make_channel_key(channel)] = {{channel}, &listener};
}

void ChannelSubscriptions::remove_subscription(const v1::Channel& channel) {
  subscriptions_.erase(make_channel_key(channel));
}

bool ChannelSubscriptions::update_reader_count(const v1::Channel& channel, uint32_t reader_count) {
  uint32_t& reported_count = subscriptions_.at(make_channel_key(channel)).request.reader_count;
  if (std::abs(int64_t{reader_count} - reported_count) <= reported_count / 8) return false;
  reported_count = reader_count;
  return true;
}

void ChannelSubscriptions::suspend_subscriptions(ClusterTime log_time) {
  for (auto& [key, subscription] : subscriptions_) {
    if (std::exchange(subscription.is_confirmed, false))
      subscription.request.resume_time = log_time;
  }
}

void ChannelSubscriptions::write_subscriptions(link::FrameWriter& writer) const {
  for (const auto& [key, subscription] : subscriptions_) {
    writer.append_gateway_message(subscription.request);
  }
}

void ChannelSubscriptions::confirm_subscription(const link::Subscribed& message) {
  const auto entry = subscriptions_.find(make_channel_key(message.channel));
  if (entry == subscriptions_.end()) return;
  entry->second.is_confirmed = true;
  entry->second.listener->on_subscribed(message.newest_sequence);
}

void ChannelSubscriptions::deliver_message(const link::ChannelMessage& delivery) {
  const v1::ChatMessage& message = delivery.message;
  const auto entry = subscriptions_.find(make_channel_key(message.channel()));
  if (entry == subscriptions_.end() || !entry->second.is_confirmed) return;
  if (message.is_redacted()) {
    entry->second.listener->on_chat_redaction(message);
  } else {
    entry->second.listener->on_chat_message(message, delivery.is_broadcast);
  }
}

}  // namespace subspace
