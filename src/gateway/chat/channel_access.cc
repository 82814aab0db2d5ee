#include "gateway/chat/channel_access.h"

#include <algorithm>

#include "gateway/chat/chat_page_reader.h"
#include "model/reply.h"

namespace subspace {

Refusal ChannelAccess::check_cached_access(const v1::Channel& channel) const {
  if (channel.has_player_id() && channel.player_id() != player_.value) {
    return make_error(v1::PERMISSION_DENIED, "only player {} reads their direct messages",
                      channel.player_id());
  }
  const std::span<const GroupId> groups = link_.get_groups();
  if (channel.has_group_id() &&
      !std::binary_search(groups.begin(), groups.end(), GroupId(channel.group_id()))) {
    return make_error(v1::PERMISSION_DENIED, "player {} is not in group {}", player_,
                      channel.group_id());
  }
  return {};
}

void ChannelAccess::confirm_access(const v1::Channel& channel, GroupBarrier::DoneCallback on_done) {
  if (!channel.has_group_id()) return on_done(check_cached_access(channel));
  auto on_passed = [this, channel, on_done = std::move(on_done)](const Refusal& refusal) mutable {
    on_done(refusal ? refusal : check_cached_access(channel));
  };
  context_.group_barrier.await_groups(player_, tasks_.guard(std::move(on_passed)));
}

void ChannelAccess::read_page(const v1::ReadChat& request, ReplyCallback on_reply) {
  if (!check_cached_access(request.channel()))
    return read_and_confirm(request, std::move(on_reply));
  confirm_access(request.channel(),
                 [this, request, on_reply = std::move(on_reply)](const Refusal& refusal) mutable {
                   if (refusal) return on_reply(make_error_reply(*refusal));
                   read_and_confirm(request, std::move(on_reply));
                 });
}

void ChannelAccess::read_and_confirm(const v1::ReadChat& request, ReplyCallback on_reply) {
  auto on_page = [this, channel = request.channel(),
                  on_reply = std::move(on_reply)](const v1::Reply& page) mutable {
    if (page.has_error() || !channel.has_group_id()) return on_reply(page);
    confirm_access(channel, [page, on_done = std::move(on_reply)](const Refusal& refusal) mutable {
      on_done(refusal ? make_error_reply(*refusal) : page);
    });
  };
  read_chat_page(context_.shards, request, tasks_.guard(std::move(on_page)));
}

}  // namespace subspace
