#include <algorithm>
#include <optional>
#include <span>

#include "checker/checks.h"

namespace subspace::checker {
namespace {

void check_stamp_order(const Vessel& vessel, Findings& findings) {
  for (size_t index = 1; index < vessel.versions.size(); ++index) {
    const Version& previous = vessel.versions[index - 1];
    const Version& version = vessel.versions[index];
    if (version.stamp < previous.stamp || previous.is_removal()) {
      findings.report(kNoRewrite, "{} follows {}", describe(version), describe(previous));
    }
  }
}

// Null if the version after vessel.versions[index] is unknown or does not exist.
const Version* find_successor(const Vessel& vessel, size_t index) {
  const bool is_last = index + 1 == vessel.versions.size();
  return is_last || vessel.has_gap_before(index + 1) ? nullptr : &vessel.versions[index + 1];
}

std::optional<std::string> find_bound_violation(const Run& run, const Version& keyframe,
                                                const Version& dropped, int64_t end_time,
                                                Findings& findings) {
  if (keyframe.motion == nullptr || dropped.motion == nullptr) return std::nullopt;
  const int64_t duration = end_time - dropped.stamp;
  // The state jumps when thrust lapses, after 5,000 ms.
  for (const int64_t offset : std::array<int64_t, 5>{0, 5000, 5001, duration / 2, duration - 1}) {
    const int64_t time = dropped.stamp + offset;
    if (offset < 0 || offset >= duration || time < run.cleanup_floor) continue;
    const Location exact = run.locate_version(dropped, time);
    const Location thinned = run.locate_version(keyframe, time);
    if (exact.is_ambiguous || thinned.is_ambiguous) continue;
    findings.add_count("thinned_states");
    const double margin = exact.error_m + thinned.error_m;
    const double distance = (exact.state.position - thinned.state.position).get_length();
    const double speed = (exact.state.velocity - thinned.state.velocity).get_length();
    if (exact.body_id != thinned.body_id || exact.is_crashed != thinned.is_crashed ||
        distance > run.settings.position_tolerance_mm() / 1e3 + margin ||
        speed > run.settings.velocity_tolerance_mm_s() / 1e3 + margin / 100) {
      return fmt::format(
          "{} was dropped, but at time {} keyframe {} is {:.2f} m and {:.3f} m/s off",
          describe(dropped), time, keyframe.sequence, distance, speed);
    }
  }
  return std::nullopt;
}

bool is_between_pages(const Vessel& vessel, size_t dropped_index) {
  const auto later_versions = std::span(vessel.versions).subspan(dropped_index);
  const auto next_retained = std::ranges::find_if(later_versions, &Version::is_retained);
  return next_retained != later_versions.end() && next_retained->is_first_in_page;
}

// Detail can expire between two pages, so `page_end` need not be a keyframe. Returns whether an
// earlier retained version can substitute for every version after it, up to vessel.versions[index].
bool has_earlier_keyframe(const Run& run, const Vessel& vessel, const Version& page_end,
                          size_t index, Findings& findings) {
  const auto can_substitute_from = [&](size_t first_index) {
    const Version& keyframe = vessel.versions[first_index - 1];
    if (!keyframe.is_retained) return false;
    for (size_t detail_index = first_index; detail_index <= index; ++detail_index) {
      const Version* next = find_successor(vessel, detail_index);
      if (next != nullptr && find_bound_violation(run, keyframe, vessel.versions[detail_index],
                                                  next->stamp, findings)) {
        return false;
      }
    }
    return true;
  };
  for (auto first_index = static_cast<size_t>(&page_end - vessel.versions.data());
       first_index > 0 && run.can_be_thinned(vessel.versions[first_index], run.read_back_end);
       --first_index) {
    if (can_substitute_from(first_index)) return true;
  }
  return false;
}

// `keyframe` is the last retained version before vessel.versions[index], if any.
void check_dropped_version(const Run& run, const Vessel& vessel, size_t index,
                           const Version* keyframe, Findings& findings) {
  const Version& version = vessel.versions[index];
  const bool is_last = index + 1 == vessel.versions.size();
  const Version* next = find_successor(vessel, index);
  // An unknown successor may have the same stamp.
  const int64_t end_time = next != nullptr ? next->stamp : version.stamp;
  findings.add_count("dropped_versions");
  if (!is_last && end_time <= run.cleanup_floor) return;
  if (is_last || keyframe == nullptr || !run.can_be_thinned(version, run.read_back_end)) {
    findings.report(kDurable, "{} does not read back; its write is {} and the cleanup floor is {}",
                    describe(version), describe(*version.write), run.cleanup_floor);
    return;
  }
  if (end_time > version.stamp && version.motion->has_thrust() && next->motion != nullptr &&
      !next->motion->has_thrust()) {
    findings.report(kHistoryBound, "{} ends a burn, but was dropped", describe(version));
  }
  const auto violation = find_bound_violation(run, *keyframe, version, end_time, findings);
  if (!violation) return;
  if (!is_between_pages(vessel, index) ||
      !has_earlier_keyframe(run, vessel, *keyframe, index, findings)) {
    findings.report(kHistoryBound, "{}", *violation);
  }
}

// An acknowledgement without a sequence needs a gap in the history where its version could be.
void check_unmatched_writes(const Vessel& vessel, Findings& findings) {
  for (const SentUpdate* update : vessel.updates) {
    if (!update->is_acknowledged() || update->sequence != 0) continue;
    size_t index = vessel.count_versions_until(update->content.stamp - 1);
    const size_t end =
        std::min(vessel.count_versions_until(update->content.stamp) + 1, vessel.versions.size());
    while (index < end && !vessel.has_gap_before(index)) ++index;
    if (index >= end) findings.report(kDurable, "{} does not read back", describe(*update));
  }
  const auto acknowledged_count = std::ranges::count_if(vessel.requests, [](const auto* sent) {
    return sent->player_id == 0 && sent->is_acknowledged();
  });
  const auto other_count = std::ranges::count_if(vessel.versions, [](const Version& version) {
    return version.sequence == 1 || (version.write != nullptr && version.write->player_id != 0);
  });
  const uint64_t version_count = vessel.versions.empty() ? 0 : vessel.versions.back().sequence;
  if (std::cmp_greater(acknowledged_count + other_count, version_count)) {
    findings.report(kDurable, "vessel {} lacks some of its {} acknowledged operator writes",
                    vessel.id, acknowledged_count);
  }
}

}  // namespace

void check_history(const Run& run, const Vessel& vessel, Findings& findings) {
  findings.add_count("writes", vessel.versions.size());
  check_stamp_order(vessel, findings);
  if (run.can_be_deleted(vessel)) return;
  if (vessel.versions.empty() && vessel.creation != nullptr) {
    findings.report(kDurable, "{} does not read back", describe(*vessel.creation));
  }
  const Version* keyframe = nullptr;
  for (size_t index = 0; index < vessel.versions.size(); ++index) {
    if (vessel.versions[index].is_retained) {
      keyframe = &vessel.versions[index];
    } else {
      check_dropped_version(run, vessel, index, keyframe, findings);
    }
  }
  check_unmatched_writes(vessel, findings);
}

}  // namespace subspace::checker
