#include "view/candidate.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace subspace {
namespace {

// A vessel within this fraction of a boundary may be on either side.
constexpr double kBoundaryTolerance = 0.002;
// Only vessels with a version this recent occupy the near set. Others are delivered promptly too,
// because their versions are rare.
constexpr Milliseconds kActiveVersionAge = 2s;

bool is_active(const Candidate& candidate, UniverseTime time) {
  const HeldVersionPtr& version = candidate.cursor.get_version();
  return version && time - version->stamp < kActiveVersionAge && !version->is_event;
}

struct Rank {
  friend bool operator<(const Rank& left, const Rank& right) { return left.key < right.key; }

  // Pinned first, then by distance, and a host before its visitors.
  std::tuple<bool, double, bool, VesselId> key;
  Candidate* candidate;
};

}  // namespace

double ViewBounds::get_margin(double distance_m) const {
  // Inside a cut view the radius still matters: it decides whether the view is cut at all.
  const double margin_m =
      std::min(std::abs(distance_m - get_reach()), std::abs(distance_m - radius_m));
  return std::max(margin_m, kBoundaryTolerance * get_reach());
}

bool ViewBounds::is_near(const Candidate& candidate, UniverseTime time) const {
  return candidate.distance_m <= near_distance_m || candidate.is_pinned ||
         !is_active(candidate, time);
}

ViewBounds select_vessels(CandidateMap& candidates, const v1::Settings& settings,
                          UniverseTime time) {
  ViewBounds bounds{.radius_m = static_cast<double>(settings.view_radius_m())};
  std::vector<Rank> ranks;
  ranks.reserve(candidates.size());
  size_t pinned_count = 0;
  for (auto& [vessel, candidate] : candidates) {
    candidate->is_in_view = candidate->distance_m <= bounds.radius_m;
    if (!candidate->is_in_view) continue;
    pinned_count += candidate->is_pinned;
    const bool is_visitor = candidate->separation.get_distance() == kInfiniteDistance;
    ranks.push_back(
        {{!candidate->is_pinned, candidate->distance_m, is_visitor, vessel}, candidate.get()});
  }

  const size_t view_size = std::max<size_t>(settings.max_view_size(), pinned_count);
  if (ranks.size() > view_size) {
    const auto first_cut = ranks.begin() + static_cast<ptrdiff_t>(view_size);
    std::nth_element(ranks.begin(), first_cut, ranks.end());
    // Halfway between the two sides, the distance stays true for longest as vessels move.
    const Candidate& last_kept = *std::max_element(ranks.begin(), first_cut)->candidate;
    const double outer_m = first_cut->candidate->distance_m;
    bounds.cut_distance_m = last_kept.is_pinned ? outer_m : (last_kept.distance_m + outer_m) / 2;
    for (auto rank = first_cut; rank != ranks.end(); ++rank) rank->candidate->is_in_view = false;
    ranks.erase(first_cut, ranks.end());
  }

  // The extra quarter covers vessels that change places between two surveys.
  const size_t near_count = settings.near_set_size() + settings.near_set_size() / 4;
  if (ranks.size() <= near_count) return bounds;
  std::erase_if(ranks, [&](const Rank& rank) {
    return rank.candidate->is_pinned || !is_active(*rank.candidate, time);
  });
  if (ranks.size() > near_count) {
    const auto last_near = ranks.begin() + static_cast<ptrdiff_t>(near_count);
    std::nth_element(ranks.begin(), last_near, ranks.end());
    bounds.near_distance_m = last_near->candidate->distance_m;
  }
  return bounds;
}

}  // namespace subspace
