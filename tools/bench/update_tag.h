#pragma once

#include <algorithm>
#include <cstring>
#include <optional>
#include <string>

#include "common/ids.h"
#include "common/time.h"

namespace subspace::bench {

// The 8 payload bytes that change with each update. They let any viewer on the same machine time
// the delivery without communicating with the writer.
class UpdateTag {
 public:
  UpdateTag(MonotonicTime send_time, Duration interval, SubspaceId subspace)
      : send_time_us_(send_time.time_since_epoch() / 1us),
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

  // The time since the update's scheduled send time, modulo 12 days.
  Duration get_age(MonotonicTime now) const {
    const uint64_t now_us = now.time_since_epoch() / 1us;
    return std::chrono::microseconds((now_us - send_time_us_) % (uint64_t{1} << kTimeBits));
  }
  // The time since the vessel's previous update, up to 1.275 s.
  Milliseconds get_interval() const { return static_cast<int>(interval_) * kIntervalUnit; }
  bool is_from_subspace(SubspaceId subspace) const {
    return subspace_hash_ == hash_subspace(subspace);
  }

 private:
  static constexpr int kTimeBits = 40;
  static constexpr Milliseconds kIntervalUnit = 5ms;

  UpdateTag() = default;

  static uint16_t hash_subspace(SubspaceId subspace) {
    return static_cast<uint64_t>(subspace.value) * 0x9e3779b97f4a7c15 >> 48;
  }

  uint64_t send_time_us_ : kTimeBits;
  uint64_t interval_ : 8;
  uint64_t subspace_hash_ : 16;
};

static_assert(sizeof(UpdateTag) == 8);

}  // namespace subspace::bench
