#pragma once

#include <cstdint>

// The version of a shard's formats and of its rules; see "Versions" in docs/shard-records.md.

namespace subspace {

// What this program writes. Raise kPeerProtocolVersion with it, so that unlike nodes never link.
inline constexpr uint8_t kShardFormatVersion = 4;
inline constexpr uint8_t kOldestShardFormatVersion = 1;

constexpr bool is_supported_shard_format(uint64_t version) {
  return version >= kOldestShardFormatVersion && version <= kShardFormatVersion;
}

// A member of a record that takes no bytes in its encoding. The fields after it are absent from
// versions before `Version`, and decode to their default values there.
template <uint8_t Version>
struct FieldsSince {
  static constexpr uint8_t kFirstVersion = Version;

  friend bool operator==(FieldsSince, FieldsSince) = default;
};

}  // namespace subspace
