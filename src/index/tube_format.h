#pragma once

#include <string>

#include "common/bytes.h"
#include "index/tube.h"

namespace subspace {

// A component of a position or velocity that is a multiple of this is stored in two bytes less.
inline constexpr int64_t kCoarseComponentUnit = int64_t{1} << 16;

// Lossless. It is shortest if the tube ends near `base_time` and its radius is a whole number.
void append_tube(std::string& output, const Tube& tube, UniverseTime base_time = {});
Tube read_tube(ByteReader& reader, UniverseTime base_time = {});

}  // namespace subspace
