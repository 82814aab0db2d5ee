#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace subspace {

// A checked block is the payload's size (4 bytes), its checksum (8 bytes) and the payload.
inline constexpr size_t kCheckedBlockHeaderBytes = 12;

std::string encode_checked_block(std::string_view payload);
// Returns the payload, or nothing if the block is truncated or fails its checksum.
std::optional<std::string_view> decode_checked_block(ByteReader& reader);

}  // namespace subspace
