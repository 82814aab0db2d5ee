#pragma once

#include <cstdint>

namespace subspace {

// A gateway grants each feed a window in this range. The data node may produce that many bytes of
// each kind of traffic beyond what the gateway has applied, and starts with the minimum.
inline constexpr uint32_t kMinFeedWindowBytes = 16 << 10;
inline constexpr uint32_t kMaxFeedWindowBytes = 256 << 10;

}  // namespace subspace
