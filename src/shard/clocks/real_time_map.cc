#include "shard/clocks/real_time_map.h"

#include <algorithm>
#include <cstdlib>
#include <iterator>

namespace subspace {

void RealTimeMap::set_offset(ClusterTime start_time, int64_t offset_ms) {
  std::map<ClusterTime, int64_t>& offsets = record_.get_mutable().offsets;
  offsets[std::max(start_time, record_.get().min_start_time)] = offset_ms;
  if (offsets.size() <= kMaxOffsetCount) return;
  // Dropping the smallest step costs the least accuracy.
  const auto get_step = [](auto entry) {
    return std::abs(entry->second - std::prev(entry)->second);
  };
  auto smallest = std::next(offsets.begin());
  for (auto entry = smallest; std::next(entry) != offsets.end(); ++entry) {
    if (get_step(entry) < get_step(smallest)) smallest = entry;
  }
  offsets.erase(smallest);
}

void RealTimeMap::freeze_through(ClusterTime time) {
  if (time >= record_.get().min_start_time) record_.get_mutable().min_start_time = time + 1ms;
}

std::optional<int64_t> RealTimeMap::find_offset_ms(ClusterTime time) const {
  const auto next = record_.get().offsets.upper_bound(time);
  if (next == record_.get().offsets.begin()) return std::nullopt;
  return std::prev(next)->second;
}

int64_t RealTimeMap::get_real_time_ms(ClusterTime time) const {
  const std::optional<int64_t> offset_ms = find_offset_ms(time);
  return offset_ms ? time.value + *offset_ms : 0;
}

}  // namespace subspace
