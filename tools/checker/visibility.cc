#include "checker/visibility.h"

#include <algorithm>

#include "checker/clock_formula.h"
#include "checker/privacy_check.h"

namespace subspace::checker {
namespace {

bool matches_version(const VersionDigest& seen, const Vessel& vessel, const Version& known,
                     uint64_t player_id) {
  const auto is_compatible = [](uint32_t left, uint32_t right) {
    return left == right || left == 0 || right == 0;
  };
  if (seen.stamp != known.stamp || seen.kind != known.kind) return false;
  // A STALE refusal gives a removal without its state and attributes.
  if (known.is_removal() && seen.attributes_hash == 0) return true;
  return is_compatible(seen.state_hash, known.state_hash) &&
         is_compatible(seen.attributes_hash,
                       get_visible_attributes_hash(vessel, known, player_id)) &&
         (!known.is_retained || seen.event_hash == known.event_hash);
}

// Whether `seen` may be a version of unknown sequence that cleanup has dropped since.
bool matches_dropped_write(const Run& run, const Vessel& vessel, const VersionDigest& seen) {
  const auto next =
      std::ranges::upper_bound(vessel.versions, seen.sequence, {}, &Version::sequence);
  if (next == vessel.versions.end() ? !run.can_be_deleted(vessel) : next->stamp < seen.stamp) {
    return false;
  }
  const bool is_before_floor = seen.stamp <= run.cleanup_floor;
  if (seen.kind != v1::WRITE_KIND_UPDATE) return is_before_floor;
  if (!run.options.is_record_complete && vessel.creation == nullptr) return true;
  return std::ranges::any_of(vessel.updates, [&](const SentUpdate* update) {
    Version version{seen};
    version.write = update;
    return update->sequence == 0 && !update->is_refused && update->content.stamp == seen.stamp &&
           update->content.state_hash == seen.state_hash &&
           (is_before_floor || run.can_be_thinned(version, run.read_back_end));
  });
}

bool is_live(const Read& read, const Version& version) {
  return version.write != nullptr && version.write->player_id != 0 &&
         version.write->offset_when_sent == read.subspace_id;
}

bool is_overdue(const Read& read, const Version& version, bool is_immediate) {
  if (version.write == nullptr) return false;
  return version.write->acknowledged_at <
             read.barrier + (is_immediate && is_live(read, version) ? read.far_lag : 0ms) &&
         version.stamp <= read.time - read.lag_ms + (is_immediate ? read.optional_lag_ms : 0);
}

// A two-vessel write waits for both of its shards, and the vessel's later versions wait with it.
bool can_await_pair(const Read& read, const Vessel& vessel, const Version& version) {
  const auto next_pair = vessel.pairs.upper_bound(version.sequence);
  if (next_pair == vessel.pairs.begin()) return false;
  const Version* pair = vessel.find_version(std::prev(next_pair)->first);
  return pair != nullptr && !is_overdue(read, *pair, /*is_immediate=*/false);
}

bool must_reflect(const Run& run, const Read& read, const Vessel& vessel, const Version& version) {
  const bool is_immediate = run.options.checks_lag && run.options.expects_immediate_delivery &&
                            (read.is_near || (is_live(read, version) && version.is_event()));
  return is_overdue(read, version, is_immediate && !can_await_pair(read, vessel, version));
}

}  // namespace

Read make_lagged_read(const Run& run, Read frame, const v1::Clock& clock, uint32_t rate) {
  frame.barrier = frame.received_at - run.options.max_delivery_delay - frame.far_lag;
  frame.optional_lag_ms = frame.far_lag.count() * rate;
  frame.lag_ms =
      frame.optional_lag_ms + run.get_max_cluster_ms(run.options.max_delivery_delay) * rate;
  if (rate == 1) frame.subspace_id = frame.time - to_cluster_time(clock, frame.time);
  return frame;
}

Candidates find_candidates(const Run& run, const Vessel& vessel, const Read& read) {
  return find_candidates_from(run, vessel, read, 0);
}

Candidates find_candidates_from(const Run& run, const Vessel& vessel, const Read& read,
                                uint64_t min_sequence) {
  const std::vector<Version>& versions = vessel.versions;
  const size_t end = vessel.count_versions_until(read.time, read.received_at);
  Candidates candidates{.can_be_absent = true, .has_gap = vessel.has_gap_before(end)};
  size_t first = end;
  while (first > 0 && candidates.can_be_absent) {
    const Version& version = versions[--first];
    candidates.can_be_absent = !must_reflect(run, read, vessel, version);
    candidates.has_gap |= candidates.can_be_absent && vessel.has_gap_before(first);
    candidates.can_be_thinned |=
        first + 1 < versions.size() && run.can_be_thinned(version, read.received_at);
    if (version.sequence <= min_sequence) candidates.can_be_absent = false;
  }
  candidates.versions = std::span(versions).subspan(first, end - first);
  return candidates;
}

std::vector<Location> locate_host(const Run& run, uint64_t host_id, const Read& read) {
  const Vessel* host = run.find_vessel(host_id);
  if (host == nullptr) return {};
  const Candidates candidates = find_candidates(run, *host, read);
  std::vector<Location> locations;
  for (const Version& version : candidates.versions) {
    if (candidates.has_gap || version.motion == nullptr) return {};
    locations.push_back(run.locate_version(version, read.time));
  }
  return locations;
}

void check_seen_version(const Run& run, const VersionDigest& seen, const Read& read,
                        Findings& findings) {
  if (seen.stamp > read.time) {
    findings.report(kNoFuture, "{} has {}", describe(read), describe(seen));
  }
  const Vessel* vessel = run.find_vessel(seen.vessel_id);
  const Version* known = vessel == nullptr ? nullptr : vessel->find_version(seen.sequence);
  if (known == nullptr && (vessel == nullptr || !matches_dropped_write(run, *vessel, seen))) {
    findings.report(kDurable, "{} has {}, which does not read back", describe(read),
                    describe(seen));
  } else if (known != nullptr && !matches_version(seen, *vessel, *known, read.player_id)) {
    findings.report(kDurable,
                    "{} has {} with state, attribute and event hashes {:x} {:x} {:x}, but the "
                    "history has {} with {:x} {:x} {:x}",
                    describe(read), describe(seen), seen.state_hash, seen.attributes_hash,
                    seen.event_hash, describe(*known), known->state_hash,
                    get_visible_attributes_hash(*vessel, *known, read.player_id),
                    known->event_hash);
  }
}

void check_freshness(const Run& run, const VersionDigest& seen, const Read& read,
                     Findings& findings) {
  const Vessel* vessel = run.find_vessel(seen.vessel_id);
  if (vessel == nullptr) return;
  const Candidates candidates = find_candidates(run, *vessel, read);
  if (candidates.can_be_absent) return;
  const Version* oldest = &candidates.versions.front();
  while (candidates.can_be_thinned && !oldest->is_event() && oldest->sequence > seen.sequence) {
    if (oldest == vessel->versions.data()) return;
    --oldest;
  }
  if (seen.sequence < oldest->sequence) {
    const Version& required = candidates.versions.front();
    findings.report(kCompleteView, "{} has sequence {} instead of {}, written by {}",
                    describe(read), seen.sequence, describe(required), describe(*required.write));
  }
}

std::string describe(const Read& read) {
  const bool has_barrier = read.barrier != MonotonicTime::min();
  return fmt::format("the {} of player {} at time {} ({}received at {})", read.kind, read.player_id,
                     read.time, has_barrier ? "as of " + describe(read.barrier) + ", " : "",
                     describe(read.received_at));
}

}  // namespace subspace::checker
