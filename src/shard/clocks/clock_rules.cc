#include "shard/clocks/clock_rules.h"

#include <algorithm>

namespace subspace {
namespace {

// The lowest ceiling at or ahead of `subspace`.
std::optional<SubspaceId> find_ceiling(const EventsByName& events, SubspaceId subspace) {
  std::optional<SubspaceId> ceiling;
  for (const auto& [name, event] : events) {
    if (event.is_ceiling && event.subspace >= subspace) {
      ceiling = std::min(event.subspace, ceiling.value_or(event.subspace));
    }
  }
  return ceiling;
}

// Whether the warp's granted part reaches a ceiling that was ahead of it when both existed.
bool reaches_ceiling(const EventsByName& events, const Clock& warp, SubspaceId final_subspace) {
  const auto was_passed = [&](const FormerCeiling& ceiling) {
    return warp.start_cluster_time < ceiling.end_time &&
           warp.get_subspace(ceiling.set_time) <= ceiling.subspace &&
           ceiling.subspace <= warp.get_subspace(ceiling.end_time);
  };
  return std::ranges::any_of(events, [&](const auto& entry) {
    const Event& event = entry.second;
    return event.is_ceiling && event.subspace <= final_subspace &&
           (event.subspace >= warp.get_subspace(event.set_time) ||
            std::ranges::any_of(event.former_ceilings, was_passed));
  });
}

// Shortens the warp, if necessary, so that it ends exactly in subspace `ceiling`.
void limit_warp(Clock& warp, SubspaceId ceiling, ClusterTime now) {
  if (warp.get_final_subspace(now) <= ceiling) return;
  // Each real millisecond of the warp gains rate - 1 milliseconds on every subspace.
  const int64_t gain =
      (get_subspace_time(ceiling, warp.start_cluster_time) - warp.start_time).count();
  const int64_t gain_per_ms = warp.rate - 1;
  warp.stop_time = warp.start_time + Milliseconds(gain + (gain + gain_per_ms - 1) / gain_per_ms);
}

Refusal apply_ceiling(Clock& warp, const EventsByName& events, ClusterTime now) {
  const SubspaceId subspace = warp.get_subspace(now);
  const std::optional<SubspaceId> ceiling = find_ceiling(events, subspace);
  if (ceiling == subspace) {
    return make_error(v1::TOO_FAR_AHEAD, "subspace_id {} is an event's ceiling", subspace);
  }
  if (ceiling) limit_warp(warp, *ceiling, now);
  return std::nullopt;
}

UniverseTime get_open_ended_stop_time(const Clock& warp, const v1::Settings& settings,
                                      ClusterTime now) {
  const Milliseconds duration =
      std::max(now - warp.start_cluster_time, 0ms) + Milliseconds(settings.warp_timeout_ms());
  const Milliseconds max_duration = (kMaxUniverseTime - warp.start_time) / int64_t{warp.rate};
  return duration > max_duration ? kMaxUniverseTime
                                 : warp.start_time + duration * int64_t{warp.rate};
}

Clock continue_at_rate(const Clock& clock, uint32_t rate, ClusterTime now) {
  return {.start_cluster_time = now, .start_time = clock.get_time(now), .rate = rate};
}

}  // namespace

Refusal ClockRules::start_warp(Clock& clock, const v1::Warp& warp) const {
  const UniverseTime time = clock.get_time(now);
  if (warp.has_stop_time() && warp.stop_time() < time.value) {
    return make_error(v1::TARGET_IN_PAST, "stop_time {} is earlier than the player's time {}",
                      warp.stop_time(), time);
  }
  const Milliseconds delay(warp.start_delay_ms());
  Clock next{.start_cluster_time = now + delay,
             .start_time = time + delay,
             .rate = warp.rate(),
             .stop_time = UniverseTime(warp.stop_time()),
             .is_open_ended = !warp.has_stop_time()};
  if (next.start_time >= kMaxUniverseTime) {
    return make_error(v1::LIMIT_EXCEEDED,
                      "a warp from time {} exceeds the maximum universe time {}", next.start_time,
                      kMaxUniverseTime);
  }
  if (next.is_open_ended) next.stop_time = get_open_ended_stop_time(next, settings, now);
  if (next.stop_time <= next.start_time) {
    // The clock reaches stop_time at 1x, within the start delay.
    stop_warp(clock);
    return std::nullopt;
  }
  SUBSPACE_RETURN_IF_REFUSED(apply_ceiling(next, events, now));
  clock = next;
  return std::nullopt;
}

void ClockRules::stop_warp(Clock& clock) const {
  if (clock.is_warping(now)) clock = continue_at_rate(clock, 1, now);
}

void ClockRules::extend_warp(Clock& clock) const {
  if (!clock.is_open_ended || !clock.is_warping(now)) return;
  const SubspaceId final_subspace = clock.get_final_subspace(now);
  const std::optional<SubspaceId> ceiling = find_ceiling(events, final_subspace);
  if (ceiling == final_subspace) return;
  if (rules.keeps_warp_end_at_ceiling && reaches_ceiling(events, clock, final_subspace)) return;
  clock.stop_time = get_open_ended_stop_time(clock, settings, now);
  if (ceiling) limit_warp(clock, *ceiling, now);
}

Refusal ClockRules::sync_clock(Clock& clock, const v1::Sync& sync, const Clock& target) const {
  const bool is_following = target.is_warping(now);
  if (is_following && (!sync.follow() || target.is_open_ended)) {
    return make_error(v1::TARGET_WARPING, "the target is warping, and {}",
                      sync.follow() ? "the warp has no stop_time" : "follow is not set");
  }
  const UniverseTime time = clock.get_time(now);
  const UniverseTime target_time = target.get_time(now);
  if (target_time < time) {
    return make_error(v1::TARGET_IN_PAST, "target time {} is earlier than the player's time {}",
                      target_time, time);
  }
  if (const std::optional<SubspaceId> ceiling = find_ceiling(events, clock.get_subspace(now));
      rules.refuses_sync_past_ceiling && ceiling && target.get_subspace(now) > *ceiling) {
    return make_error(v1::TOO_FAR_AHEAD,
                      "target subspace_id {} is past an event's ceiling at subspace_id {}",
                      target.get_subspace(now), *ceiling);
  }
  Clock next = is_following ? target : continue_at_rate(target, 1, now);
  if (is_following) SUBSPACE_RETURN_IF_REFUSED(apply_ceiling(next, events, now));
  const UniverseTime landing_time = is_following ? next.stop_time : target_time;
  if (sync.has_max_time() && landing_time.value > sync.max_time()) {
    return make_error(v1::TARGET_TOO_LATE, "target time {} exceeds max_time {}", landing_time,
                      sync.max_time());
  }
  if (is_following || clock.is_warping(now) || target_time > time) clock = next;
  return std::nullopt;
}

void ClockRules::apply_login(Clock& clock) const {
  if (clock.rate == 0) clock = continue_at_rate(clock, 1, now);
}

void ClockRules::apply_logout(Clock& clock, bool stops_offline) const {
  if (clock.is_open_ended) stop_warp(clock);
  if (stops_offline && clock.rate != 0 && !clock.is_warping(now)) {
    clock = continue_at_rate(clock, 0, now);
  }
}

}  // namespace subspace
