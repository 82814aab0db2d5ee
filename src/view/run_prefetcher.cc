#include "view/run_prefetcher.h"

#include "view/vessel_cursor.h"

namespace subspace {

RunPrefetcher::RunPrefetcher(const VesselCache& cache, std::span<const FeedRun> runs,
                             MonotonicTime now)
    : cache_(cache), runs_(runs), now_(now) {
  while (!runs.empty() && next_index_ + 1 < kLevelCount) advance();
}

void RunPrefetcher::advance() {
  const size_t index = next_index_++;
  // An index before the first run wraps around, and so is out of range too.
  const auto find_run = [&](size_t level) {
    return index - level < runs_.size() ? &runs_[index - level] : nullptr;
  };
  const auto find_vessel = [&](size_t level) {
    return find_run(level) != nullptr ? vessels_[(index - level) % kLevelCount] : nullptr;
  };
  const auto get_cursors = [&](size_t level) -> std::span<VesselCursor* const> {
    const HeldVessel* vessel = find_vessel(level);
    if (vessel == nullptr || find_run(level)->header.cause != RunCause::kWrite) return {};
    return vessel->cursors;
  };
  const auto visit_prompt_schedules = [&](size_t level, const auto& visit) {
    for (const VesselCursor* cursor : get_cursors(level)) {
      if (cursor->is_prompt()) visit(cursor->get_schedule());
    }
  };

  if (const FeedRun* run = find_run(0)) cache_.prefetch_slot(run->header.vessel);
  if (const FeedRun* run = find_run(1)) {
    vessels_[(index - 1) % kLevelCount] = cache_.find_vessel(run->header.vessel);
    prefetch_object(find_vessel(1));
  }
  if (const HeldVessel* vessel = find_vessel(2)) {
    vessel->timeline.prefetch_head();
    __builtin_prefetch(vessel->attributes.get());
    prefetch_bytes(vessel->cursors.data(), vessel->cursors.size() * sizeof(void*));
  }
  if (const HeldVessel* vessel = find_vessel(3); vessel != nullptr && vessel->timeline.is_full())
    vessel->timeline.prefetch_expired_versions(now_);
  for (const VesselCursor* cursor : get_cursors(3))
    prefetch_bytes(cursor, VesselCursor::kWriteBytes);
  visit_prompt_schedules(4, [](const RefreshSchedule& schedule) {
    prefetch_bytes(&schedule, RefreshSchedule::kWriteBytes);
  });
  visit_prompt_schedules(5, [](const RefreshSchedule& schedule) {
    prefetch_bytes(&schedule.get_owner(), RefreshSchedule::Owner::kPrefetchBytes);
  });
  for (const int level : {0, 1}) {
    visit_prompt_schedules(6 + level, [level](const RefreshSchedule& schedule) {
      schedule.get_owner().prefetch_host(level);
    });
  }
}

}  // namespace subspace
