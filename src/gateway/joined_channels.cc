#include "gateway/joined_channels.h"

#include <algorithm>

#include "common/prefetch.h"
#include "model/protocol.h"
#include "model/reply.h"

namespace subspace {

Refusal check_channel_access(PlayerId player, const PlayerLink& link, const v1::Channel& channel) {
  if (channel.has_player_id() && channel.player_id() != player.value) {
    return make_error(v1::PERMISSION_DENIED, "only player {} reads their direct messages",
                      channel.player_id());
  }
  const std::span<const GroupId> groups = link.get_groups();
  if (channel.has_group_id() &&
      !std::binary_search(groups.begin(), groups.end(), GroupId(channel.group_id()))) {
    return make_error(v1::PERMISSION_DENIED, "player {} is not in group {}", player,
                      channel.group_id());
  }
  return {};
}

void JoinedChannels::join_channel(const v1::JoinChannel& request, ReplyCallback on_reply) {
  if (const Refusal refusal = check_channel_access(player_, link_, request.channel())) {
    return on_reply(make_error_reply(*refusal));
  }
  const std::string key = make_channel_key(request.channel());
  const size_t limit = context_.settings.max_joined_channels();
  if (!cursors_.contains(key) && cursors_.size() >= limit) {
    return on_reply(make_error_reply(make_error(
        v1::LIMIT_EXCEEDED, "channel count {} exceeds max_joined_channels {}", limit + 1, limit)));
  }
  std::shared_ptr<ChatCursor>& cursor = cursors_[key];
  if (cursor == nullptr)
    cursor = std::make_shared<ChatCursor>(context_, connection_, budgets_, request.channel(),
                                          pending_cursors_);

  // Reading one message tells the channel's newest and expired sequences.
  v1::ReadChat read;
  *read.mutable_channel() = request.channel();
  read.set_after_sequence(request.has_after_sequence() ? request.after_sequence() : kMaxSequence);
  read.set_limit(1);
  auto on_read = [this, request, weak_cursor = std::weak_ptr(cursor),
                  on_reply = std::move(on_reply)](v1::Reply reply) mutable {
    const std::shared_ptr<ChatCursor> joined = weak_cursor.lock();
    if (reply.has_chat()) {
      const uint64_t start =
          request.has_after_sequence() ? request.after_sequence() : reply.chat().sequence();
      if (joined != nullptr) joined->start_after(std::max(start, reply.chat().expired_sequence()));
      reply.mutable_chat()->clear_messages();
    } else if (joined != nullptr && !joined->is_started()) {
      leave_channel(request.channel());
    }
    on_reply(reply);
  };
  context_.shards.read_chat(read, tasks_.guard(std::move(on_read)));
}

void JoinedChannels::leave_forbidden_channels() {
  std::erase_if(cursors_, [this](const auto& entry) {
    return check_channel_access(player_, link_, entry.second->get_channel()).has_value();
  });
}

void JoinedChannels::prefetch_output() const {
  for (const ChatCursor* cursor : pending_cursors_) prefetch_object(cursor);
}

void JoinedChannels::append_fields(std::string& frame) {
  if (pending_cursors_.empty()) return;
  for (ChatCursor* cursor : std::exchange(pending_cursors_, {})) cursor->append_fields(frame);
}

}  // namespace subspace
