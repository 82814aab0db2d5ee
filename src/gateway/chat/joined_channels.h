#pragma once

#include <map>
#include <memory>
#include <string>

#include "gateway/chat/chat_cursor.h"

namespace subspace {

// The chat channels of one connection.
class JoinedChannels {
 public:
  JoinedChannels(GatewayContext& context, ClientConnection& connection, PlayerId player,
                 const PlayerLink& link, AccountBudgets& budgets)
      : context_(context),
        connection_(connection),
        budgets_(budgets),
        access_(context, player, link) {}

  // `on_reply` may run before this returns.
  void join_channel(const v1::JoinChannel& request, ReplyCallback on_reply);
  void leave_channel(const v1::Channel& channel) { cursors_.erase(make_channel_key(channel)); }
  // Call it when the player's groups change. A group's channel stays joined after the player's
  // removal, and its delivery continues if they are added again.
  void update_access();

  void prefetch_output() const;
  void append_fields(std::string& frame);

 private:
  // First, because every frame reads it.
  PendingCursors pending_cursors_;
  GatewayContext& context_;
  ClientConnection& connection_;
  AccountBudgets& budgets_;
  ChannelAccess access_;
  // A join in flight holds a weak pointer, so leaving the channel cancels it.
  std::map<std::string, std::shared_ptr<ChatCursor>> cursors_;
};

}  // namespace subspace
