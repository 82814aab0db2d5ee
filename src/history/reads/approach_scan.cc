#include "history/reads/approach_scan.h"

#include "orbit/trajectory.h"

namespace subspace {
namespace {

// One probe covers it in any orbit of a planet.
constexpr Milliseconds kArcDuration = 4min;
// A shrinking radius keeps this many candidates for each entry of the page.
constexpr size_t kCandidatesPerEntry = 2;
// Vessels at one position must be strictly inside it.
constexpr double kMinShrunkRadiusM = 100;

}  // namespace

ApproachScan::ApproachScan(const SolarSystem& system, ApproachQuery query, Radius radius)
    : system_(system),
      query_(std::move(query)),
      radius_m_(query_.max_distance_m),
      shrink_size_(radius == Radius::kFixed ? SIZE_MAX : kCandidatesPerEntry * query_.limit) {
  for (const Tube& tube : query_.tubes) {
    tubes_.emplace_back(system, tube);
    const BodyId body = tube.reference.body;
    if (std::ranges::none_of(body_tubes,
                             [&](const Tube& other) { return other.reference.body == body; }))
      body_tubes.push_back(make_body_tube(system.get_body(body), query_.interval.start));
    for (UniverseTime start = tube.interval.start; start < tube.interval.end;
         start = start + kArcDuration) {
      const TimeInterval interval{start, std::min(start + kArcDuration, tube.interval.end)};
      Arc& arc = arcs_.emplace_back(Arc{tubes_.size() - 1, interval});
      update_probes(arc);
      arc.middle_time = start + (interval.end - start) / 2;
      arc.middle_state = propagate_without_thrust(system, tube.reference, arc.middle_time);
      cost += kProbeCost * std::ssize(arc.probes);
    }
  }
}

void ApproachScan::update_probes(Arc& arc) const {
  if (radius_m_ > arc.probe_radius_m / 2) return;
  const Motion& reference = tubes_[arc.tube_index].get_tube().reference;
  arc.probes = make_probes(PreparedTube(system_, {reference, radius_m_, arc.interval}));
  arc.probe_radius_m = radius_m_;
}

void ApproachScan::shrink_radius() {
  std::vector<double> distances_m;
  distances_m.reserve(min_distances_m_.size());
  for (const auto& [vessel, distance_m] : min_distances_m_) distances_m.push_back(distance_m);
  const auto last_kept =
      distances_m.begin() + static_cast<ptrdiff_t>(kCandidatesPerEntry * query_.limit - 1);
  std::ranges::nth_element(distances_m, last_kept);
  radius_m_ = std::min(radius_m_, std::max(*last_kept, kMinShrunkRadiusM));
  erase_if(min_distances_m_, [&](const auto& entry) { return entry.second > radius_m_; });
  shrink_size_ = min_distances_m_.size() * 3 / 2;
}

bool ApproachScan::may_select(const IndexEntry& entry, BodyId body) const {
  return (entry.kind_mask & query_.kind_mask) != 0 && entry.vessel != query_.vessel &&
         entry.tube.reference.body == body && entry.tube.interval.contains(query_.interval.start);
}

void ApproachScan::search_source(const CandidateSource& source,
                                 absl::FunctionRef<bool(const IndexEntry&)> is_eligible) {
  DecodedEntries storage;
  for (const Tube& body_tube : body_tubes) {
    const BodyId body = body_tube.reference.body;
    // A fitted tube bounds no velocity, so its vessel's version may lead anywhere.
    source.visit_fitted_candidates(body_tube, [&](const EntryPointers& entries) {
      cost += kIndexEntryCost * std::ssize(entries);
      for (const IndexEntry* entry : entries) {
        if (entry->tube.radius_m > 0 && may_select(*entry, body) && is_eligible(*entry))
          fitted_vessels_.insert(entry->vessel);
      }
    });
    for (Arc& arc : arcs_) {
      if (tubes_[arc.tube_index].get_body().id != body) continue;
      update_probes(arc);
      const auto test_entries = [&](const EntryPointers& entries) {
        cost += kIndexEntryCost * std::ssize(entries);
        for (const IndexEntry* entry : entries) {
          if (entry->tube.radius_m == 0 && may_select(*entry, body))
            test_entry(*entry, arc, is_eligible);
        }
      };
      for (const Probe& probe : arc.probes)
        source.visit_candidates(body_tube, probe, storage, test_entries);
    }
  }
}

// From one state each: two falling vessels move in a straight line relative to each other, except
// for the tide, which is at most `gradient` times their distance.
bool ApproachScan::may_approach(const Arc& arc, const PreparedTube& other) const {
  // With gradient t^2 up to this, the distance stays below kMaxGrowth times its linear bound.
  constexpr double kMaxTide = 0.2;
  constexpr double kMaxGrowth = 1.11;
  const PreparedTube& own = tubes_[arc.tube_index];
  if (own.get_tube().reference.is_landed || other.get_tube().reference.is_landed) return true;
  const StateVector state = other.get_state(arc.middle_time);
  const MotionBounds own_bounds = own.compute_bounds(arc.middle_state);
  const MotionBounds other_bounds = other.compute_bounds(state);
  const double half_s = to_seconds(arc.interval.end - arc.middle_time);
  const Vector3 offset = state.position - arc.middle_state.position;
  const Vector3 velocity = state.velocity - arc.middle_state.velocity;
  const double max_distance_m = kMaxGrowth * (norm(offset) + norm(velocity) * half_s);
  const double radius_m = std::min(own_bounds.min_distance_m, other_bounds.min_distance_m);
  // The lowest point of the line between them. It is NaN if they may be on opposite sides.
  const double lowest_m = std::sqrt(radius_m * radius_m - max_distance_m * max_distance_m / 4);
  const double tide = 2 * own.get_body().mu / (lowest_m * lowest_m * lowest_m) * half_s * half_s;
  if (!(tide <= kMaxTide) || std::min(own_bounds.horizon_s, other_bounds.horizon_s) < half_s)
    return true;
  const double speed_squared = dot(velocity, velocity);
  const double time_s =
      speed_squared > 0 ? std::clamp(-dot(offset, velocity) / speed_squared, -half_s, half_s) : 0;
  return norm(offset + velocity * time_s) - tide / 2 * max_distance_m <=
         radius_m_ + kContactToleranceM;
}

void ApproachScan::test_entry(const IndexEntry& entry, Arc& arc,
                              absl::FunctionRef<bool(const IndexEntry&)> is_eligible) {
  const PreparedTube& own = tubes_[arc.tube_index];
  const Motion& reference = entry.tube.reference;
  const bool is_static = reference.is_landed && own.get_tube().reference.is_landed;
  if ((is_static && arc.interval.start != own.get_tube().interval.start) || !is_eligible(entry))
    return;
  if (!arc.samples) arc.samples.emplace(own, arc.interval);
  cost += kOrbitTestCost / 16;
  if (!arc.samples->may_meet_orbit(reference, radius_m_ + kContactToleranceM)) return;
  cost += kOrbitTestCost / 2;
  const PreparedTube other(system_, {reference, 0, query_.interval});
  if (!may_approach(arc, other)) return;
  cost += kOrbitTestCost;
  const TimeInterval interval{
      arc.interval.start,
      std::min(arc.interval.end, predict_trajectory_end(system_, reference).time)};
  const double distance_m = find_closest_approach(own, other, interval).distance_m;
  if (distance_m > radius_m_) return;
  double& min_distance_m = min_distances_m_.try_emplace(entry.vessel, distance_m).first->second;
  min_distance_m = std::min(min_distance_m, distance_m);
  if (min_distances_m_.size() >= shrink_size_) shrink_radius();
}

std::vector<ApproachScan::Candidate> ApproachScan::list_candidates() const {
  std::vector<Candidate> candidates;
  candidates.reserve(fitted_vessels_.size() + min_distances_m_.size());
  for (const VesselId vessel : fitted_vessels_) candidates.push_back({0, vessel});
  for (const auto& [vessel, distance_m] : min_distances_m_) {
    if (!fitted_vessels_.contains(vessel)) candidates.push_back({distance_m, vessel});
  }
  std::ranges::sort(candidates);
  return candidates;
}

bool ApproachScan::covers_page(const ApproachPage& page) const {
  return radius_m_ == query_.max_distance_m ||
         (page.entries.size() == query_.limit &&
          page.entries.back().approach.distance_m < radius_m_);
}

ClosestApproach ApproachScan::find_approach(const Version& version) const {
  const Attributes& attributes = *version.attributes;
  if (version.is_removal() || attributes.is_docked() || !attributes.is_listed_for(query_.reader) ||
      (make_kind_mask(attributes.get_kind()) & query_.kind_mask) == 0) {
    return {};
  }
  const std::vector<Tube> tubes = make_tubes(system_, version.get_path(), query_.interval);
  if (tubes.empty() || tubes[0].interval.start != query_.interval.start) return {};
  const PreparedTube other(system_, tubes[0]);
  ClosestApproach closest;
  for (const PreparedTube& own : tubes_) {
    if (!share_body_and_time(own.get_tube(), tubes[0])) continue;
    const ClosestApproach approach = find_closest_approach(own, other, query_.interval);
    if (approach.distance_m <= query_.max_distance_m && approach.distance_m < closest.distance_m)
      closest = approach;
  }
  return closest;
}

}  // namespace subspace
