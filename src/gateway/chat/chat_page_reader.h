#pragma once

#include "shard_link/shard_client.h"

namespace subspace {

// The most messages that a gateway asks of a shard at once.
inline constexpr uint32_t kMaxChatReadSize = 100;

// ShardClient::read_chat() in parts of that size. A whole page of 2 MB would hold the leader's loop
// for milliseconds, and several copies of it in its memory. `request` has a limit.
void read_chat_page(ShardClient& shards, v1::ReadChat request, ReplyCallback on_reply);

}  // namespace subspace
