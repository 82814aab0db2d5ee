#pragma once

// Frames are spliced from encoded versions, so their enclosing fields are written by hand.

namespace subspace {

// The tag of a length-delimited field; field numbers below 16 take one byte.
template <int kFieldNumber>
  requires(kFieldNumber < 16)
inline constexpr char kMessageTag = kFieldNumber << 3 | 2;

}  // namespace subspace
