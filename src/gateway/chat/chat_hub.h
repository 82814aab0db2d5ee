#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/task_scope.h"
#include "gateway/connection/frame_scheduler.h"
#include "shard_link/shard_client.h"

namespace subspace {

// One connection's interest in one channel.
class ChatSubscriber {
 public:
  virtual ~ChatSubscriber() = default;

  // A hint that on_channel_advanced() follows soon.
  virtual void prefetch_connection() const {}
  // Neither may add or remove a subscriber.
  virtual void on_channel_advanced(MonotonicTime deadline) = 0;
  virtual void on_redaction(const v1::ChatMessage& message) = 0;

 private:
  friend class ChatFeed;
  friend class ChatHub;

  // In ChatFeed::subscribers_.
  size_t index_ = 0;
  bool is_awaiting_load_ = false;
};

// A node's one subscription to a channel. It keeps the last few seconds of messages, encoded once;
// subscribers pull them at their own pace. If they fall further behind, the feed reads the shard
// once for all of them, unless they are few.
class ChatFeed final : private ChannelListener {
 public:
  ChatFeed(EventLoop& loop, const FrameScheduler& scheduler, ShardClient& shards,
           v1::Channel channel);
  ~ChatFeed() override;

  const v1::Channel& get_channel() const { return channel_; }
  uint64_t get_newest_sequence() const { return newest_sequence_; }
  // The message as a ServerFrame field, or null if it is not among the recent ones.
  const std::string* find_encoded_message(uint64_t sequence) const;
  // Requires that find_encoded_message() finds the message.
  ClusterTime get_log_time(uint64_t sequence) const {
    return recent_messages_[recent_messages_.size() - 1 - (newest_sequence_ - sequence)].log_time;
  }
  // Whether a subscriber that lacks the message should call load_messages() rather than read it.
  bool can_load_messages(uint64_t first_sequence) const;
  // Extends the recent messages back to `first_sequence`. It replaces a running load that begins
  // earlier, and returns false if it waits for any other. `subscriber` gets on_channel_advanced()
  // when the load has ended, with or without that message.
  bool load_messages(uint64_t first_sequence, ChatSubscriber& subscriber);
  // As of the latest message.
  bool is_broadcast() const { return is_broadcast_; }

 private:
  friend class ChatHub;

  struct RecentMessage {
    MonotonicTime receive_time;
    ClusterTime log_time;
    std::string encoded;
  };

  void on_subscribed(uint64_t newest_sequence) override;
  void on_chat_message(const v1::ChatMessage& message, bool is_broadcast) override;
  void on_chat_redaction(const v1::ChatMessage& message) override;
  uint64_t get_first_recent_sequence() const {
    return newest_sequence_ + 1 - recent_messages_.size();
  }
  RecentMessage encode_message(const v1::ChatMessage& message) const;
  void accept_loaded_page(const v1::Reply& reply);
  // Drops the reply of a load that is running.
  void end_load();
  void notify_subscribers();
  void drop_old_messages(MonotonicTime now);

  EventLoop& loop_;
  const FrameScheduler& scheduler_;
  ShardClient& shards_;
  const v1::Channel channel_;
  bool is_broadcast_ = false;
  uint64_t newest_sequence_ = 0;
  // Consecutive, and ending at newest_sequence_.
  std::deque<RecentMessage> recent_messages_;
  std::vector<ChatSubscriber*> subscribers_;
  // The shard no longer has the messages up to this one.
  uint64_t expired_sequence_ = 0;
  // Exists while a read is in flight, or waits to be repeated.
  std::optional<TaskScope> load_;
  uint64_t first_loaded_sequence_ = 0;
};

// The feeds of the channels that this node's connections have joined.
class ChatHub {
 public:
  ChatHub(EventLoop& loop, const FrameScheduler& scheduler, ShardClient& shards);

  size_t count_held_messages() const;

  // The feed exists until its last subscriber is removed.
  ChatFeed& add_subscriber(const v1::Channel& channel, ChatSubscriber& subscriber);
  void remove_subscriber(ChatFeed& feed, ChatSubscriber& subscriber);

 private:
  EventLoop& loop_;
  const FrameScheduler& scheduler_;
  ShardClient& shards_;
  std::map<std::string, ChatFeed> feeds_;
  Timer expiry_timer_;
};

}  // namespace subspace
