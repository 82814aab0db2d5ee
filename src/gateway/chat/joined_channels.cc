#include "gateway/chat/joined_channels.h"

#include <algorithm>

#include "common/prefetch.h"
#include "model/protocol.h"
#include "model/reply.h"

namespace subspace {
namespace {

// The rest of a frame is left to a landing, to replies and to the channel that passes this size.
constexpr size_t kMaxFrameBytesForChat = kMaxServerFrameBytes / 2;

}  // namespace

void JoinedChannels::join_channel(const v1::JoinChannel& request, ReplyCallback on_reply) {
  if (const Refusal refusal = access_.check_cached_access(request.channel());
      refusal && !request.channel().has_group_id()) {
    return on_reply(make_error_reply(*refusal));
  }
  const std::string key = make_channel_key(request.channel());
  const size_t limit = context_.settings.max_joined_channels();
  const auto counts_toward_limit = [this](const auto& entry) {
    return !entry.second->is_suspended() &&
           !access_.check_cached_access(entry.second->get_channel());
  };
  if (!cursors_.contains(key) && cursors_.size() >= limit &&
      std::cmp_greater_equal(std::ranges::count_if(cursors_, counts_toward_limit), limit)) {
    return on_reply(make_error_reply(make_error(
        v1::LIMIT_EXCEEDED, "channel count {} exceeds max_joined_channels {}", limit + 1, limit)));
  }
  std::shared_ptr<ChatCursor>& cursor = cursors_[key];
  if (cursor == nullptr)
    cursor = std::make_shared<ChatCursor>(context_, connection_, budgets_, access_,
                                          request.channel(), pending_cursors_);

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
    }
    if (joined != nullptr && !joined->finish_join()) leave_channel(request.channel());
    on_reply(reply);
  };
  cursor->begin_join();
  access_.read_page(read, std::move(on_read));
}

void JoinedChannels::update_access() {
  for (const auto& [key, cursor] : cursors_) cursor->update_access();
}

void JoinedChannels::prefetch_output() const {
  for (const ChatCursor* cursor : pending_cursors_) prefetch_object(cursor);
}

void JoinedChannels::append_fields(std::string& frame) {
  if (pending_cursors_.empty()) return;
  PendingCursors cursors = std::exchange(pending_cursors_, {});
  auto next = cursors.begin();
  while (next != cursors.end() && frame.size() < kMaxFrameBytesForChat) {
    (*next++)->append_fields(frame);
  }
  if (next == cursors.end()) return;
  pending_cursors_.insert(pending_cursors_.begin(), next, cursors.end());
  connection_.schedule_frame(Urgency::kDelivery);
}

}  // namespace subspace
