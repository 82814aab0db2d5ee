#pragma once

#include <cstdint>
#include <string_view>

namespace subspace {

// A file whose name has this prefix holds data that its owner can do without. A write to it fails
// with kResourceExhausted unless it leaves kReservedDiskBytes free, because a failed write of the
// log or the store ends the node.
inline constexpr std::string_view kExpendableFilePrefix = "expendable-";
// For the log's segments, a flush and a compaction.
inline constexpr uint64_t kReservedDiskBytes = uint64_t{1} << 30;

}  // namespace subspace
