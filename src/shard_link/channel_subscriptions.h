#pragma once

#include <map>
#include <string>

#include "shard_link/link_frame.h"
#include "shard_link/listeners.h"

namespace subspace {

// A gateway's subscriptions to the channels of one shard.
class ChannelSubscriptions {
 public:
  void add_subscription(const v1::Channel& channel, ChannelListener& listener);
  void remove_subscription(const v1::Channel& channel);
  // Returns false, and keeps the previous count, if that is within an eighth of `reader_count`.
  bool update_reader_count(const v1::Channel& channel, uint32_t reader_count);

  // The attachment has ended at `log_time`.
  void suspend_subscriptions(ClusterTime log_time);
  void write_subscriptions(link::FrameWriter& writer) const;

  void confirm_subscription(const link::Subscribed& message);
  void deliver_message(const link::ChannelMessage& delivery);

 private:
  struct Subscription {
    link::Subscribe request;
    ChannelListener* listener = nullptr;
    bool is_confirmed = false;
  };

  std::map<std::string, Subscription> subscriptions_;
};

}  // namespace subspace
