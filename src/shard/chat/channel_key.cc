#include "shard/chat/channel_key.h"

#include "common/bytes.h"

namespace subspace {

std::string make_channel_key(const v1::Channel& channel) {
  std::string key(1, static_cast<char>(channel.kind_case()));
  if (channel.has_name()) {
    append_length_prefixed(key, channel.name());
  } else {
    append_varint(key, channel.has_group_id() ? channel.group_id() : channel.player_id());
  }
  return key;
}

Slot get_slot(const v1::Channel& channel) {
  return channel.has_player_id() ? get_slot(PlayerId(channel.player_id()))
                                 : get_slot(make_channel_key(channel));
}

}  // namespace subspace
