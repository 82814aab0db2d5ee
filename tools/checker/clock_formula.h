#pragma once

#include <cstdint>

#include "subspace/v1/clock.pb.h"

// The formula in the comment on v1::Clock, inverted.

namespace subspace::checker {

// The first cluster time at which the warp of `clock` has reached its stop_time.
inline int64_t get_stop_cluster_time(const v1::Clock& clock) {
  const int64_t rate = clock.rate();
  return clock.start_cluster_time() + (clock.stop_time() - clock.start_time() + rate - 1) / rate;
}

inline int64_t to_cluster_time(const v1::Clock& clock, int64_t time) {
  const int64_t elapsed = time - clock.start_time();
  if (clock.rate() <= 1 || elapsed <= 0) return clock.start_cluster_time() + elapsed;
  if (time < clock.stop_time()) return clock.start_cluster_time() + elapsed / clock.rate();
  return get_stop_cluster_time(clock) + (time - clock.stop_time());
}

// Whether `clock` has the value `time` at any cluster time.
inline bool is_clock_value(const v1::Clock& clock, int64_t time) {
  if (clock.rate() == 0) return time == clock.start_time();
  return time <= clock.start_time() || time >= clock.stop_time() ||
         (time - clock.start_time()) % clock.rate() == 0;
}

// The subspace of `clock` once any warp has ended.
inline int64_t get_final_subspace(const v1::Clock& clock) {
  return clock.rate() <= 1 ? clock.start_time() - clock.start_cluster_time()
                           : clock.stop_time() - get_stop_cluster_time(clock);
}

}  // namespace subspace::checker
