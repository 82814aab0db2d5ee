#pragma once

#include <cstdint>

#include "common/ids.h"
#include "common/time.h"

namespace subspace {

namespace v1 {
class Clock;
}

constexpr UniverseTime get_subspace_time(SubspaceId subspace, ClusterTime now) {
  return UniverseTime(subspace.value + now.value);
}

constexpr SubspaceId get_subspace_at(UniverseTime time, ClusterTime now) {
  return SubspaceId(time.value - now.value);
}

// A player's universe time as a non-decreasing function of cluster time; v1::Clock has the formula.
struct Clock {
  static Clock make_running(SubspaceId subspace, ClusterTime now) {
    return {.start_cluster_time = now, .start_time = get_subspace_time(subspace, now)};
  }

  UniverseTime get_time(ClusterTime now) const;

  // True from the grant of a warp, its start delay included, until it reaches stop_time.
  bool is_warping(ClusterTime now) const { return rate > 1 && now < get_warp_end(); }
  uint32_t get_rate(ClusterTime now) const;
  // The first cluster time at which a warp has reached stop_time. Requires rate > 1.
  ClusterTime get_warp_end() const;
  // The subspace that has the clock's time at `now`.
  SubspaceId get_subspace(ClusterTime now) const { return get_subspace_at(get_time(now), now); }
  // The subspace that the clock is in once any warp has ended. A stopped clock is in the subspace
  // that is passing it.
  SubspaceId get_final_subspace(ClusterTime now) const;

  friend bool operator==(const Clock&, const Clock&) = default;

  ClusterTime start_cluster_time;
  UniverseTime start_time;
  uint32_t rate = 1;
  UniverseTime stop_time;
  bool is_open_ended = false;
};

Clock decode_clock(const v1::Clock& message);
void encode_clock(const Clock& clock, v1::Clock& message);

}  // namespace subspace
