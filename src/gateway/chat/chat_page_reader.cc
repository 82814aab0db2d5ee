#include "gateway/chat/chat_page_reader.h"

#include <algorithm>
#include <utility>

namespace subspace {
namespace {

// Returns whether the channel has more messages that continue `page`.
bool extend_page(v1::ChatResult& page, const v1::ChatResult& part) {
  if (page.messages().empty()) {
    page = part;
  } else if (part.expired_sequence() > page.messages().rbegin()->sequence()) {
    // Messages have expired since the previous part, and a page has no gap.
    return false;
  } else {
    page.set_sequence(part.sequence());
    page.mutable_messages()->MergeFrom(part.messages());
  }
  return !part.messages().empty() && part.messages().rbegin()->sequence() < part.sequence();
}

void read_remainder(ShardClient& shards, v1::ReadChat remainder, v1::Reply page,
                    ReplyCallback on_reply) {
  v1::ReadChat part_request = remainder;
  part_request.set_limit(std::min(remainder.limit(), kMaxChatReadSize));
  auto on_part = [&shards, remainder = std::move(remainder), page = std::move(page),
                  on_reply = std::move(on_reply)](const v1::Reply& part) mutable {
    if (part.has_error()) return on_reply(part);
    remainder.set_limit(remainder.limit() - part.chat().messages_size());
    if (!extend_page(*page.mutable_chat(), part.chat()) || remainder.limit() == 0) {
      return on_reply(page);
    }
    remainder.set_after_sequence(part.chat().messages().rbegin()->sequence());
    read_remainder(shards, std::move(remainder), std::move(page), std::move(on_reply));
  };
  shards.read_chat(part_request, std::move(on_part));
}

}  // namespace

void read_chat_page(ShardClient& shards, v1::ReadChat request, ReplyCallback on_reply) {
  read_remainder(shards, std::move(request), {}, std::move(on_reply));
}

}  // namespace subspace
