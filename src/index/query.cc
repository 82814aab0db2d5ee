#include "index/query.h"

#include <algorithm>

#include "common/check.h"

namespace subspace {
namespace {

constexpr size_t kPrefetchDistance = 2;
// New probes cost as much as a few dozen candidates, so a search makes them only for such a gain.
constexpr double kShrinkFactor = 0.9;

Vector3 get_surface_position(const Tube& tube) {
  const auto [x, y, z] = tube.reference.position_mm;
  return Vector3{static_cast<double>(x), static_cast<double>(y), static_cast<double>(z)} * 1e-3;
}

}  // namespace

IndexQuery::IndexQuery(const SolarSystem& system, const Tube& tube, NearestLimit limit)
    : system_(&system), limit_(limit), prepared_(system, tube) {
  SUBSPACE_CHECK(limit.vessel_count > 0);
  prepared_.cache_start_state();
  probes_ = make_probes(prepared_);
}

void IndexQuery::search_source(const CandidateSource& source,
                               absl::FunctionRef<bool(const IndexEntry&)> is_eligible) {
  const Tube& tube = prepared_.get_tube();
  DecodedEntries storage;
  HashSet<const IndexEntry*> seen;
  const auto add_candidates = [&](const Probe& probe, const EntryPointers& entries) {
    for (size_t index = 0; index < entries.size(); ++index) {
      const IndexEntry* upcoming = entries[std::min(index + kPrefetchDistance, entries.size() - 1)];
      __builtin_prefetch(upcoming);
      __builtin_prefetch(&upcoming->tube.interval);
      const IndexEntry& entry = *entries[index];
      if (share_body_and_time(tube, entry.tube) &&
          may_meet_orbit(prepared_.get_body(), entry.tube, probe) &&
          (probes_.size() == 1 || seen.insert(&entry).second) && is_eligible(entry)) {
        candidates_.push_back({entry});
      }
    }
    rank_candidates();
    shrink_radius(kShrinkFactor);
  };
  for (const Probe& probe : probes_) {
    source.visit_candidates(tube, probe, storage,
                            [&](const EntryPointers& entries) { add_candidates(probe, entries); });
  }
  shrink_radius(1);
}

void IndexQuery::rank_candidates() {
  if (ranked_count_ == 0 && candidates_.size() <= limit_.vessel_count) return;
  const Tube& tube = prepared_.get_tube();
  const UniverseTime time = tube.interval.start;
  for (; ranked_count_ < candidates_.size(); ++ranked_count_) {
    auto& [entry, min_radius_m] = candidates_[ranked_count_];
    const bool is_static = tube.reference.is_landed && entry.tube.reference.is_landed;
    double radius_m = -entry.tube.radius_m;
    if (is_static) {
      radius_m += norm(get_surface_position(entry.tube) - get_surface_position(tube));
      min_radius_m = radius_m - 2 * kContactToleranceM;
    }
    if (!entry.tube.interval.contains(time)) continue;
    if (!is_static) {
      radius_m += norm(PreparedTube(*system_, entry.tube).get_state(time).position -
                       prepared_.get_state(time).position);
    }
    const bool is_full = contact_radii_m_.size() == limit_.vessel_count;
    if (is_full && !(radius_m < contact_radii_m_.top())) continue;
    if (!counted_vessels_.insert(entry.vessel).second) continue;
    if (is_full) contact_radii_m_.pop();
    contact_radii_m_.push(radius_m);
  }
}

void IndexQuery::shrink_radius(double factor) {
  if (contact_radii_m_.size() < limit_.vessel_count) return;
  const double radius_m = std::max(contact_radii_m_.top(), limit_.min_radius_m);
  if (!(radius_m < factor * get_radius())) return;
  set_radius(radius_m);
  std::erase_if(candidates_,
                [&](const Candidate& candidate) { return candidate.min_radius_m > radius_m; });
  ranked_count_ = candidates_.size();
}

void IndexQuery::set_radius(double radius_m) {
  const Tube& tube = prepared_.get_tube();
  prepared_ = PreparedTube(*system_, {tube.reference, radius_m, tube.interval});
  prepared_.cache_start_state();
  const std::vector<Probe> probes = make_probes(prepared_);
  SUBSPACE_CHECK(probes.size() == probes_.size());
  std::ranges::copy(probes, probes_.begin());
}

std::vector<IndexMatch> IndexQuery::find_matches() const {
  std::vector<IndexMatch> matches;
  for (const auto& [entry, min_radius_m] : candidates_) {
    if (min_radius_m > get_radius()) continue;
    if (const auto time = find_first_contact(prepared_, PreparedTube(*system_, entry.tube)))
      matches.push_back({entry.vessel, entry.tube.interval, *time});
  }
  return matches;
}

}  // namespace subspace
