#include "view/table/relevancy.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include <absl/container/fixed_array.h>

namespace subspace {
namespace {

// The squared distance, whether the row is a visitor, and its index. Non-negative floats are
// ordered like their bits.
using Rank = uint64_t;
constexpr uint32_t kVisitorBit = 1U << 31;
constexpr size_t kInlineRankCount = 2048;
// The cut rarely moves further between two passes.
constexpr double kSearchMargin = 1.08;

uint32_t get_row(Rank rank) { return rank & (kVisitorBit - 1); }
double get_distance(Rank rank) {
  return std::sqrt(std::bit_cast<float>(static_cast<uint32_t>(rank >> 32)));
}

// Returns the prefix of `buffer` that ranks the rows within `radius_m`, in the order of the rows.
std::span<Rank> rank_rows(std::span<const Position> positions, const Offset& centre,
                          double radius_m, std::span<Rank> buffer) {
  const auto limit = static_cast<float>(radius_m * radius_m);
  size_t count = 0;
  for (uint32_t row = 0; row < positions.size(); ++row) {
    const float squared_distance = get_squared_distance(positions[row].offset, centre);
    buffer[count] = Rank{std::bit_cast<uint32_t>(squared_distance)} << 32 | row;
    count += squared_distance <= limit;
  }
  const std::span<Rank> ranks = buffer.first(count);
  for (Rank& rank : ranks) rank |= positions[get_row(rank)].is_visitor ? kVisitorBit : 0;
  return ranks;
}

std::span<Rank> remove_rows(std::span<Rank> ranks, std::span<const RelevantRow> rows) {
  for (const RelevantRow& removed : rows) {
    const auto found = std::ranges::lower_bound(ranks, removed.row, {}, get_row);
    if (found == ranks.end() || get_row(*found) != removed.row) continue;
    std::move(found + 1, ranks.end(), found);
    ranks = ranks.first(ranks.size() - 1);
  }
  return ranks;
}

// Rows with a lower rank are near. Those that do not move take no place in the near set.
Rank find_near_limit(std::span<const Position> positions, std::span<const Rank> ranks,
                     uint32_t near_set_size) {
  // The extra quarter covers vessels that change places between two passes.
  const size_t near_count = near_set_size + near_set_size / 4;
  absl::FixedArray<Rank, kInlineRankCount> moving_ranks(ranks.size());
  size_t moving_count = 0;
  for (const Rank rank : ranks) {
    moving_ranks[moving_count] = rank;
    moving_count += positions[get_row(rank)].is_moving;
  }
  if (moving_count <= near_count) return std::numeric_limits<Rank>::max();
  std::nth_element(moving_ranks.data(), &moving_ranks[near_count],
                   moving_ranks.data() + moving_count);
  return moving_ranks[near_count];
}

}  // namespace

Relevancy select_relevant_rows(std::span<const Position> positions, const RelevancyQuery& query) {
  Relevancy result;
  for (const uint32_t row : query.pinned_rows) {
    if (get_squared_distance(positions[row].offset, query.centre) <=
        static_cast<float>(query.radius_m * query.radius_m)) {
      result.rows.push_back({row, true});
    }
  }
  const size_t free_count =
      std::max<size_t>(query.quality.max_view_size, result.rows.size()) - result.rows.size();

  absl::FixedArray<Rank, kInlineRankCount> buffer(positions.size());
  std::span<Rank> ranks;
  for (double reach_m = query.expected_reach_m * kSearchMargin + 1;; reach_m *= 2) {
    ranks = remove_rows(
        rank_rows(positions, query.centre, std::min(reach_m, query.radius_m), buffer), result.rows);
    if (ranks.size() > free_count || reach_m >= query.radius_m) break;
  }
  if (ranks.size() > free_count) {
    std::ranges::nth_element(ranks, ranks.begin() + static_cast<ptrdiff_t>(free_count));
    const double outer_m = get_distance(ranks[free_count]);
    ranks = ranks.first(free_count);
    const double inner_m = ranks.empty() ? outer_m : get_distance(std::ranges::max(ranks));
    // Halfway between the two sides, the distance stays true for longest as vessels move.
    result.cut_distance_m = (inner_m + outer_m) / 2;
  }

  const Rank near_limit = find_near_limit(positions, ranks, query.quality.near_set_size);
  result.rows.reserve(result.rows.size() + ranks.size());
  for (const Rank rank : ranks) result.rows.push_back({get_row(rank), rank < near_limit});
  return result;
}

}  // namespace subspace
