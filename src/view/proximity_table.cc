#include "view/proximity_table.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <tuple>

namespace subspace {
namespace {

// A vessel within this fraction of a boundary may be on either side.
constexpr double kBoundaryTolerance = 0.004;

constexpr double kExpectedCutSpread = 0.04;
constexpr uint32_t kIndexMask = (1U << 31) - 1;

// Pinned first, then by distance, and a host before its visitors. Non-negative floats are ordered
// like their bits.
uint64_t get_rank(const Proximity& row, uint32_t index) {
  return uint64_t{!row.is_pinned} << 63 | uint64_t{std::bit_cast<uint32_t>(row.distance_m)} << 32 |
         uint64_t{row.is_visitor} << 31 | index;
}

}  // namespace

double ProximityTable::get_margin(double distance_m) const {
  // Inside a cut view the radius still matters: it decides whether the view is cut at all.
  const double margin_m =
      std::min(std::abs(distance_m - get_reach()), std::abs(distance_m - radius_m_));
  return std::max(margin_m, kBoundaryTolerance * get_reach());
}

bool ProximityTable::set_distance(uint32_t index, float distance_m) {
  Proximity& row = rows_[index];
  const float previous_m = std::exchange(row.distance_m, distance_m);
  return previous_m != distance_m &&
         ((previous_m <= radius_m_) != (distance_m <= radius_m_) ||
          (!row.is_pinned && row.is_in_view != (distance_m < get_reach())));
}

std::vector<uint32_t> ProximityTable::select_vessels() {
  size_t count = 0;
  size_t pinned_count = 0;
  for (const Proximity& row : rows_) {
    count += is_in_range(row);
    pinned_count += row.is_pinned && is_in_range(row);
  }
  uint64_t first_cut_rank = std::numeric_limits<uint64_t>::max();
  if (const size_t view_size = std::max<size_t>(settings_.max_view_size(), pinned_count);
      count > view_size) {
    uint64_t last_kept_rank = 0;
    std::tie(last_kept_rank, first_cut_rank) = find_cut_ranks(view_size);
    // Halfway between the two sides, the distance stays true for longest as vessels move.
    const Proximity& last_kept = rows_[last_kept_rank & kIndexMask];
    const double outer_m = rows_[first_cut_rank & kIndexMask].distance_m;
    cut_distance_m_ = last_kept.is_pinned ? outer_m : (last_kept.distance_m + outer_m) / 2;
  } else {
    cut_distance_m_.reset();
  }

  std::vector<uint32_t> changed_indexes;
  for (uint32_t index = 0; index < rows_.size(); ++index) {
    Proximity& row = rows_[index];
    const bool is_in_view = is_in_range(row) && get_rank(row, index) < first_cut_rank;
    if (std::exchange(row.is_in_view, is_in_view) != is_in_view) changed_indexes.push_back(index);
  }
  return changed_indexes;
}

std::pair<uint64_t, uint64_t> ProximityTable::find_cut_ranks(size_t view_size) const {
  std::vector<uint64_t> ranks(rows_.size());
  // The cut rarely moves far, so only the rows near it are ordered at first.
  for (double spread_m = kExpectedCutSpread * get_reach();; spread_m = radius_m_) {
    const auto get_limit = [](double distance_m) {
      return get_rank({.distance_m = static_cast<float>(distance_m)}, 0);
    };
    const uint64_t low = spread_m < get_reach() ? get_limit(get_reach() - spread_m) : 0;
    const uint64_t high = get_limit(get_reach() + spread_m) | std::numeric_limits<uint32_t>::max();
    size_t lower_count = 0;
    size_t count = 0;
    for (uint32_t index = 0; index < rows_.size(); ++index) {
      const uint64_t rank = ranks[count] = get_rank(rows_[index], index);
      const size_t is_ranked = is_in_range(rows_[index]);
      lower_count += is_ranked & size_t{rank < low};
      count += is_ranked & size_t{rank - low <= high - low};
    }
    if (view_size <= lower_count || lower_count + count <= view_size) continue;
    ranks.resize(count);
    const auto first_cut = ranks.begin() + static_cast<ptrdiff_t>(view_size - lower_count);
    std::nth_element(ranks.begin(), first_cut, ranks.end());
    return {*std::max_element(ranks.begin(), first_cut), *first_cut};
  }
}

bool ProximityTable::select_near_set() {
  // The extra quarter covers vessels that change places between two surveys.
  const ptrdiff_t near_count = settings_.near_set_size() + settings_.near_set_size() / 4;
  const auto competes = [](const Proximity& row) {
    return row.is_active && row.is_in_view && !row.is_pinned;
  };
  // Vessels that are cut never displace those in the view.
  auto distance_m = static_cast<float>(cut_distance_m_.value_or(kInfiniteDistance));
  max_reach_for_near_set_m_ = get_reach();
  if (std::ranges::count_if(rows_, &Proximity::is_active) <= near_count) {
    max_reach_for_near_set_m_ = distance_m = kInfiniteDistance;
  } else if (std::ranges::count_if(rows_, competes) > near_count) {
    std::vector<float> distances;
    for (const Proximity& row : rows_) {
      if (competes(row)) distances.push_back(row.distance_m);
    }
    std::ranges::nth_element(distances, distances.begin() + near_count);
    distance_m = distances[near_count];
    max_reach_for_near_set_m_ = 2 * get_reach();
  }
  return std::exchange(near_distance_m_, distance_m) != distance_m;
}

}  // namespace subspace
