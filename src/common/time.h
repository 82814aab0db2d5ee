#pragma once

#include <chrono>
#include <concepts>
#include <cstdint>
#include <limits>

#include "common/strong_type.h"

namespace subspace {

using namespace std::chrono_literals;

using Milliseconds = std::chrono::milliseconds;
using Duration = std::chrono::nanoseconds;

// One process's monotonic clock. It drives timeouts and is never sent or stored.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Milliseconds of game time.
using UniverseTime = StrongType<struct UniverseTimeTag, int64_t>;

// Milliseconds that the cluster has been running. It is a hybrid logical clock: an effect never
// has a lower cluster time than its cause, on any node.
using ClusterTime = StrongType<struct ClusterTimeTag, int64_t>;

// The latest time that a request may name. The margin to 2^63 keeps all time arithmetic in range.
inline constexpr UniverseTime kMaxUniverseTime{int64_t{1} << 62};
// The end of an open-ended interval.
inline constexpr UniverseTime kEndOfTime{std::numeric_limits<int64_t>::max()};
inline constexpr Milliseconds kDay = 24h;

template <typename Time>
concept MillisecondTime = std::same_as<Time, UniverseTime> || std::same_as<Time, ClusterTime>;

template <MillisecondTime Time>
constexpr Time operator+(Time time, Milliseconds duration) {
  return Time(time.value + duration.count());
}

template <MillisecondTime Time>
constexpr Time operator-(Time time, Milliseconds duration) {
  return Time(time.value - duration.count());
}

template <MillisecondTime Time>
constexpr Milliseconds operator-(Time left, Time right) {
  return Milliseconds(left.value - right.value);
}

// The half-open interval [start, end).
struct TimeInterval {
  constexpr bool is_empty() const { return end <= start; }
  constexpr bool contains(UniverseTime time) const { return start <= time && time < end; }
  constexpr bool overlaps(TimeInterval other) const { return !intersect(other).is_empty(); }
  constexpr TimeInterval intersect(TimeInterval other) const {
    return {start < other.start ? other.start : start, end < other.end ? end : other.end};
  }
  friend constexpr bool operator==(TimeInterval, TimeInterval) = default;

  UniverseTime start;
  UniverseTime end;
};

}  // namespace subspace
