#pragma once

#include <algorithm>
#include <cstring>
#include <optional>
#include <string>

#include "common/ids.h"
#include "common/time.h"

namespace subspace::bench {

// The 8 payload bytes that change with each update. They let any viewer time
// the delivery without communicating with the writer.
class UpdateTag {
 public:
  UpdateTag(MonotonicTime send_time, Duration interval, SubspaceId subspace,
            uint8_t repeated_stamp_count)
      : send_time_(send_time.time_since_epoch() / kTimeUnit),
        repeated_stamp_count_(repeated_stamp_count),
        interval_(std::clamp<int64_t>(interval / kIntervalUnit, 0, 255)),
        subspace_hash_(hash_subspace(subspace)) {}

  static std::optional<UpdateTag> read_from(std::string_view payload) {
    if (payload.size() < sizeof(UpdateTag)) return std::nullopt;
    UpdateTag tag;
    std::memcpy(&tag, payload.data(), sizeof(tag));
    return tag;
  }
  // Requires a payload of at least 8 bytes.
  void write_to(std::string& payload) const { std::memcpy(payload.data(), this, sizeof(*this)); }

  // The time since the update's scheduled send time, up to 38 hours. It errs upward, and is
  // negative if the writer's clock is ahead by more than that time.
  Duration get_age(MonotonicTime now) const {
    const auto unit_count = static_cast<int32_t>(now.time_since_epoch() / kTimeUnit - send_time_);
    return unit_count * kTimeUnit + now.time_since_epoch() % kTimeUnit;
  }
  // The time since the vessel's previous update, up to 1.275 s.
  Milliseconds get_interval() const { return static_cast<int>(interval_) * kIntervalUnit; }
  // How many of the writer's updates so far had the stamp of their predecessor, modulo 256.
  uint8_t get_repeated_stamp_count() const { return repeated_stamp_count_; }
  bool is_from_subspace(SubspaceId subspace) const {
    return subspace_hash_ == hash_subspace(subspace);
  }

 private:
  static constexpr Duration kTimeUnit = 64us;
  static constexpr Milliseconds kIntervalUnit = 5ms;

  UpdateTag() = default;

  static uint16_t hash_subspace(SubspaceId subspace) {
    return static_cast<uint64_t>(subspace.value) * 0x9e3779b97f4a7c15 >> 48;
  }

  uint32_t send_time_;
  uint8_t repeated_stamp_count_;
  uint8_t interval_;
  uint16_t subspace_hash_;
};

static_assert(sizeof(UpdateTag) == 8);

// The 4 bytes after the tag, if the payload has them, are the index of the bot that wrote it.
inline constexpr uint32_t kNoWriterIndex = UINT32_MAX;

inline void write_writer_index(uint32_t index, std::string& payload) {
  if (payload.size() < sizeof(UpdateTag) + sizeof(index)) return;
  std::memcpy(&payload[sizeof(UpdateTag)], &index, sizeof(index));
}

inline uint32_t read_writer_index(std::string_view payload) {
  uint32_t index = kNoWriterIndex;
  if (payload.size() < sizeof(UpdateTag) + sizeof(index)) return index;
  std::memcpy(&index, &payload[sizeof(UpdateTag)], sizeof(index));
  return index;
}

}  // namespace subspace::bench
