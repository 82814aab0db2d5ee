#include "scene/match_log.h"

#include <algorithm>

namespace subspace {
namespace {

// A gateway leaves a stalled feed within 3 s, and that feed's settled time is a second older.
constexpr Milliseconds kRetention = 8s;
constexpr size_t kMaxEntryCount = 100'000;

}  // namespace

void MatchLog::append_entry(VesselId vessel, const Tube& tube) {
  entries_.push_back({time_, vessel, tube});
  while (entries_.size() > kMaxEntryCount || entries_.front().time + kRetention < time_) {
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
