#include "view/proximity_table.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include <absl/container/fixed_array.h>
#include <absl/container/inlined_vector.h>

namespace subspace {
namespace {

// A vessel within this fraction of a boundary may be on either side.
constexpr double kBoundaryTolerance = 0.004;

constexpr double kExpectedCutSpread = 0.02;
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
  // The cut rarely moves far, so only the rows near it are ordered at first.
  for (const double fraction : {kExpectedCutSpread, 5 * kExpectedCutSpread}) {
    if (auto changed_indexes = select_within(fraction * get_reach()))
      return *std::move(changed_indexes);
  }
  return *select_within(radius_m_);
}

std::optional<std::vector<uint32_t>> ProximityTable::select_within(double spread_m) {
  const double low_m = get_reach() - spread_m;
  const double high_m = std::min(get_reach() + spread_m, radius_m_);
  // One pass without branches sets aside the rows that are already on their side of that band.
  absl::FixedArray<uint32_t, 1024> indexes(rows_.size());
  size_t index_count = 0;
  size_t in_range_count = 0;
  size_t kept_count = 0;
  for (uint32_t index = 0; const Proximity& row : rows_) {
    const size_t stays_in =
        size_t{row.distance_m < low_m} & size_t{row.is_in_view} & size_t{!row.is_pinned};
    const size_t stays_out =
        size_t{row.distance_m > high_m} & size_t{!row.is_in_view} & size_t{!row.is_pinned};
    indexes[index_count] = index++;
    index_count += 1 - stays_in - stays_out;
    kept_count += stays_in;
    in_range_count += is_in_range(row);
  }
  const std::span undecided(indexes.data(), index_count);

  absl::InlinedVector<uint64_t, 128> ranks;
  size_t pinned_count = 0;
  for (const uint32_t index : undecided) {
    const Proximity& row = rows_[index];
    if (!is_in_range(row)) continue;
    pinned_count += row.is_pinned;
    if (row.is_pinned || row.distance_m < low_m) {
      ++kept_count;
    } else if (row.distance_m <= high_m) {
      ranks.push_back(get_rank(row, index));
    }
  }
  uint64_t first_cut_rank = std::numeric_limits<uint64_t>::max();
  const size_t view_size = std::max<size_t>(settings_.max_view_size(), pinned_count);
  if (in_range_count > view_size) {
    const bool is_all_pinned = kept_count == pinned_count && kept_count == view_size;
    if ((kept_count >= view_size && !is_all_pinned) || kept_count + ranks.size() <= view_size)
      return std::nullopt;
    first_cut_rank = cut_ranks(ranks, view_size - kept_count);
  } else {
    if (kept_count + ranks.size() < in_range_count) return std::nullopt;
    cut_distance_m_.reset();
  }

  std::vector<uint32_t> changed_indexes;
  for (const uint32_t index : undecided) {
    Proximity& row = rows_[index];
    const bool is_in_view = is_in_range(row) && get_rank(row, index) < first_cut_rank;
    if (std::exchange(row.is_in_view, is_in_view) != is_in_view) changed_indexes.push_back(index);
  }
  return changed_indexes;
}

uint64_t ProximityTable::cut_ranks(std::span<uint64_t> ranks, size_t kept_count) {
  const auto first_cut = ranks.begin() + static_cast<ptrdiff_t>(kept_count);
  std::ranges::nth_element(ranks, first_cut);
  const double outer_m = rows_[*first_cut & kIndexMask].distance_m;
  const double inner_m =
      kept_count == 0 ? outer_m
                      : rows_[*std::max_element(ranks.begin(), first_cut) & kIndexMask].distance_m;
  // Halfway between the two sides, the distance stays true for longest as vessels move.
  cut_distance_m_ = (inner_m + outer_m) / 2;
  return *first_cut;
}

bool ProximityTable::select_near_set() {
  // The extra quarter covers vessels that change places between two surveys.
  const ptrdiff_t near_count = settings_.near_set_size() + settings_.near_set_size() / 4;
  absl::FixedArray<float, 1024> distances(rows_.size());
  ptrdiff_t active_count = 0;
  ptrdiff_t competing_count = 0;
  for (const Proximity& row : rows_) {
    distances[competing_count] = row.distance_m;
    active_count += row.is_active;
    competing_count += int{row.is_active} & int{row.is_in_view} & int{!row.is_pinned};
  }
  // Vessels that are cut never displace those in the view.
  auto distance_m = static_cast<float>(cut_distance_m_.value_or(kInfiniteDistance));
  max_reach_for_near_set_m_ = get_reach();
  if (active_count <= near_count) {
    max_reach_for_near_set_m_ = distance_m = kInfiniteDistance;
  } else if (competing_count > near_count) {
    std::nth_element(distances.begin(), distances.begin() + near_count,
                     distances.begin() + competing_count);
    distance_m = distances[near_count];
    max_reach_for_near_set_m_ = 2 * get_reach();
  }
  return std::exchange(near_distance_m_, distance_m) != distance_m;
}

}  // namespace subspace
