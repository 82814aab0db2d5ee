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

float get_rank_distance(Rank rank) {
  return std::bit_cast<float>(static_cast<uint32_t>(rank << 1 >> 33));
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

std::vector<uint32_t> ProximityTable::select_vessels(std::span<const Rank> sample_ranks) {
  // The cut rarely moves far, so only the rows near it are ordered at first.
  for (const double fraction : {kExpectedCutSpread, 5 * kExpectedCutSpread}) {
    if (auto changed_indexes = select_within(fraction * get_reach(), sample_ranks))
      return *std::move(changed_indexes);
  }
  return *select_within(radius_m_, sample_ranks);
}

std::optional<std::vector<uint32_t>> ProximityTable::select_within(
    double spread_m, std::span<const Rank> sample_ranks) {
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

  const auto find_sample_beyond = [&](double distance_m) {
    return std::ranges::upper_bound(sample_ranks, distance_m, {}, get_rank_distance);
  };
  const auto first_sample = std::ranges::lower_bound(sample_ranks, low_m, {}, get_rank_distance);
  kept_count += first_sample - sample_ranks.begin();
  in_range_count += find_sample_beyond(radius_m_) - sample_ranks.begin();
  absl::InlinedVector<Rank, 128> ranks(first_sample, find_sample_beyond(high_m));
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
  Rank first_cut_rank =
      get_rank({.distance_m = static_cast<float>(radius_m_)}, std::numeric_limits<uint32_t>::max());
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

  rank_limit_ = first_cut_rank;
  std::vector<uint32_t> changed_indexes;
  for (const uint32_t index : undecided) {
    Proximity& row = rows_[index];
    const bool is_in_view = is_in_range(row) && get_rank(row, index) < first_cut_rank;
    if (std::exchange(row.is_in_view, is_in_view) != is_in_view) changed_indexes.push_back(index);
  }
  return changed_indexes;
}

Rank ProximityTable::cut_ranks(std::span<Rank> ranks, size_t kept_count) {
  const auto first_cut = ranks.begin() + static_cast<ptrdiff_t>(kept_count);
  std::ranges::nth_element(ranks, first_cut);
  first_cut_distance_m_ = get_rank_distance(*first_cut);
  const double outer_m = first_cut_distance_m_;
  const double inner_m =
      kept_count == 0 ? outer_m : get_rank_distance(*std::max_element(ranks.begin(), first_cut));
  // Halfway between the two sides, the distance stays true for longest as vessels move.
  cut_distance_m_ = (inner_m + outer_m) / 2;
  return *first_cut;
}

bool ProximityTable::select_near_set() {
  const ptrdiff_t near_count = get_near_count();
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
