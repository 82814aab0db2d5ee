#include "scene/matching/match_log.h"

#include <algorithm>

#include "feed/lag_bounds.h"

namespace subspace {
namespace {

// 24 MiB. A node that applies the updates of 45,000 players appends about 20,000 a second.
constexpr size_t kMaxEntryCount = 200'000;

}  // namespace

void MatchLog::append_entry(VesselId vessel, const Tube& tube) {
  entries_.push_back({time_, vessel, tube});
  while (entries_.size() > kMaxEntryCount ||
         entries_.front().time + lag::kMatchLogRetention < time_) {
    incomplete_through_ = std::max(incomplete_through_, entries_.front().time);
    entries_.pop_front();
    ++first_index_;
  }
}

uint64_t MatchLog::find_index(ClusterTime time) const {
  return first_index_ +
         (std::ranges::lower_bound(entries_, time, {}, &Entry::time) - entries_.begin());
}

}  // namespace subspace
