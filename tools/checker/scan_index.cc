#include "checker/scan_index.h"

#include <algorithm>
#include <cmath>

#include "checker/parallel.h"

namespace subspace::checker {
namespace {

std::optional<Envelope> find_history_envelope(const Run& run, const Vessel& vessel) {
  if (vessel.has_gap_before(vessel.versions.size())) return std::nullopt;
  std::optional<Envelope> result;
  for (size_t index = 0; index < vessel.versions.size(); ++index) {
    const Version& version = vessel.versions[index];
    if (vessel.has_gap_before(index)) return std::nullopt;
    if (version.is_removal()) continue;
    if (version.motion == nullptr || version.host_id != 0 || version.plan != nullptr)
      return std::nullopt;
    const std::optional<Envelope> envelope = run.propagator.find_envelope(*version.motion);
    if (!envelope || (result && result->body_id != envelope->body_id)) return std::nullopt;
    result = result ? result->compute_union(*envelope) : *envelope;
  }
  return result;
}

}  // namespace

ScanIndex::ScanIndex(const Run& run) : propagator_(run.propagator) {
  std::vector<std::optional<Envelope>> envelopes(run.vessels.size());
  run_on_threads(run.options.thread_count, envelopes.size(), [&](size_t index, size_t) {
    envelopes[index] = find_history_envelope(run, run.vessels[index]);
  });
  for (size_t index = 0; index < envelopes.size(); ++index) {
    if (const std::optional<Envelope>& envelope = envelopes[index]) {
      const double width_m = std::max(envelope->max_radius_m - envelope->min_radius_m, 1e3);
      entries_[envelope->body_id][std::exp2(std::logb(width_m) + 1)].push_back(
          {*envelope, &run.vessels[index]});
    } else {
      unbounded_vessels_.push_back(&run.vessels[index]);
    }
  }
  for (auto& [body_id, groups] : entries_) {
    for (auto& [max_width_m, entries] : groups)
      std::ranges::sort(entries, {}, &Entry::get_min_radius);
  }
}

std::vector<const Vessel*> ScanIndex::find_vessels(const Location& centre, int64_t time,
                                                   double distance_m) const {
  std::vector<const Vessel*> vessels = unbounded_vessels_;
  for (const auto& [body_id, groups] : entries_) {
    const Vector position = propagator_.convert_to_frame(centre, body_id, time).state.position;
    const double radius_m = position.get_length();
    for (const auto& [max_width_m, entries] : groups) {
      auto entry = std::ranges::lower_bound(entries, radius_m - distance_m - max_width_m, {},
                                            &Entry::get_min_radius);
      for (; entry != entries.end() && entry->get_min_radius() <= radius_m + distance_m; ++entry) {
        if (entry->envelope.is_near(position, radius_m, distance_m))
          vessels.push_back(entry->vessel);
      }
    }
  }
  return vessels;
}

}  // namespace subspace::checker
