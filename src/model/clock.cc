#include "model/clock.h"

#include "subspace/v1/clock.pb.h"

namespace subspace {

UniverseTime Clock::get_time(ClusterTime now) const {
  if (rate == 0) return start_time;
  const Milliseconds elapsed = now - start_cluster_time;
  if (rate == 1 || elapsed <= 0ms) return start_time + elapsed;
  const ClusterTime warp_end = get_warp_end();
  return now < warp_end ? start_time + elapsed * int64_t{rate} : stop_time + (now - warp_end);
}

uint32_t Clock::get_rate(ClusterTime now) const {
  if (rate <= 1) return rate;
  return now >= start_cluster_time && now < get_warp_end() ? rate : 1;
}

ClusterTime Clock::get_warp_end() const {
  return start_cluster_time + (stop_time - start_time + Milliseconds(rate - 1)) / int64_t{rate};
}

SubspaceId Clock::get_final_subspace(ClusterTime now) const {
  return rate > 1 ? get_subspace_at(stop_time, get_warp_end()) : get_subspace(now);
}

Clock decode_clock(const v1::Clock& message) {
  return {.start_cluster_time = ClusterTime(message.start_cluster_time()),
          .start_time = UniverseTime(message.start_time()),
          .rate = message.rate(),
          .stop_time = UniverseTime(message.stop_time()),
          .is_open_ended = message.is_open_ended()};
}

void encode_clock(const Clock& clock, v1::Clock& message) {
  message.set_start_cluster_time(clock.start_cluster_time.value);
  message.set_start_time(clock.start_time.value);
  message.set_rate(clock.rate);
  message.set_stop_time(clock.stop_time.value);
  message.set_is_open_ended(clock.is_open_ended);
}

}  // namespace subspace
