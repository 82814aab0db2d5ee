#pragma once

#include <string>

#include "common/slot.h"
#include "subspace/v1/chat.pb.h"

namespace subspace {

// Identifies `channel` in tables and in the store. No key is a prefix of another.
std::string make_channel_key(const v1::Channel& channel);

// An inbox is in its recipient's slot, beside the list of players whom the recipient has blocked.
Slot get_slot(const v1::Channel& channel);

}  // namespace subspace
