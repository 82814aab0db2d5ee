#include "history/reads/filter_scan.h"

namespace subspace {
namespace {

constexpr size_t kMaxCandidateCount = 4096;

}  // namespace

FilterScan::FilterScan(const SolarSystem& system, ListingQuery query,
                       std::vector<VesselRange> shard_ranges)
    : system_(system),
      query_(std::move(query)),
      body_(system.get_body(std::get<BodyId>(query_.filter))),
      shard_ranges_(std::move(shard_ranges)),
      filter_(query_.conditions.make_entry_filter(body_)) {
  if (!shard_ranges_.empty()) {
    filter_.first_slot = get_slot(std::max(query_.after_vessel, shard_ranges_.front().first));
    filter_.last_slot = get_slot(shard_ranges_.back().last);
  }
  body_tubes = {make_body_tube(body_, query_.time)};
}

void FilterScan::search_source(const CandidateSource& source,
                               absl::FunctionRef<bool(const IndexEntry&)> is_eligible) {
  if (shard_ranges_.empty() || filter_.get_distances().low > filter_.get_distances().high) return;
  const auto add_candidates = [&](const EntryPointers& entries) {
    cost += kIndexEntryCost * std::ssize(entries);
    for (const IndexEntry* entry : entries) {
      if (may_select(*entry) && is_eligible(*entry)) add_candidate(*entry);
    }
  };
  const size_t row_count = source.visit_filtered_candidates(body_tubes[0], filter_, add_candidates);
  cost += kIndexRowCost * static_cast<int64_t>(row_count);
}

bool FilterScan::may_select(const IndexEntry& entry) {
  const VesselFilter& filter = query_.conditions;
  const Tube& tube = entry.tube;
  if ((entry.kind_mask & filter.get_kind_mask()) == 0 || entry.vessel <= query_.after_vessel ||
      (last_vessel_ && entry.vessel > *last_vessel_) || !share_body_and_time(body_tubes[0], tube)) {
    return false;
  }
  const auto range = std::ranges::lower_bound(shard_ranges_, entry.vessel, {}, &VesselRange::last);
  if (range == shard_ranges_.end() || !range->contains(entry.vessel)) return false;
  if (tube.radius_m == 0 || !filter.has_bounds())
    return filter.selects_orbit(body_, tube.reference);
  // A fitted tube bounds only the position.
  cost += kOrbitTestCost / 5;
  const double distance_m = norm(propagate(system_, tube.reference, query_.time).position);
  return filter_.get_distances().overlaps({distance_m - tube.radius_m, distance_m + tube.radius_m});
}

void FilterScan::add_candidate(const IndexEntry& entry) {
  const VesselFilter& filter = query_.conditions;
  candidates_.insert(entry.vessel);
  if ((entry.kind_mask & ~filter.get_kind_mask()) == 0 &&
      (entry.tube.radius_m == 0 || !filter.has_bounds())) {
    matches_.insert(entry.vessel);
  }
  const auto truncate = [this](const std::set<VesselId>& vessels, size_t limit) {
    if (vessels.size() <= limit) return;
    last_vessel_ = *std::next(vessels.rbegin());
    filter_.last_slot = get_slot(*last_vessel_);
    for (std::set<VesselId>* kept : {&candidates_, &matches_})
      kept->erase(kept->upper_bound(*last_vessel_), kept->end());
  };
  truncate(matches_, query_.limit);
  truncate(candidates_, kMaxCandidateCount);
}

ListingCandidates FilterScan::get_candidates() const {
  return {{candidates_.begin(), candidates_.end()}, last_vessel_.value_or(VesselId())};
}

}  // namespace subspace
