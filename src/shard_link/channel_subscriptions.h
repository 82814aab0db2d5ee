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

  // The attachment has ended at `log_time`.
  void suspend_subscriptions(ClusterTime log_time);
  void write_subscriptions(link::FrameWriter& writer) const;

  void confirm_subscription(const link::Subscribed& message);
  void deliver_message(const v1::ChatMessage& message);

 private:
  struct Subscription {
    link::Subscribe request;
    ChannelListener* listener = nullptr;
    bool is_confirmed = false;
  };

  std::map<std::string, Subscription> subscriptions_;
};

}  // namespace subspace
