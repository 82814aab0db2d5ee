#pragma once

#include "shard/chat/chat_store.h"

// A read of chat is prepared on the event loop, where it copies what it needs from memory, and is
// finished on any thread.

namespace subspace {

struct ChannelRead {
  // If false, finish_read() does not touch the store.
  bool needs_store() const;
  StatusOr<v1::ChatResult> finish_read(const ChatStore& store) &&;

  std::string channel_key;
  uint64_t after_sequence = 0;
  size_t limit = 0;
  uint64_t newest_sequence = 0;
  // Later messages are in memory.
  uint64_t last_stored_sequence = 0;
  // Zero unless a message in memory has expired.
  uint64_t expired_sequence = 0;
  std::optional<ClusterTime> expiry_time;
  ChatOverlay overlay;
};

struct SenderRead {
  bool needs_store() const { return after_serial < last_stored_serial; }
  // ChatResult.sequence is the `after_serial` of the next page, or zero after the last.
  StatusOr<v1::ChatResult> finish_read(const ChatStore& store) &&;

  PlayerId sender;
  uint64_t after_serial = 0;
  size_t limit = 0;
  // Later messages are in memory.
  uint64_t last_stored_serial = 0;
  ChatOverlay overlay;
};

}  // namespace subspace
