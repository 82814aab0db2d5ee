#pragma once

#include "gateway/gateway_context.h"

namespace subspace {

// Which chat channels the player of one connection may read.
class ChannelAccess {
 public:
  ChannelAccess(GatewayContext& context, PlayerId player, const PlayerLink& link)
      : context_(context), player_(player), link_(link), tasks_(context.loop) {}

  // By the groups as this node knows them, which may be out of date.
  Refusal check_cached_access(const v1::Channel& channel) const;
  // By the groups at some moment after the call, so it covers every message that this node holds.
  // `on_done` may run before this returns, unless `channel` is a group's.
  void confirm_access(const v1::Channel& channel, GroupBarrier::DoneCallback on_done);
  // As read_chat_page(), or PERMISSION_DENIED. `on_reply` may run before this returns.
  void read_page(const v1::ReadChat& request, ReplyCallback on_reply);

 private:
  void read_and_confirm(const v1::ReadChat& request, ReplyCallback on_reply);

  GatewayContext& context_;
  const PlayerId player_;
  const PlayerLink& link_;
  TaskScope tasks_;
};

}  // namespace subspace
